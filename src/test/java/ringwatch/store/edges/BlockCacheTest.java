package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.store.Memory;

class BlockCacheTest {
    private static final int BYTES = BlockCache.BLOCK_BYTES;
    private static final long CHUNK_BYTES = 1000L * BYTES;

    private final BlockCache cache = new BlockCache(Memory.HEAP);
    private final long first = cache.newKeys();

    @Test
    void racingReadersGetTheirOwnBlockWholeOrNone() {
        cache.resize(20L * BYTES, 1);

        long hits = LongStream.range(0, 4)
                .parallel()
                .map(seed -> new SplittableRandom(seed)
                        .longs(200_000, first, first + 40)
                        .filter(this::getOrPut)
                        .count())
                .sum();

        assertThat(hits).isPositive();
    }

    @Test
    void chunksFromATimeOfLittleMemoryDoNotHoldItBack() {
        cache.resize(Long.MAX_VALUE, 1);

        cache.resize(21 * CHUNK_BYTES / 2, CHUNK_BYTES);

        assertThat(cache.bytes()).isGreaterThan(9 * CHUNK_BYTES);
    }

    @Test
    void shrinkingByATenthLosesAboutATenth() {
        cache.resize(21 * CHUNK_BYTES / 2, CHUNK_BYTES);
        LongStream.range(first, first + 1000).forEach(this::getOrPut);

        cache.resize(cache.bytes() - 1, CHUNK_BYTES);

        assertThat(LongStream.range(first, first + 1000).filter(cache::has).count())
                .isBetween(860L, 940L);
    }

    @Test
    void aRunThatIsForgottenTakesOnlyItsOwnBlocksAlong() {
        cache.resize(2 * CHUNK_BYTES, CHUNK_BYTES);
        long other = cache.newKeys();
        LongStream.of(first, first + Integer.MAX_VALUE, other).forEach(this::getOrPut);

        cache.forget(first);

        assertThat(LongStream.of(first, first + Integer.MAX_VALUE, other).filter(cache::has))
                .containsExactly(other);
    }

    private boolean getOrPut(long key) {
        var expected = new byte[BYTES];
        Arrays.fill(expected, (byte) key);
        var given = new byte[BYTES];
        if (!cache.get(key, given, 0, BYTES)) {
            cache.put(key, expected, 0, BYTES);
            return false;
        }
        assertThat(Arrays.mismatch(given, expected)).isNegative();
        return true;
    }
}
