package ringwatch.pipeline.check.mule.hubs;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Transfer;
import ringwatch.store.Direction;
import ringwatch.store.Edges;

/** Some of an account's edges, in either direction: the key at each far end, and each transfer's ref. */
record EdgePage(long[] others, long[] refs, @Nullable Cursor next) {
    /** A place in an account's two lists that outlasts merges, so that a hub that is read only in part keeps no run in memory. */
    record Cursor(Direction direction, long minTime, long maxTime) {
        static final Cursor START = new Cursor(Direction.IN, 0, Transfer.MAX_TIME_MICROS);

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

    static EdgePage read(Edges edges, long account, Cursor from, int limit, long position) {
        var band =
                new Edges.Band(account, from.direction(), 1, Transfer.MAX_AMOUNT_MINOR, from.minTime(), from.maxTime());
        var slice = edges.slice(band, limit, position);
        return new EdgePage(column(slice, 0), column(slice, REF_FIELD), from.after(slice));
    }

    private static long[] column(Edges.Slice slice, int field) {
        var column = new long[slice.edges().length / Edges.Slice.STRIDE];
        Arrays.setAll(column, i -> slice.edges()[i * Edges.Slice.STRIDE + field]);
        return column;
    }
}
