package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import ringwatch.store.Edges;

/** The answer to a {@link Listing}. Most probes of a large round find nothing, and those take no room here. */
record Listed(List<Found> found) {
    static final Edges.Slice NOTHING = new Edges.Slice(new long[0], Edges.Cut.past(0), 0);

    private static final Listed EMPTY = new Listed(List.of());

    record Found(int probe, Edges.Slice slice) {}

    interface Receiver {
        void accept(int probe, Edges.Slice slice);
    }

    static Listed of(Edges.Slice[] slices) {
        var found = new ArrayList<Found>(0);
        for (int probe = 0; probe < slices.length; probe++) {
            if (!isNothing(slices[probe])) {
                found.add(new Found(probe, slices[probe]));
            }
        }
        return found.isEmpty() ? EMPTY : new Listed(found);
    }

    static boolean isNothing(Edges.Slice slice) {
        return slice.edges().length == 0 && slice.remaining() == 0;
    }

    /** One for each of so many probes. */
    Edges.Slice[] slices(int probes) {
        var slices = new Edges.Slice[probes];
        Arrays.fill(slices, NOTHING);
        forEach((probe, slice) -> slices[probe] = slice);
        return slices;
    }

    /** Gives the slices of the probes that found something. */
    void forEach(Receiver receiver) {
        for (var one : found) {
            receiver.accept(one.probe, one.slice);
        }
    }
}
