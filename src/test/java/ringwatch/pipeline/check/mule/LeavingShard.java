package ringwatch.pipeline.check.mule;

import ringwatch.store.Direction;
import ringwatch.store.Edges;

/** One account's shard, which is dropped from this node under a read of its edges, and may come back. */
final class LeavingShard implements Edges {
    enum Read {
        NONE,
        SLICE,
        SCAN
    }

    private final Edges edges;
    private final long key;
    private Read droppedUnder = Read.NONE;
    private boolean dropped;
    private Object holdings = new Object();

    LeavingShard(Edges edges, long key) {
        this.edges = edges;
        this.key = key;
    }

    void dropUnderNext(Read read) {
        droppedUnder = read;
    }

    boolean isDropped() {
        return dropped;
    }

    /** Another object after each change, as a node's is. */
    Object holdings() {
        return holdings;
    }

    void rebuild() {
        holdings = new Object();
        droppedUnder = Read.NONE;
        dropped = false;
    }

    @Override
    public Slice slice(Band band, int limit, long position) {
        return isGone(band.account(), Read.SLICE)
                ? new Slice(new long[0], Cut.past(0), 0)
                : edges.slice(band, limit, position);
    }

    @Override
    public boolean scan(long account, Direction direction, long position, Visitor visitor) {
        return isGone(account, Read.SCAN) || edges.scan(account, direction, position, visitor);
    }

    @Override
    public long degree(long account, Direction direction) {
        return account == key && dropped ? 0 : edges.degree(account, direction);
    }

    private boolean isGone(long account, Read read) {
        if (!dropped && account == key && read == droppedUnder) {
            dropped = true;
            holdings = new Object();
        }
        return account == key && dropped;
    }
}
