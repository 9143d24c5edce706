package ringwatch.check.mule;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import ringwatch.model.Event;
import ringwatch.model.Keys;
import ringwatch.model.Name;

/**
 * Spots wide identifiers in a sample of the events that give them out, so that their crowds are read before a flag calls
 * for them. It only guesses: a crowd that it misses is read when it is needed.
 */
final class Census {
    private static final int SAMPLES_OF_A_SMALL_CROWD = 8;
    private static final int MAX_COUNTED = 1 << 16;

    private final Keys keys;
    private final int sampleOneIn;
    private final int enoughSamples;

    /** By key, least lately sampled first. */
    private final Long2IntLinkedOpenHashMap samples = new Long2IntLinkedOpenHashMap();

    private final List<Name> spotted = new ArrayList<>();
    private boolean sampledLately;

    Census(Keys keys, int crowdHolders) {
        this.keys = keys;
        this.sampleOneIn = Math.ceilDiv(crowdHolders, SAMPLES_OF_A_SMALL_CROWD);
        this.enoughSamples = 2 * crowdHolders / sampleOneIn;
    }

    void onReference(long position, Event event) {
        if (event instanceof Event.Identifier given && !given.remove() && HashCommon.mix(position) % sampleOneIn == 0) {
            sampledLately = true;
            long key = keys.key(given.identifier());
            int count = samples.get(key) + 1;
            samples.putAndMoveToLast(key, count);
            if (count == enoughSamples && spotted.size() < MAX_COUNTED) {
                spotted.add(given.identifier());
            }
            if (samples.size() > MAX_COUNTED) {
                samples.removeFirstInt();
            }
        }
    }

    /** Tells of each with about how many hold it. It waits out an import, since only then is that known. */
    void onAnnounced(ObjLongConsumer<Name> wide) {
        if (!sampledLately) {
            spotted.forEach(name -> wide.accept(name, (long) sampleOneIn * samples.get(keys.key(name))));
            spotted.clear();
        }
        sampledLately = false;
    }
}
