package ringwatch.tools.generate;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Rows in numbered blocks, which are made on all cores and handed on in order. */
record Blocks<T>(long count, LongFunction<List<T>> block) {
    private static final int AT_ONCE = 64;

    static <T> Blocks<T> ofRows(long rows, LongFunction<T> row) {
        return new Blocks<>(
                Math.ceilDiv(rows, Meridian.BLOCK),
                block -> LongStream.range(block * Meridian.BLOCK, Math.min(rows, (block + 1) * Meridian.BLOCK))
                        .mapToObj(row)
                        .toList());
    }

    Stream<T> rows(Share share) {
        return LongStream.iterate(0, round -> share.piece(round) < count, round -> round + AT_ONCE)
                .mapToObj(firstRound -> LongStream.range(firstRound, firstRound + AT_ONCE)
                        .parallel()
                        .map(share::piece)
                        .filter(number -> number < count)
                        .mapToObj(block)
                        .toList())
                .flatMap(List::stream)
                .flatMap(List::stream);
    }
}
