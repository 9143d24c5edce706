package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.Lineage;

class PositionHeaderTest {
    private final Lineage once = Lineage.NONE.continuedBy(new UUID(1L << 40, 0), 0, 0, 100);
    private final PositionHeader first = new PositionHeader(List.of());
    private final PositionHeader second = new PositionHeader(once.forks());
    private final PositionHeader third = new PositionHeader(
            once.continuedBy(new UUID(2L << 40, 0), 0, 0, 200).forks());
    private final PositionHeader sibling = new PositionHeader(
            Lineage.NONE.continuedBy(new UUID(3L << 40, 0), 0, 0, 100).forks());

    @Test
    void aClusterTakesItsOwnNumbersBack() {
        for (long position : new long[] {0, 100, 101, 200, 201, 1L << 40}) {
            assertThat(first.of(position)).isEqualTo(position);
            assertThat(List.of(first, second, third))
                    .allMatch(header -> header.positionOf(header.of(position)) == position);
        }
    }

    @Test
    void anotherClustersNumberVouchesOnlyForTheHistoryThatBothShare() {
        assertThat(second.positionOf(first.of(90))).isEqualTo(90);
        assertThat(second.positionOf(first.of(150))).isEqualTo(100);
        assertThat(third.positionOf(first.of(250))).isEqualTo(100);
        assertThat(third.positionOf(second.of(150))).isEqualTo(150);
        assertThat(third.positionOf(second.of(250))).isEqualTo(200);
        assertThat(sibling.positionOf(second.of(150))).isZero();
        assertThat(first.positionOf(second.of(150))).isZero();
    }
}
