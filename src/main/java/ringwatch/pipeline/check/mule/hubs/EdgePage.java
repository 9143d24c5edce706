package ringwatch.pipeline.check.mule.hubs;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Transfer;
import ringwatch.store.Direction;
import ringwatch.store.Edges;

/** Some of an account's edges, in either direction: the key at each far end, and each transfer's ref. */
record EdgePage(long[] others, long[] refs, @Nullable Cursor next) {
    /** A place in an account's two lists that outlasts merges, so that a hub that is read only in part keeps no run in memory. */
    record Cursor(Edges.Band unread) {
        static Cursor start(long account) {
            return atStartOf(account, Direction.IN);
        }

        private static Cursor atStartOf(long account, Direction direction) {
            return new Cursor(
                    new Edges.Band(account, direction, 1, Transfer.MAX_AMOUNT_MINOR, 0, Transfer.MAX_TIME_MICROS));
        }

        private @Nullable Cursor after(Edges.Slice slice) {
            if (slice.remaining() > 0) {
                return new Cursor(unread.beyond(slice.cut()));
            }
            return unread.direction() == Direction.IN ? atStartOf(unread.account(), Direction.OUT) : null;
        }
    }

    private static final int REF_FIELD = 3;

    static EdgePage read(Edges edges, Cursor from, int limit, long position) {
        var slice = edges.slice(from.unread, limit, position);
        return new EdgePage(column(slice, 0), column(slice, REF_FIELD), from.after(slice));
    }

    private static long[] column(Edges.Slice slice, int field) {
        var column = new long[slice.edges().length / Edges.Slice.STRIDE];
        Arrays.setAll(column, i -> slice.edges()[i * Edges.Slice.STRIDE + field]);
        return column;
    }
}
