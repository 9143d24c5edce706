package ringwatch.node.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.model.Name;

class IdPrefixesTest {
    private final IdPrefixes prefixes = new IdPrefixes();

    @ParameterizedTest
    @ValueSource(strings = {"T1", "10001", "007", "MSG:1"})
    void oneTransferOfABankOutweighsAllTheHubsOwnMessages(String id) {
        prefixes.add(Name.of("north:" + id));
        addMessages(150_000, 2);
        addMessages(1, 9998);

        assertThat(kept()).hasSize(IdPrefixes.KEPT).startsWith("north");
    }

    @Test
    void anIdWithoutAPrefixCountsForNothing() {
        List.of("T1", ":1").forEach(id -> prefixes.add(Name.of(id)));

        assertThat(kept()).isEmpty();
    }

    @Test
    @KnownBug(
            "Search needs the prefix for a bank that an earlier release revoked, if hundreds of other prefixes outweigh it")
    void aBankWhoseIdsAreThoseOfASmallMessageIsKeptAmongLargerOnes() {
        prefixes.add(Name.of("north:1"));
        addMessages(IdPrefixes.KEPT, 2);

        assertThat(kept()).contains("north");
    }

    private void addMessages(int messages, int transactions) {
        for (int message = 0; message < messages; message++) {
            var prefix = "MSG" + message + ":";
            IntStream.rangeClosed(1, transactions).forEach(number -> prefixes.add(Name.of(prefix + number)));
        }
    }

    private List<String> kept() {
        return prefixes.weightiest(IdPrefixes.KEPT).stream()
                .map(IdPrefixes.Prefix::text)
                .toList();
    }
}
