package ringwatch.pipeline.retention;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import ringwatch.base.model.Cutoff;

/** The cutoffs as far as this node's writer has come, and how far its stores may have been erased. */
public final class Cutoffs {
    /** By the position that set them, back to the one in force at the announced position. Owned by the writer. */
    private final NavigableMap<Long, Cutoff> recent = new TreeMap<>(Map.of(0L, Cutoff.NONE));

    private final AtomicLong erasedSince = new AtomicLong();
    private volatile Cutoff latest = Cutoff.NONE;

    /** Writer. Comes before any fact of a later position is written. */
    public void add(Cutoff cutoff) {
        recent.put(cutoff.since(), cutoff);
        latest = cutoff;
    }

    /** Writer. For a position that is not announced, or is being announced now. */
    public Cutoff at(long position) {
        var last = latest;
        return position >= last.since()
                ? last
                : Objects.requireNonNull(recent.floorEntry(position)).getValue();
    }

    /** Writer. */
    public void onAnnounced(long through) {
        recent.headMap(at(through).since()).clear();
    }

    /** From any thread. */
    public Cutoff latest() {
        return latest;
    }

    /** From any thread, before the stores can lack what the cutoff that was set at this position forgets. */
    public void onErased(long cutoffSince) {
        erasedSince.accumulateAndGet(cutoffSince, Math::max);
    }

    /** From any thread. The stores have lacked nothing that the cutoff set at this position keeps. */
    public long erasedSince() {
        return erasedSince.get();
    }
}
