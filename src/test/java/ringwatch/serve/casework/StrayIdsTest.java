package ringwatch.serve.casework;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Name;
import ringwatch.store.MemoryFacts;
import ringwatch.store.legacy.StrayIds;

/** The search for ids whose prefix no token had at the upgrade. */
class StrayIdsTest {
    private static final int SHARDS = 2;
    private static final List<Grant> TOKENS =
            List.of(new Grant("1", "south", Grant.Role.BANK), new Grant("2", "north", Grant.Role.ANALYST));

    private final MemoryFacts facts = new MemoryFacts();
    private final Office office = new Office(1, SHARDS, facts);

    @Test
    void findsExactlyThoseThatNoBanksNameLeadsTo() {
        upgradeWith(Stream.of("north:T1", "south:T1", "T1", ":T1", "north:T10", "north:a:T1", "west:"));

        assertThat(search("T1")).isEqualTo(new Listing<>(List.of(Name.of("north:T1")), true));
        assertThat(search("a:T1").items()).containsExactly(Name.of("north:a:T1"));
        assertThat(search("T2")).isEqualTo(new Listing<>(List.of(), true));
    }

    @Test
    void findsABankAmongAnyNumberOfPrefixesAndSaysWhenItCannotListAll() {
        upgradeWith(Stream.concat(IntStream.range(0, 30_000).mapToObj(n -> "MSG" + n + ":1"), Stream.of("north:2")));

        assertThat(search("2")).isEqualTo(new Listing<>(List.of(Name.of("north:2")), true));
        assertThat(search("1").items()).isNotEmpty();
        assertThat(search("1").complete()).isFalse();
    }

    private void upgradeWith(Stream<String> ids) {
        ids.forEach(office::timeout);
        IntStream.range(0, SHARDS).forEach(shard -> new StrayIds(TOKENS).index(facts, shard));
    }

    private Listing<Name> search(String text) {
        return office.await(done -> office.readers.archive.askStrayIds(office.reads, text, done));
    }
}
