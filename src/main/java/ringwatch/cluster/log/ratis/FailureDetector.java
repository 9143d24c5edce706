package ringwatch.cluster.log.ratis;

import ringwatch.base.loop.Nanos;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * One follower's judgement of the leader, and whom it backs instead. It decides only when an election starts, so a wrong
 * judgement costs time and never an entry. Any thread may call.
 */
final class FailureDetector {
    /** After this long without a sign of life, it is worth a look whether the leader's process has ended. */
    private static final long QUIET_NANOS = Nanos.millis(20);

    /** A stall this long has timed out most of what was under way, so an election has little left to spoil. */
    private static final long LEAST_PATIENCE_NANOS = Nanos.millis(100 * Settings.NODES_PER_CORE);

    /** A longer silence was a fault, and says nothing of how noisy the machines are. */
    private static final long LONGEST_NOISE_NANOS = Nanos.millis(300);

    /** The longest recent silence fades by this fraction of the time that passes. */
    private static final int FADING = 100;

    /** Time for the one who is backed to ask for votes. Backing one at a time keeps the vote from splitting. */
    private static final long PLEDGE_NANOS = Nanos.millis(30 * Settings.NODES_PER_CORE);

    private final Timers timers;
    private long heardNanos;
    private long noiseNanos;
    private long term;
    private long commit = -1;
    private boolean gone;
    private int backed = ReplicatedLog.NOBODY;
    private long backedNanos;

    FailureDetector(Timers timers, long nowNanos) {
        this.timers = timers;
        heardNanos = nowNanos;
        backedNanos = nowNanos - PLEDGE_NANOS;
    }

    /** While entries wait, only a commit is a sign of life. A leader that is deaf or has a stuck disk still sends heartbeats. */
    synchronized void onWord(long leaderTerm, long leaderCommit, boolean idle, long nowNanos) {
        if (leaderTerm > term) {
            backedNanos = nowNanos - PLEDGE_NANOS;
        }
        if (leaderTerm > term || (leaderTerm == term && (idle || leaderCommit > commit))) {
            term = leaderTerm;
            commit = leaderCommit;
            onSignOfLife(nowNanos);
        }
    }

    /** Also when this member was held up itself, and so cannot blame the leader. */
    synchronized void onSignOfLife(long nowNanos) {
        long silence = Math.max(0, nowNanos - heardNanos);
        noiseNanos = Math.max(noiseNanos - silence / FADING, silence <= LONGEST_NOISE_NANOS ? silence : 0);
        heardNanos += silence;
        gone = false;
    }

    /** The machine of a term's leader refuses connections, so its process has ended. */
    synchronized void onGone(long leaderTerm) {
        gone |= leaderTerm == term;
    }

    synchronized boolean isQuiet(long nowNanos) {
        return !gone && nowNanos - heardNanos >= QUIET_NANOS;
    }

    synchronized boolean suspects(long nowNanos) {
        return gone || nowNanos - heardNanos >= Math.max(LEAST_PATIENCE_NANOS * timers.stretch(), 2 * noiseNanos);
    }

    /** Past a second, Ratis's own timers have long been at work. */
    synchronized boolean shouldBid(long nowNanos) {
        return suspects(nowNanos) && !isPledged(nowNanos) && nowNanos - heardNanos < Nanos.seconds(1);
    }

    /** The candidate is known to be fitter than this member. */
    synchronized boolean back(int candidate, long nowNanos) {
        if (!suspects(nowNanos) || (isPledged(nowNanos) && backed != candidate)) {
            return false;
        }
        backed = candidate;
        backedNanos = nowNanos;
        return true;
    }

    /** More of the old leader's entries would make this member's log too long to vote for the one that it backs. */
    synchronized boolean shuns(long leaderTerm, long nowNanos) {
        return leaderTerm == term && isPledged(nowNanos);
    }

    private boolean isPledged(long nowNanos) {
        return nowNanos - backedNanos < PLEDGE_NANOS;
    }
}
