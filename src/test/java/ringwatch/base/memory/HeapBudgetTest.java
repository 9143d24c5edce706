package ringwatch.base.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    private static final long MIB = 1 << 20;
    private static final long LEAST_HEAP = 384 * MIB;

    /** Measured on a node that has taken an import and keeps nothing else. */
    private static final long IDLE_BYTES = 125 * MIB;

    @Test
    void allTogetherLeaveAThirdOfTheLeastHeapFree() {
        // The table, a filter and the one that is being built, each with its indexes.
        long mules = 3L * HeapBudget.muleBytes(LEAST_HEAP) * 3 / 2;

        assertThat(IDLE_BYTES + cacheBytes(LEAST_HEAP) + mules).isLessThan(LEAST_HEAP * 2 / 3);
    }

    @Test
    void theCachesNeverTakeMoreThanTheHeapCanSpare() {
        for (long heap = LEAST_HEAP; heap <= 8192 * MIB; heap += 16 * MIB) {
            assertThat(cacheBytes(heap)).isLessThan(heap - HeapBudget.FIXED_BYTES);
        }
    }

    @Test
    void threeGibibytesGiveEachItsFullSize() {
        assertThat(Stream.of(HeapBudget.values()).map(cache -> cache.bound(3072 * MIB)))
                .containsExactly(6_000_000, 4_000_000, 4096, 1 << 18, 500_000, 8);
        assertThat(HeapBudget.muleBytes(3072 * MIB)).isEqualTo(512 * MIB);
    }

    @Test
    void oneGibibyteKeepsAHubOfTwoMillionPayers() {
        assertThat(HeapBudget.KEPT_EDGES.bound(1024 * MIB)).isGreaterThan(2_100_000);
    }

    @Test
    void aChunkIsWellUnderHalfOfARegion() {
        for (long heap = LEAST_HEAP; heap <= 8192 * MIB; heap += 16 * MIB) {
            long region = heap <= 2048 * MIB ? MIB : 2 * MIB;
            assertThat(1L << HeapBudget.chunkBits(heap)).isLessThanOrEqualTo(region / 4);
        }
    }

    private static long cacheBytes(long heap) {
        return Stream.of(HeapBudget.values())
                .mapToLong(cache -> cache.bytes(heap))
                .sum();
    }
}
