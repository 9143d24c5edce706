package ringwatch.check.trail;

import static ringwatch.graph.Edges.Slice.STRIDE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.graph.Edges;
import ringwatch.model.Transfer;

/**
 * The next stretch in time of a hub's payments, and which of them some leg follows, as of one position.
 *
 * @param followed by the number of the edge in the slice
 */
record Survey(Edges.Slice slice, BitSet followed) {
    private static final long END = Transfer.MAX_TIME_MICROS;

    static void take(long hub, long afterMicros, int edges, Reader reader, Consumer<Survey> then) {
        var stretch = Heading.FORWARD.band(hub, 1, Transfer.MAX_AMOUNT_MINOR, afterMicros, END);
        reader.list(List.of(new Shards.Wanted(stretch, edges, false)), false, slices -> {
            var slice = slices.getFirst();
            // A hub's last payments are left alone, so that those still to come fall after what is surveyed.
            int size = slice.remaining() == 0 ? 0 : slice.edges().length / STRIDE;
            new Survey(slice, new BitSet()).probeFrom(0, size, reader, then);
        });
    }

    boolean reachedTheEnd() {
        return slice.remaining() == 0;
    }

    private void probeFrom(int first, int size, Reader reader, Consumer<Survey> then) {
        if (first == size) {
            then.accept(this);
            return;
        }
        int end = Math.min(size, first + Probe.MAX_ROUND_WORK / Probe.LOOKUP_WORK);
        long[] edges = slice.edges();
        var wanted = new ArrayList<Shards.Wanted>();
        for (int at = first * STRIDE; at < end * STRIDE; at += STRIDE) {
            long amount = edges[at + 1];
            var next = Heading.FORWARD.band(edges[at], Heading.FORWARD.least(amount), amount, edges[at + 2], END);
            wanted.add(new Shards.Wanted(next, 1, false));
        }
        reader.inTurn(
                Reader.TURN_WORK + 1,
                () -> reader.list(wanted, false, slices -> {
                    for (int i = 0; i < slices.size(); i++) {
                        followed.set(
                                first + i,
                                slices.get(i).edges().length > 0
                                        || slices.get(i).remaining() > 0);
                    }
                    probeFrom(end, size, reader, then);
                }));
    }
}
