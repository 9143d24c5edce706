package ringwatch.pipeline.check.mule.hubs;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The hubs whose edges a node keeps. Any thread may read it. It is changed under the {@link Prober}'s lock. */
final class KeptHubs {
    private final KeptEdges.Total total = new KeptEdges.Total();

    /** Each change makes a new one. */
    private volatile Long2ObjectLinkedOpenHashMap<KeptEdges> hubs = new Long2ObjectLinkedOpenHashMap<>();

    @Nullable
    KeptEdges find(long account) {
        return hubs.get(account);
    }

    Collection<KeptEdges> all() {
        return hubs.values();
    }

    long edges() {
        return total.edges().get();
    }

    /** With the edges that are selected for searches. */
    long bytes() {
        return total.bytes().get();
    }

    /** One that is new must be given every edge above {@code readAt}. */
    KeptEdges keep(long account, long readAt, int chunkBits) {
        var hub = find(account);
        if (hub == null) {
            hub = new KeptEdges(account, readAt, total, chunkBits);
            var changed = hubs.clone();
            changed.put(account, hub);
            hubs = changed;
        }
        return hub;
    }

    void forget(KeptEdges hub) {
        var changed = hubs.clone();
        changed.remove(hub.account);
        hubs = changed;
        hub.stopCounting();
    }
}
