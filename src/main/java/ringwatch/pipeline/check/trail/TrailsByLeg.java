package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * A strong search's trails of one heading, by their last leg. Whether an account is busy depends on the very leg that reached it, so
 * only trails that end in one leg can stand in for each other.
 */
final class TrailsByLeg {
    private final Long2ObjectOpenHashMap<List<Trail>> byRef = new Long2ObjectOpenHashMap<>(2);
    private final Dominance dominance;
    private final Strangers strangers;
    private long size;

    TrailsByLeg(Dominance dominance) {
        this(dominance, new Strangers.Everywhere());
    }

    /** A trail that has passed a stranger has no stand-in among those that have not. */
    TrailsByLeg(Dominance dominance, Strangers strangers) {
        this.strangers = strangers;
        this.dominance = dominance;
    }

    /** Keeps a trail unless others can finish whatever it could, and returns whether it did. */
    boolean admit(Trail trail) {
        var rivals = byRef.computeIfAbsent(trail.ref, _ -> new ArrayList<>(1));
        boolean isAny = strangers instanceof Strangers.Everywhere || !strangers.areOn(trail);
        if (dominance.covers(
                isAny ? rivals : rivals.stream().filter(strangers::areOn).toList(), trail)) {
            return false;
        }
        size++;
        return rivals.add(trail);
    }

    List<Trail> endingIn(long ref) {
        return byRef.getOrDefault(ref, List.of());
    }

    /** Each trail takes about twice the room that it does in an ordinary search. */
    boolean exceeds(long maxTrails) {
        return 2 * size > maxTrails;
    }

    void clear() {
        byRef.clear();
        size = 0;
    }
}
