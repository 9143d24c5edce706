package ringwatch.cluster.feed;

import static ringwatch.cluster.log.ReplicatedLog.NOBODY;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/**
 * Brings a node that is far behind back to the log's end. It pulls one span at a time, so however many nodes catch up, little stands
 * in any queue that live traffic shares. It takes the nearest source that gains on the log, even one that is behind too. So when a
 * site returns, what it has missed crosses to it only for its seats, and the members that carry the service are spared the rest.
 * Owned by the front loop.
 */
final class CatchUp {
    /** A source that has not gained on the log in this time is passed over. */
    private static final long REVIEW_NANOS = Nanos.seconds(1);

    /** After so long, those that were passed over get another try. */
    private static final long PARDON_NANOS = Nanos.seconds(5);

    private static final long LOST_NANOS = Nanos.millis(250);

    private final Mesh mesh;
    private final ReplicatedLog log;
    private final Feeders feeders;
    private final Set<Integer> passedOver = new HashSet<>();
    private int source = NOBODY;
    private long newest;
    private long sourcesEnd;
    private boolean sourceIsJoining;
    private long gapAtReview;
    private long reviewNanos;
    private long pardonNanos;
    private long pulledAfter;
    private long pullNanos;

    CatchUp(Mesh mesh, ReplicatedLog log, Feeders feeders, long newest) {
        this.mesh = mesh;
        this.log = log;
        this.feeders = feeders;
        this.newest = newest;
    }

    /** Whether a stream can take over. */
    boolean isOver(long through) {
        return source != NOBODY && through >= sourcesEnd && newest - through <= ReplicatedLog.FAR_ENTRIES / 2;
    }

    boolean readsOwnSeat() {
        return source == mesh.self();
    }

    void tick(long now, long through, boolean isBackedUp) {
        newest = Math.max(newest, feeders.furthestWritten());
        if (readsOwnSeat()) {
            noteEnd(log.committed(), log.state().isJoining());
        }
        if (source == NOBODY || now - reviewNanos >= 0) {
            review(now, through, isBackedUp);
        }
        if (!isBackedUp && now - pullNanos >= 0) {
            pull(now, through);
        }
    }

    /** Its entries have been taken. */
    void onPulled(int from, CatchUpServer.Pulled pulled, long now, long through, boolean isBackedUp) {
        if (from != source || pulled.fetched().after() != pulledAfter) {
            return;
        }
        noteEnd(pulled.end(), pulled.isJoining());
        pullNanos = now;
        if (!isWorthAWait(pulled.end(), pulled.isJoining(), through)) {
            passOver(from, now);
        } else if (through > pulledAfter && through < pulled.end() && !isBackedUp) {
            pull(now, through);
        }
    }

    void passOver(int member, long now) {
        if (member == source) {
            pardonNanos = now + PARDON_NANOS;
            passedOver.add(member);
            source = NOBODY;
        }
    }

    private void noteEnd(long end, boolean isJoining) {
        sourcesEnd = end;
        sourceIsJoining = isJoining;
        newest = Math.max(newest, end);
    }

    private void review(long now, long through, boolean isBackedUp) {
        if (source != NOBODY && !isBackedUp && gap(through) >= gapAtReview) {
            passOver(source, now);
        }
        var sources = sources(through);
        if (now - pardonNanos >= 0 || passedOver.containsAll(sources)) {
            passedOver.clear();
        }
        int best = sources.stream()
                .filter(member -> !passedOver.contains(member))
                .findFirst()
                .orElse(NOBODY);
        if (best != source) {
            source = best;
            sourcesEnd = newest;
            sourceIsJoining = false;
            pullNanos = now;
        }
        gapAtReview = gap(through);
        reviewNanos = now + REVIEW_NANOS;
    }

    private List<Integer> sources(long through) {
        var own = log.state();
        return feeders.nearestFirst(own.seated() && isWorthAWait(log.committed(), own.isJoining(), through));
    }

    /** A seat that stood still while this node read on elsewhere is not, and one that is joining gives an empty node nothing. */
    private static boolean isWorthAWait(long end, boolean isJoining, long through) {
        return isJoining ? through > 0 : end >= through - ReplicatedLog.FAR_ENTRIES;
    }

    /** A node reads its own seat only once that counts. Until then the seat's progress stands for the node's. */
    private long gap(long through) {
        return newest - (readsOwnSeat() && sourceIsJoining ? Math.max(through, sourcesEnd) : through);
    }

    private void pull(long now, long through) {
        if (source != NOBODY && !readsOwnSeat()) {
            pulledAfter = through;
            pullNanos = now + LOST_NANOS;
            mesh.send(source, new CatchUpServer.Pull(through), Transport.Way.AT_ONCE);
        }
    }
}
