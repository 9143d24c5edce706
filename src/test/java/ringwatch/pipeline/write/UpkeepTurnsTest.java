package ringwatch.pipeline.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Currency;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;

class UpkeepTurnsTest {
    private static final long PERIOD_MICROS = 300;

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 7, 8, 9, 10, 11, 16, 32})
    void everyNodeHasATurnAndNoTwoCopiesOfAShardShareOne(int nodes) {
        var members = IntStream.range(0, nodes)
                .mapToObj(id -> new Member(id, "localhost", 0, true))
                .toList();
        var placement = Placement.first(new ClusterConfig(
                new UUID(0, 0), 1, 240, Currency.getInstance("EUR"), ZoneOffset.UTC, members, "", Duration.ZERO));
        var turns = IntStream.range(0, nodes)
                .mapToObj(node -> UpkeepTurns.of(placement, node, PERIOD_MICROS))
                .toList();

        assertThat(turns)
                .allMatch(own ->
                        LongStream.range(0, PERIOD_MICROS).filter(own::mayBegin).count() >= 40);
        LongStream.range(0, 2 * PERIOD_MICROS)
                .forEach(now -> assertThat(placement.copies())
                        .allMatch(copies -> copies.stream()
                                        .filter(node -> turns.get(node).mayBegin(now))
                                        .count()
                                <= 1));
    }
}
