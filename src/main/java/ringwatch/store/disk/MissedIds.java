package ringwatch.store.disk;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Stems that were lately looked for in vain, and are still certain to be new. The writer looks for each id before it adds
 * it. Only the newest generation is remembered, since no other gets new ids. Not safe for threads.
 */
final class MissedIds {
    /** More than an entry of the log has. Those of queries are never added, and are forgotten at this many. */
    private static final int MOST = 1 << 15;

    private LongSet places = new LongOpenHashSet();
    private int generation;
    private long added;

    /** To be noted before looking. */
    long added() {
        return added;
    }

    /** An id that was added during the look may have been this one. */
    void onMissed(int ofGeneration, long place, long addedBefore) {
        if (ofGeneration > generation || places.size() == MOST) {
            generation = Math.max(generation, ofGeneration);
            places = new LongOpenHashSet();
        }
        if (ofGeneration == generation && added == addedBefore) {
            places.add(place);
        }
    }

    /** Returns true only if the stem is certainly new. */
    boolean onAdded(int ofGeneration, long place) {
        added++;
        return ofGeneration == generation && places.remove(place);
    }
}
