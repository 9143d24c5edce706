package ringwatch.check.mule;

/**
 * Very many accounts that come near a mule all at once: the neighbours of a hub, or the accounts of a wide identifier's
 * holders. They are kept apart from the other neighbours, so that a flag turns them on or off without touching any.
 */
final class Crowd {
    /** The hub or the identifier. */
    final int name;

    /** A hub's neighbours are known by key alone, so its circle has only those that hold a wide identifier. */
    final boolean isHub;

    final Circle circle;
    final NearKeys keys = new NearKeys();

    /** From this position on, as far as the filter has followed, it is certainly not a step from any mule. */
    long liveUntil;

    long keysInParts;

    Crowd(int name, boolean isHub, int number) {
        this.name = name;
        this.isHub = isHub;
        this.circle = new Circle(number);
    }

    boolean isLive(long position) {
        return position < liveUntil;
    }

    long size() {
        return keys.arrivals().size() + keysInParts;
    }
}
