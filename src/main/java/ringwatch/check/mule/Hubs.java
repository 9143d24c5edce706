package ringwatch.check.mule;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.model.Keys;

/**
 * The hubs that a node keeps a sketch of: those that are mules, and those that it reads ahead of any flag, one at a time.
 * Guarded by the lock of {@link Filters}.
 */
final class Hubs {
    private final Keys keys;
    private final Notices notices;

    /** In the order of reading. */
    private final Long2ObjectLinkedOpenHashMap<Hub> hubs = new Long2ObjectLinkedOpenHashMap<>();

    private LongSet foreseen = LongSet.of();
    private int reading;

    Hubs(Keys keys, Notices notices) {
        this.keys = keys;
        this.notices = notices;
    }

    /** Null if it is not kept. */
    @Nullable
    Hub find(long key) {
        return hubs.get(key);
    }

    /** For a filter in which it is a mule, until {@link #release}. */
    Hub hold(long key) {
        var hub = hubs.computeIfAbsent(key, (long _) -> new Hub(key));
        hub.filters++;
        readIfAwaited(hub);
        return hub;
    }

    void release(Hub hub) {
        hub.filters--;
        dropUnwanted();
    }

    /** Replaces the hubs to read ahead. The first matters most. */
    void foresee(List<Long> wanted) {
        foreseen = new LongOpenHashSet(wanted);
        dropUnwanted();
        for (long key : wanted) {
            hubs.putAndMoveToLast(key, hubs.computeIfAbsent(key, (long _) -> new Hub(key)));
        }
    }

    void onLeg(long payer, long payee) {
        onLegOf(find(payer), payee);
        onLegOf(find(payee), payer);
    }

    /** A stored filter may hold hubs before any notice has come. */
    void onStart() {
        hubs.values().forEach(this::readIfAwaited);
    }

    void readAhead() {
        if (reading == 0 && notices.isCalm()) {
            hubs.values().stream().filter(Hub::needsReading).findFirst().ifPresent(this::read);
        }
    }

    private static void onLegOf(@Nullable Hub hub, long other) {
        if (hub != null) {
            hub.onLeg(other);
        }
    }

    private void readIfAwaited(Hub hub) {
        if (hub.isAwaited() && !hub.isBeingRead() && notices.hasBegun()) {
            read(hub);
        }
    }

    private void read(Hub hub) {
        reading++;
        notices.ask(keys.shard(hub.key), hub.askForPart(notices.announced()), part -> {
            reading--;
            hub.onPart(part);
            if (hub.isBeingRead() && hub.equals(find(hub.key))) {
                read(hub);
            }
            readAhead();
        });
    }

    private void dropUnwanted() {
        hubs.values().removeIf(hub -> hub.filters == 0 && !foreseen.contains(hub.key));
    }
}
