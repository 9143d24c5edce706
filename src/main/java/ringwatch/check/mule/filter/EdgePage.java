package ringwatch.check.mule.filter;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import ringwatch.graph.Direction;
import ringwatch.graph.Edges;
import ringwatch.model.Transfer;

/** Some of an account's edges, in either direction: the key at each far end, and each transfer's ref. */
public record EdgePage(long[] others, long[] refs, @Nullable Cursor next) {
    /** A place in an account's two lists that means the same on every copy. */
    public record Cursor(Direction direction, long minTime, long maxTime) {
        public static final Cursor START = new Cursor(Direction.IN, 0, Transfer.MAX_TIME_MICROS);

        private @Nullable Cursor after(Edges.Slice slice) {
            if (direction == Direction.OUT) {
                return slice.remaining() == 0 ? null : new Cursor(direction, slice.cutTime() + 1, maxTime);
            }
            return slice.remaining() == 0
                    ? new Cursor(Direction.OUT, 0, Transfer.MAX_TIME_MICROS)
                    : new Cursor(direction, minTime, slice.cutTime() - 1);
        }
    }

    private static final int REF_FIELD = 3;

    public static EdgePage read(Edges edges, long account, Cursor from, int limit, long position) {
        var band =
                new Edges.Band(account, from.direction(), 1, Transfer.MAX_AMOUNT_MINOR, from.minTime(), from.maxTime());
        var slice = edges.slice(band, limit, position);
        return new EdgePage(column(slice, 0), column(slice, REF_FIELD), from.after(slice));
    }

    public static long degree(Edges edges, long account) {
        return edges.degree(account, Direction.IN) + edges.degree(account, Direction.OUT);
    }

    private static long[] column(Edges.Slice slice, int field) {
        var column = new long[slice.edges().length / Edges.Slice.STRIDE];
        Arrays.setAll(column, i -> slice.edges()[i * Edges.Slice.STRIDE + field]);
        return column;
    }
}
