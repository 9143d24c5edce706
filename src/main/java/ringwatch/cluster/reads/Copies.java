package ringwatch.cluster.reads;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** What this node's copies can answer for. The writer sets it, and any thread reads it. */
public final class Copies {
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile BitSet whole = new BitSet();
    private volatile Object tenure = new Object();
    private final BitSet everLost = new BitSet();
    private volatile long writtenIndex;
    private volatile boolean areCold;

    /** The shards that may be read. Each change gives a new object, which is never altered. */
    public BitSet whole() {
        return whole;
    }

    /**
     * Another object whenever a shard goes, or one that went comes back. A shard that is new here has never been read, and so spoils
     * nothing that is remembered {@link WhileHeld}.
     */
    public Object tenure() {
        return tenure;
    }

    public long writtenIndex() {
        return writtenIndex;
    }

    /** Whether most of their edges are on disk. It changes only which copies this node asks. */
    boolean areCold() {
        return areCold;
    }

    public void setCold(boolean cold) {
        areCold = cold;
    }

    /** Most changes of the placement leave these as they are, and must not end what is remembered {@link WhileHeld}. */
    public void setWhole(BitSet shards) {
        if (!whole.equals(shards)) {
            var changed = (BitSet) whole.clone();
            changed.xor(shards);
            changed.stream().filter(whole::get).forEach(everLost::set);
            if (changed.intersects(everLost)) {
                tenure = new Object();
            }
            whole = (BitSet) shards.clone();
        }
    }

    public void setWrittenIndex(long index) {
        writtenIndex = index;
        listeners.forEach(Runnable::run);
    }

    void onWritten(Runnable listener) {
        listeners.add(listener);
    }
}
