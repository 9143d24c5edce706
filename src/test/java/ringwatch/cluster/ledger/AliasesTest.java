package ringwatch.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.store.Aliases;
import ringwatch.store.FactStore;
import ringwatch.store.MemoryFacts;

class AliasesTest {
    private final Keys keys = new Keys(1, 30);
    private final Random random = new Random(1);

    @Test
    void exactlyTheUuidsInMixedCaseAreFoundByTheirCapitalsHoweverTheyArePacked() {
        for (int round = 0; round < 3000; round++) {
            var prefix = List.of("", "north:", "Zoë:").get(round % 3);
            var uuid = someUuid();
            var capitals = uuid.toUpperCase(Locale.ROOT);
            boolean mixed = !uuid.equals(capitals) && !uuid.equals(uuid.toLowerCase(Locale.ROOT));
            var id = Name.of(prefix + uuid);

            for (var events : packings(new Transfer(id, Name.of("A"), Name.of("B"), 1, 1, false, null))) {
                assertThat(found(events, Name.of(prefix + capitals)))
                        .as(uuid)
                        .isEqualTo(mixed ? List.of(id) : List.of());
            }
        }
    }

    /** Some have hardly any letters, so that most of them is packed as digits. */
    private String someUuid() {
        var letters = List.of("af", "AF", "afAF").get(random.nextInt(3));
        var dash = random.nextBoolean() ? "-" : "";
        int rarity = 1 + random.nextInt(16);
        var text = new StringBuilder();
        for (int i = 0; i < 32; i++) {
            var from = random.nextInt(rarity) == 0 ? letters : "0469";
            text.append(i >= 8 && i <= 20 && i % 4 == 0 ? dash : "").append(from.charAt(random.nextInt(from.length())));
        }
        return text.toString();
    }

    private static List<Events> packings(Transfer transfer) {
        var packed = new Proposal.Transfers(new BatchId(1, 1), List.of(transfer)).packed();
        var batches = new LiveBatches(packed);
        batches.nextBatch();
        return List.of(
                new Events.Live(packed, new int[] {batches.passTransfer()}, new long[1]),
                new Events.Plain(List.of(new Event.Live(transfer))),
                Events.packed(List.of(new Event.History(transfer))),
                Events.packed(List.of(new Event.Account(Name.of("A"), null, null, null), new Event.History(transfer))));
    }

    private List<Name> found(Events events, Name capitals) {
        var written = new ArrayList<FactStore.Fact>();
        SavedEvents.of(1, events)
                .siftAliased(saved -> Aliases.factOf(keys, saved).ifPresent(written::add));
        var facts = new MemoryFacts();
        facts.write(written);
        return Aliases.of(facts, keys.shard(capitals), capitals, Long.MAX_VALUE);
    }
}
