package ringwatch.cluster.log.ratis;

import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** An entry's place in the log. The order is Raft's "more up to date": by term, then by index. */
record Place(long term, long index) implements Comparable<Place> {
    static final Place NOWHERE = new Place(0, -1);

    private static final Comparator<Place> ORDER =
            Comparator.comparingLong(Place::term).thenComparingLong(Place::index);

    /** Ratis has several ways to say "no entry", and terms start at 1. */
    static Place of(@Nullable TermIndex entry) {
        return entry == null || entry.getTerm() <= 0 ? NOWHERE : new Place(entry.getTerm(), entry.getIndex());
    }

    TermIndex toTermIndex() {
        return TermIndex.valueOf(term, index);
    }

    boolean isBelow(Place other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(Place other) {
        return ORDER.compare(this, other);
    }
}
