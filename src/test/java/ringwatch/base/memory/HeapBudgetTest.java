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

    /** The table and the filter at Meridian's full size, with their indexes. */
    private static final int FULL_SIZE_MULE_BYTES = 560_000_000;

    @Test
    void allTogetherLeaveAThirdOfTheLeastHeapFree() {
        assertThat(allBytes(LEAST_HEAP)).isLessThanOrEqualTo(LEAST_HEAP * 2 / 3);
    }

    @Test
    void theCachesNeverTakeMoreThanTheHeapCanSpare() {
        for (long heap = LEAST_HEAP; heap <= 8192 * MIB; heap += 16 * MIB) {
            assertThat(cacheBytes(heap)).isLessThan(heap - HeapBudget.FIXED_BYTES);
        }
    }

    @Test
    void threeGibibytesGiveTheCachesAndTheHubsTheirFullSize() {
        assertThat(Stream.of(HeapBudget.values()).map(cache -> cache.bound(3072 * MIB)))
                .containsExactly(4_000_000, 4096, 1 << 18, 8_000_000, 500_000, 8);
        assertThat(HeapBudget.edgesBesideLive(3072 * MIB)).isEqualTo(6_000_000);
        assertThat(edgesKept(3072 * MIB, FULL_SIZE_MULE_BYTES)).isGreaterThan(2 * 6_000_000);
    }

    @Test
    void aFullSizeNodeHasRoomForTheFullSizeInTheTableOrInAFilterAlone() {
        assertThat(HeapBudget.muleBytes(4096 * MIB)).isGreaterThan(FULL_SIZE_MULE_BYTES * 2 / 3);
    }

    @Test
    @KnownBug(
            value = "A heap of 3 GiB has too little room for the mule filter at full size",
            failsWith = "bytes of the mule filter")
    void threeGibibytesAreEnoughForFullSize() {
        assertThat(HeapBudget.muleBytes(3072 * MIB))
                .as("bytes of the mule filter")
                .isGreaterThan(FULL_SIZE_MULE_BYTES * 2 / 3);
    }

    @Test
    @KnownBug(value = "The mule filter gets its most only from a heap of 8 GiB", failsWith = "bytes of the mule filter")
    void sixGibibytesGiveTheTableAndAFilterTheirMost() {
        assertThat(HeapBudget.muleBytes(6144 * MIB))
                .as("bytes of the mule filter")
                .isEqualTo(1024 * MIB);
    }

    @Test
    void eightGibibytesGiveTheTableAndAFilterTheirMost() {
        assertThat(HeapBudget.muleBytes(8192 * MIB)).isEqualTo(1024 * MIB);
    }

    @Test
    void oneGibibyteKeepsAHubOfTwoMillionPayers() {
        assertThat(edgesKept(1024 * MIB, 2 * fullLogBytes(1024 * MIB))).isGreaterThan(2_100_000);
    }

    @Test
    void aSmallerHeapWithRoomForThatHubKeepsItToo() {
        assertThat(edgesKept(800 * MIB, 2 * fullLogBytes(800 * MIB))).isGreaterThan(2_100_000);
        assertThat(edgesKept(LEAST_HEAP, fullLogBytes(LEAST_HEAP))).isGreaterThan(1_100_000);
    }

    @Test
    void allTogetherFitEveryHeap() {
        for (long heap = LEAST_HEAP; heap <= 8192 * MIB; heap += 16 * MIB) {
            long stores = (heap - LEAST_HEAP) / 16 + backlogAndRecent(heap) - backlogAndRecent(LEAST_HEAP);
            assertThat(IDLE_BYTES + stores + cacheBytes(heap) + HeapBudget.accountBytes(heap))
                    .isLessThanOrEqualTo(heap * 9 / 10);
        }
    }

    @Test
    void aFullTableAndTwoFullFiltersLeaveAnEighthOfEveryHeapInTheAccount() {
        for (long heap = LEAST_HEAP; heap <= 8192 * MIB; heap += 16 * MIB) {
            assertThat(HeapBudget.accountBytes(heap) - 3 * fullLogBytes(heap)).isGreaterThanOrEqualTo(heap / 8);
        }
    }

    @Test
    void aChunkIsWellUnderHalfOfARegion() {
        for (long heap = LEAST_HEAP; heap <= 8192 * MIB; heap += 16 * MIB) {
            long region = heap <= 2048 * MIB ? MIB : 2 * MIB;
            assertThat(1L << HeapBudget.chunkBits(heap)).isLessThanOrEqualTo(region / 4);
        }
    }

    private static long backlogAndRecent(long heap) {
        return HeapBudget.backlogBytes(heap) + HeapBudget.recentBytes(heap);
    }

    /** What never gives way. */
    private static long allBytes(long heap) {
        return IDLE_BYTES + cacheBytes(heap) + Math.max(3 * fullLogBytes(heap), HeapBudget.muleCheckBytes(heap));
    }

    /** The table or a filter, with its indexes. */
    private static long fullLogBytes(long heap) {
        return HeapBudget.muleBytes(heap) * 3L / 2;
    }

    /** An edge takes 50 bytes with its part of the margin. */
    private static long edgesKept(long heap, long tableAndFilterBytes) {
        return (HeapBudget.accountBytes(heap) - tableAndFilterBytes) / 50;
    }

    private static long cacheBytes(long heap) {
        return Stream.of(HeapBudget.values())
                .mapToLong(cache -> cache.bytes(heap))
                .sum();
    }
}
