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

    /** A leader that runs says something twice in this time, even while it can commit nothing. */
    private static final long MUTE_NANOS = Nanos.millis(60 * Settings.NODES_PER_CORE);

    /** A member whose own loop has stood still this long cannot blame the leader. All may have stalled together. */
    static final long HELD_UP_NANOS = Nanos.millis(40);

    /** A member that would lead badly bids so much later, which is time for another's bid to arrive. */
    private static final long HESITATION_NANOS = Nanos.millis(40);

    /** A loop that is late for this share of the time hesitates in full. */
    private static final double STARVED = 0.25;

    private static final long LATENESS_MEMORY_NANOS = Nanos.seconds(2);

    private final Timers timers;
    private long heardNanos;

    /** When the leader last said anything, of whatever worth. */
    private long wordNanos;

    private long tickedNanos;
    private double lateShare;
    private boolean runsChecks;

    /** Another has bid against a mute leader, and cannot win this member's vote. */
    private boolean isNeeded;

    private long noiseNanos;
    private long term;
    private long commit = -1;
    private boolean gone;
    private long goneNanos;
    private int backed = ReplicatedLog.NOBODY;
    private long backedNanos;

    FailureDetector(Timers timers, long nowNanos) {
        this.timers = timers;
        heardNanos = nowNanos;
        wordNanos = nowNanos;
        tickedNanos = nowNanos;
        backedNanos = nowNanos - PLEDGE_NANOS;
    }

    /** While entries wait, only a commit is a sign of life. A leader that is deaf or has a stuck disk still sends heartbeats. */
    synchronized void onWord(long leaderTerm, long leaderCommit, boolean idle, long nowNanos) {
        if (leaderTerm >= term) {
            wordNanos = nowNanos;
            isNeeded = false;
        }
        if (leaderTerm > term) {
            backedNanos = nowNanos - PLEDGE_NANOS;
        }
        if (leaderTerm > term || (leaderTerm == term && (idle || leaderCommit > commit))) {
            term = leaderTerm;
            commit = leaderCommit;
            onSignOfLife(nowNanos);
        }
    }

    /** From the loop, every {@link LogLoop#TICK}. */
    synchronized void onTick(long nowNanos) {
        long gapNanos = Math.max(1, nowNanos - tickedNanos);
        tickedNanos = nowNanos;
        double late = (double) Math.max(0, gapNanos - LogLoop.TICK.toNanos()) / gapNanos;
        lateShare += (late - lateShare) * gapNanos / (gapNanos + LATENESS_MEMORY_NANOS);
        if (gapNanos >= HELD_UP_NANOS) {
            onSignOfLife(nowNanos);
        }
    }

    /** A leader is never mute to itself. */
    synchronized void onLeading(long nowNanos) {
        wordNanos = nowNanos;
        isNeeded = false;
        onSignOfLife(nowNanos);
    }

    /** Whether this member has a graph while another has only the log, to which it would pass the lead on. */
    synchronized void setRunsChecks(boolean runs) {
        runsChecks = runs;
    }

    /** Also when this member was held up itself, and so cannot blame the leader. */
    synchronized void onSignOfLife(long nowNanos) {
        long silence = Math.max(0, nowNanos - heardNanos);
        noiseNanos = Math.max(noiseNanos - silence / FADING, silence <= LONGEST_NOISE_NANOS ? silence : 0);
        heardNanos += silence;
        gone = false;
    }

    /** The machine of a term's leader refuses connections, so its process has ended. */
    synchronized void onGone(long leaderTerm, long nowNanos) {
        if (!gone && leaderTerm == term) {
            gone = true;
            goneNanos = nowNanos;
        }
    }

    synchronized boolean isQuiet(long nowNanos) {
        return !gone && nowNanos - heardNanos >= QUIET_NANOS;
    }

    synchronized boolean suspects(long nowNanos) {
        return gone || nowNanos - heardNanos >= Math.max(LEAST_PATIENCE_NANOS * timers.stretch(), 2 * noiseNanos);
    }

    /** Past a second, Ratis's own timers have long been at work. */
    synchronized boolean shouldBid(long nowNanos) {
        long silenceNanos = nowNanos - (isNeeded ? wordNanos : heardNanos);
        return (isNeeded || hasWaitedEnough(nowNanos)) && !isPledged(nowNanos) && silenceNanos < Nanos.seconds(1);
    }

    /** A bidder's log is shorter than this member's. */
    synchronized void onWeakerBid(long nowNanos) {
        isNeeded |= isMute(nowNanos);
    }

    /**
     * The candidate's log is at least as long as this member's. Once a site is lost an election needs every member that is left. So one
     * that is often held up, and therefore slow to suspect, still backs another against a leader that is mute.
     */
    synchronized boolean back(int candidate, long nowNanos) {
        if (!(suspects(nowNanos) || isMute(nowNanos)) || (isPledged(nowNanos) && backed != candidate)) {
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

    private boolean hasWaitedEnough(long nowNanos) {
        long hesitationNanos = (long) (HESITATION_NANOS * (Math.min(1, lateShare / STARVED) + (runsChecks ? 1 : 0)));
        return gone ? nowNanos - goneNanos >= hesitationNanos : suspects(nowNanos - hesitationNanos);
    }

    private boolean isMute(long nowNanos) {
        return nowNanos - wordNanos >= MUTE_NANOS * timers.stretch();
    }

    private boolean isPledged(long nowNanos) {
        return nowNanos - backedNanos < PLEDGE_NANOS;
    }
}
