package ringwatch.store.edges;

import ringwatch.store.Edges.Band;

/** A box around some edges, ends included. */
record EdgeBounds(long maxAmount, long minTime, long maxTime, long minRef, long maxRef) {
    static final EdgeBounds EMPTY = new EdgeBounds(0, Long.MAX_VALUE, 0, Long.MAX_VALUE, 0);

    /** Grows around the edges that one thread gives it. Another sees at least those that were published to it. */
    static final class Builder {
        private long maxAmount;
        private long minTime = Long.MAX_VALUE;
        private long maxTime;
        private long minRef = Long.MAX_VALUE;
        private long maxRef;

        void include(long amount, long time, long ref) {
            maxAmount = Math.max(maxAmount, amount);
            minTime = Math.min(minTime, time);
            maxTime = Math.max(maxTime, time);
            minRef = Math.min(minRef, ref);
            maxRef = Math.max(maxRef, ref);
        }

        boolean reaches(Band band, long lastRef) {
            return build().reaches(band, lastRef);
        }

        EdgeBounds build() {
            return new EdgeBounds(maxAmount, minTime, maxTime, minRef, maxRef);
        }
    }

    /** Amounts are not compared. */
    boolean reaches(Band band, long lastRef) {
        return minTime <= band.maxTime() && maxTime >= band.minTime() && minRef <= lastRef && maxRef >= band.minRef();
    }

    boolean contains(EdgeBounds other) {
        return union(other).equals(this);
    }

    EdgeBounds union(EdgeBounds other) {
        return new EdgeBounds(
                Math.max(maxAmount, other.maxAmount),
                Math.min(minTime, other.minTime),
                Math.max(maxTime, other.maxTime),
                Math.min(minRef, other.minRef),
                Math.max(maxRef, other.maxRef));
    }
}
