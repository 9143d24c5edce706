package ringwatch.check.mule;

import org.jspecify.annotations.Nullable;

/**
 * Very many accounts that come near a mule all at once: the neighbours of a hub, or the accounts of a wide identifier's
 * holders. They are kept apart from the other neighbours, so that a flag turns them on or off without touching any.
 */
final class Crowd {
    /** The hub or the identifier. */
    final int name;

    /** Null for an identifier. A hub's neighbours are known by key alone, so its circle has only those that hold a wide identifier. */
    final @Nullable Hub hub;

    final Circle circle;
    final NearKeys keys;

    /** From this position on, as far as the filter has followed, it is certainly not a step from any mule. */
    long liveUntil;

    /** For a hub: the holders below this number have been looked for among its neighbours. */
    int holdersMatched = 1;

    Crowd(int name, @Nullable Hub hub, int number) {
        this.name = name;
        this.hub = hub;
        this.circle = new Circle(number);
        this.keys = new NearKeys(hub);
    }

    boolean isHub() {
        return hub != null;
    }

    boolean awaitsSketch() {
        return hub != null && !hub.isRead();
    }

    boolean isLive(long position) {
        return position < liveUntil;
    }

    long size() {
        return keys.arrivals().size();
    }
}
