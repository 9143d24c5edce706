package ringwatch.cluster;

import org.jspecify.annotations.Nullable;

/** One search's claim on the node's memory. Any thread may read it, and only the search's own changes it. */
public final class Tenant {
    /** How much a search has done so far. It never waits for a room behind those of a greater size. */
    public enum Size {
        /** Holds up to a quarter of what the others may, and stays in the slow lane. */
        SMALL,
        LARGE,
        /** May take hours. */
        VAST;

        public Question.Lane lane() {
            return this == SMALL ? Question.Lane.SLOW : Question.Lane.LARGE;
        }
    }

    private volatile @Nullable Rooms wanted;

    /** Gives up its room, if it has one. */
    public void leave() {
        wanted = null;
    }

    void moveTo(Rooms rooms) {
        wanted = rooms;
    }

    boolean wants(Rooms rooms) {
        return wanted == rooms;
    }
}
