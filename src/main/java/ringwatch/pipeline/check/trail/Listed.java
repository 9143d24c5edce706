package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import java.util.Arrays;
import ringwatch.store.Edges;

/**
 * The answer to a {@link Listing}. Most probes of a large round find nothing, and those take no room here.
 *
 * @param cells for each probe that found something: its number and how many edges it has, the cut, what remains, the edges
 */
record Listed(long[] cells) {
    static final Edges.Slice NOTHING = new Edges.Slice(new long[0], 0, 0);

    private static final int HEAD = 3;

    interface Receiver {
        void accept(int probe, Edges.Slice slice);
    }

    static Listed of(Edges.Slice[] slices) {
        int length = 0;
        for (var slice : slices) {
            length += isNothing(slice) ? 0 : HEAD + slice.edges().length;
        }
        var cells = new long[length];
        for (int probe = 0, at = 0; at < length; probe++) {
            var slice = slices[probe];
            if (!isNothing(slice)) {
                cells[at] = (long) probe << Integer.SIZE | slice.edges().length / STRIDE;
                cells[at + 1] = slice.cutTime();
                cells[at + 2] = slice.remaining();
                System.arraycopy(slice.edges(), 0, cells, at + HEAD, slice.edges().length);
                at += HEAD + slice.edges().length;
            }
        }
        return new Listed(cells);
    }

    static boolean isNothing(Edges.Slice slice) {
        return slice.edges().length == 0 && slice.remaining() == 0;
    }

    /** Gives the slices of the probes that found something. */
    void forEach(Receiver receiver) {
        for (int at = 0, end; at < cells.length; at = end) {
            end = at + HEAD + (int) cells[at] * STRIDE;
            var slice = new Edges.Slice(Arrays.copyOfRange(cells, at + HEAD, end), cells[at + 1], cells[at + 2]);
            receiver.accept((int) (cells[at] >>> Integer.SIZE), slice);
        }
    }
}
