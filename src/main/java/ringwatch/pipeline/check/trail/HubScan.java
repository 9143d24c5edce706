package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.model.Transfer;
import ringwatch.store.Edges;

/**
 * The next stretch of a hub's payments, and when a leg first follows each, as of one position.
 *
 * @param followedFrom by the number of the edge in the slice. No leg follows it before this time
 */
record HubScan(Edges.Slice slice, long[] followedFrom) {
    static final long NEVER = Long.MAX_VALUE;

    private static final long END = Transfer.MAX_TIME_MICROS;

    static void take(long hub, Edges.Cut after, int edges, Reader reader, Consumer<HubScan> then) {
        var stretch =
                Heading.FORWARD.band(hub, 1, Transfer.MAX_AMOUNT_MINOR, -1, END).beyond(after);
        reader.list(List.of(new Wanted(stretch, edges)), false, slices -> {
            var slice = slices.getFirst();
            // A hub's last payments are left alone, so that those still to come fall after what is scanned.
            int size = slice.remaining() == 0 ? 0 : slice.edges().length / STRIDE;
            new HubScan(slice, new long[size]).probeFrom(0, size, reader, then);
        });
    }

    boolean reachedTheEnd() {
        return slice.remaining() == 0;
    }

    /** Takes a slice with a limit of one. */
    private static long firstTimeOf(Edges.Slice slice) {
        if (slice.edges().length > 0) {
            return slice.edges()[2];
        }
        return slice.remaining() > 0 ? slice.cut().time() : NEVER;
    }

    private void probeFrom(int first, int size, Reader reader, Consumer<HubScan> then) {
        if (first == size) {
            then.accept(this);
            return;
        }
        int end = Math.min(size, first + Probe.MAX_ROUND_WORK / Probe.LOOKUP_WORK);
        long[] edges = slice.edges();
        var wanted = new ArrayList<Wanted>();
        for (int at = first * STRIDE; at < end * STRIDE; at += STRIDE) {
            long amount = edges[at + 1];
            var next = Heading.FORWARD.band(edges[at], Heading.FORWARD.least(amount), amount, edges[at + 2], END);
            wanted.add(new Wanted(next, 1));
        }
        reader.list(wanted, false, slices -> {
            for (int i = 0; i < slices.size(); i++) {
                followedFrom[first + i] = firstTimeOf(slices.get(i));
            }
            probeFrom(end, size, reader, then);
        });
    }
}
