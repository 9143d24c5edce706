package ringwatch.check.mule;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The keys of a filter's mules and their ordinary neighbours, or those of one crowd, which is what edges are tested against. */
final class NearKeys {
    /** More than all the names that can share a key. */
    private static final int FOR_GOOD = 1 << 30;

    private final LongOpenHashSet mules = new LongOpenHashSet();

    /** How many names under each key count as near. One that proves exempt takes back only its own share. */
    private final KeyMap near = new KeyMap();

    private final LongArrayList arrivals = new LongArrayList();

    /** These are no arrivals. */
    private final List<LongPredicate> parts = new ArrayList<>(0);

    private @Nullable Sketch sketch;
    private boolean hasAllParts;
    private int bulks;

    boolean mayReach(long key, Goal goal) {
        return goal == Goal.NEAR ? has(key) || (sketch != null && sketch.mayHave(key)) : mules.contains(key);
    }

    /** Each key as it came to meet a goal, so that a kept answer can catch up with what is new. */
    LongList arrivals() {
        return arrivals;
    }

    /** It rises when keys have come in bulk. */
    int bulks() {
        return bulks;
    }

    void addPart(LongPredicate part, boolean isLast) {
        parts.add(part);
        bulks++;
        hasAllParts |= isLast;
        sketch = hasAllParts ? null : sketch;
    }

    void addSketch(Sketch ofAllParts) {
        bulks++;
        sketch = hasAllParts ? null : ofAllParts;
    }

    /** As {@link #mayReach}, but with no key that only the sketch lets through. */
    boolean has(long key) {
        return near.get(key) > 0 || isInPart(key);
    }

    void addMule(long key) {
        near.put(key, FOR_GOOD);
        if (mules.add(key)) {
            arrivals.add(key);
        }
    }

    void addUnnamed(long key) {
        if (near.put(key, FOR_GOOD) == 0) {
            arrivals.add(key);
        }
    }

    void addName(long key) {
        if (near.add(key, 1) == 0) {
            arrivals.add(key);
        }
    }

    void removeName(long key) {
        near.add(key, -1);
    }

    private boolean isInPart(long key) {
        for (int i = 0; i < parts.size(); i++) {
            if (parts.get(i).test(key)) {
                return true;
            }
        }
        return false;
    }
}
