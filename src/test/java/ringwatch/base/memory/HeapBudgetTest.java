package ringwatch.base.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;

class HeapBudgetTest {
    private static final long MIB = 1 << 20;
    private static final long LEAST_HEAP = 384 * MIB;

    /** Measured on a node that has taken an import and keeps nothing else. */
    private static final long IDLE_BYTES = 125 * MIB;

    @Test
    void allTogetherLeaveAThirdOfTheLeastHeapFree() {
        assertThat(IDLE_BYTES + cacheBytes(LEAST_HEAP) + muleBytes(LEAST_HEAP)).isLessThan(LEAST_HEAP * 2 / 3);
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
    @KnownBug("Under about 1 GiB of heap, every payment to a hub of two million payers times out")
    void aSmallerHeapWithRoomForThatHubKeepsItToo() {
        assertThat(HeapBudget.KEPT_EDGES.bound(800 * MIB)).isGreaterThan(2_100_000);
    }

    @Test
    @KnownBug("Full caches, a full table and full filters can together exceed the heap")
    void allTogetherFitEveryHeap() {
        for (long heap = LEAST_HEAP; heap <= 8192 * MIB; heap += 16 * MIB) {
            assertThat(IDLE_BYTES + cacheBytes(heap) + muleBytes(heap)).isLessThan(heap);
        }
    }

    @Test
    void aChunkIsWellUnderHalfOfARegion() {
        for (long heap = LEAST_HEAP; heap <= 8192 * MIB; heap += 16 * MIB) {
            long region = heap <= 2048 * MIB ? MIB : 2 * MIB;
            assertThat(1L << HeapBudget.chunkBits(heap)).isLessThanOrEqualTo(region / 4);
        }
    }

    /** The table, a filter and the one that is being built, each with its indexes. */
    private static long muleBytes(long heap) {
        return 3L * HeapBudget.muleBytes(heap) * 3 / 2;
    }

    private static long cacheBytes(long heap) {
        return Stream.of(HeapBudget.values())
                .mapToLong(cache -> cache.bytes(heap))
                .sum();
    }
}
