package ringwatch.cluster.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The events that wait for a notice, in order. Its work goes by the batch, not by the event. */
public final class Unannounced {
    private final ArrayDeque<SavedEvents.Stretch> stretches = new ArrayDeque<>();

    public void add(SavedEvents events) {
        stretches.addAll(events.stretches());
    }

    /** Removes all through a position, and gives them but for the void ones, whose positions are in order. */
    public SavedEvents takeThrough(long through, long[] voids) {
        var taken = new ArrayList<SavedEvents.Stretch>();
        int next = 0;
        while (!stretches.isEmpty() && stretches.element().firstPosition() <= through) {
            var stretch = stretches.remove();
            if (stretch.lastPosition() > through) {
                stretches.addFirst(stretch.above(through));
                stretch = stretch.below(through + 1);
            }
            for (; next < voids.length && voids[next] <= stretch.lastPosition(); next++) {
                if (voids[next] >= stretch.firstPosition()) {
                    taken.add(stretch.below(voids[next]));
                    stretch = stretch.above(voids[next]);
                }
            }
            taken.add(stretch);
        }
        return new SavedEvents(taken);
    }

    public SavedEvents all() {
        return new SavedEvents(List.copyOf(stretches));
    }
}
