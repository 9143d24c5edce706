package ringwatch.check.mule;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.jspecify.annotations.Nullable;

/** The keys of a filter's mules and their ordinary neighbours, or those of one crowd, which is what edges are tested against. */
final class NearKeys {
    /** More than all the names that can share a key. */
    private static final int FOR_GOOD = 1 << 30;

    private final LongOpenHashSet mules = new LongOpenHashSet();

    /** How many names under each key count as near. One that proves exempt takes back only its own share. */
    private final KeyMap near = new KeyMap();

    private final LongArrayList arrivals = new LongArrayList();

    /** Its neighbours count too, and are no arrivals. */
    private final @Nullable Hub hub;

    NearKeys(@Nullable Hub hub) {
        this.hub = hub;
    }

    boolean mayReach(long key, Goal goal) {
        return goal == Goal.NEAR ? near.get(key) > 0 || (hub != null && hub.mayTouch(key)) : mules.contains(key);
    }

    /** Whether each key that it lets through is among its arrivals. */
    boolean isListed() {
        return hub == null;
    }

    /** Each key as it came to meet a goal, so that a kept answer can catch up with what is new. */
    LongList arrivals() {
        return arrivals;
    }

    void addMule(long key) {
        near.put(key, FOR_GOOD);
        if (mules.add(key)) {
            arrivals.add(key);
        }
    }

    /** Returns whether it is an arrival. */
    boolean addUnnamed(long key) {
        return near.put(key, FOR_GOOD) == 0 && arrivals.add(key);
    }

    void addName(long key) {
        if (near.add(key, 1) == 0) {
            arrivals.add(key);
        }
    }

    void removeName(long key) {
        near.add(key, -1);
    }
}
