package ringwatch.cluster.leader;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.leader.LeaderPoll.Opinion;

/**
 * Whether this member should take the lead, going by the nodes' opinions. There is one test: most nodes would get their
 * batches back much sooner under this member, and have said so for a while. A leader that is starved, far away, cut off,
 * stuck on a disk or never ready fails it alike. Where all are slow together nobody would gain, and nothing moves.
 *
 * <p>Under a heavy load a move has a price, since the new leader's code is cold, and a host's bad spell may end by itself. So a leader
 * that still serves is put up with until its trips have cost that price, and no longer. Whenever the spell ends, that loses at most twice
 * what foresight would have. See journal/a-cheaper-move.md.
 */
final class Candidacy {
    /** Differences below this are noise, and so is any within a factor of two. */
    private static final long MARGIN_NANOS = Nanos.millis(3);

    private static final long HOLD_NANOS = Nanos.millis(1500);

    /** The hold passes this much faster while transfers time out, since waiting then costs more than a move. */
    private static final int LATE_HASTE = 4;

    /** The hold passes this much faster where the leader is of no use at all, or has cost the price of a move. */
    private static final int HASTE = 6;

    /** A leader that the nodes were content with for this long on end was an improvement. */
    private static final long PROVEN_NANOS = Nanos.seconds(3);

    /** After a move that did not help, the next waits this much longer, since the cause probably lies elsewhere. */
    private static final int BACK_OFF = 4;

    private static final int MAX_CAUTION = 256;

    /** Where nodes take turns on the same cores, only a leader that is stuck for 2 s is worth an election. */
    private static final int CAUTION_ON_SCARCE_CORES = 8;

    /** A leader that is of no use is never put up with for long. */
    private static final long LONGEST_HOLD_IN_HASTE_NANOS = Nanos.seconds(3);

    /** Up to so many transfers a second, a cold leader keeps up. */
    private static final long EASY_RATE = 10_000;

    /** Beyond that rate, a move is taken to time out so long's worth of them. */
    private static final long PRICE_NANOS = Nanos.millis(25);

    /** Trips of this mean length time out nearly all transfers. The share falls with the next power of it: see journal/a-starved-member.md. */
    static final long FATAL_TRIP_NANOS = Nanos.millis(33);

    private static final int STEEPNESS = 8;

    /** A tick that comes later than this was held up, and the time in between proves nothing. */
    private static final long LONGEST_STEP_NANOS = Nanos.millis(30);

    /**
     * What this member knows of the leader, besides the nodes' opinions.
     *
     * @param isLate many transfers are timing out under it
     * @param rate transfers a second
     */
    record Leader(long term, int caution, boolean isLate, long rate) {}

    private record Heard(long nanos, @Nullable Opinion opinion) {}

    /** Of the nodes that would gain: how many, how many of them get no service, and the sums of this member's ranks and of their trips. */
    private record Tally(int gaining, int stranded, int ranks, long tripNanos) {
        /** The share of all transfers that such trips time out, and so the most that a move could save. */
        double mostSaved() {
            return gaining == 0 ? 0 : Math.pow(Math.min(1, (double) tripNanos / gaining / FATAL_TRIP_NANOS), STEEPNESS);
        }
    }

    private final Map<Integer, Heard> heard = new HashMap<>();
    private final int leastCaution;
    private long term;
    private long tickedNanos;
    private long evidenceNanos;
    private long strandedNanos;
    private long contentNanos;

    /** For how long all transfers would have had to time out, to cost what the nodes' trips have since the evidence began. */
    private double lostNanos;

    /** For how long more this member doubts what it hears, because it may have been cut off together with those who complain. */
    private long doubtNanos;

    Candidacy(boolean sharesScarceCores) {
        leastCaution = sharesScarceCores ? CAUTION_ON_SCARCE_CORES : 1;
    }

    void hear(int node, @Nullable Opinion opinion, long nowNanos) {
        heard.put(node, new Heard(nowNanos, opinion));
    }

    /** How many nodes have been heard lately. */
    int reach() {
        return heard.size();
    }

    /** What this member would tell the others after taking the lead from one with this caution. */
    int cautionAfter(int leadersCaution) {
        return Math.min(MAX_CAUTION, BACK_OFF * caution(leadersCaution));
    }

    /** Returns true when it is time to take the lead from this term's leader. */
    boolean tick(Leader leader, int nodes, long staleNanos, long nowNanos) {
        long stepNanos = Math.clamp(nowNanos - tickedNanos, 0, LONGEST_STEP_NANOS);
        tickedNanos = nowNanos;
        heard.values().removeIf(node -> nowNanos - node.nanos > staleNanos);
        if (leader.term != term) {
            term = leader.term;
            evidenceNanos = 0;
            strandedNanos = 0;
            contentNanos = 0;
        }
        long heardJustNow = heard.values().stream()
                .filter(node -> nowNanos - node.nanos <= staleNanos / 2)
                .count();
        doubtNanos = 2 * heardJustNow > nodes ? Math.max(0, doubtNanos - stepNanos) : staleNanos;
        var tally = tally();
        // A node that gets no service counts twice. Those that only keep the log may outnumber those that serve banks.
        boolean isWanted = doubtNanos == 0 && tally.gaining > 1 && 2 * (tally.gaining + tally.stranded) > reach();
        lostNanos = evidenceNanos == 0 ? 0 : lostNanos + tally.mostSaved() * stepNanos;
        int pace = leader.isLate ? LATE_HASTE : 1;
        evidenceNanos = Math.max(0, evidenceNanos + (isWanted ? pace : -2) * stepNanos);
        strandedNanos = isWanted && 4 * tally.stranded > reach() ? strandedNanos + stepNanos : 0;
        if (contentNanos < PROVEN_NANOS) {
            contentNanos = evidenceNanos == 0 ? contentNanos + stepNanos : 0;
        }
        if (!isWanted) {
            return false;
        }
        // A member that the nodes rank lower waits longer, so the best comes first.
        long holdNanos = HOLD_NANOS * caution(leader.caution) + HOLD_NANOS * tally.ranks / (4L * tally.gaining);
        boolean isWorthIt = leader.rate <= EASY_RATE
                ? evidenceNanos >= holdNanos
                : evidenceNanos >= holdNanos / HASTE && lostNanos >= caution(leader.caution) * PRICE_NANOS;
        return isWorthIt || strandedNanos >= Math.min(holdNanos / HASTE, LONGEST_HOLD_IN_HASTE_NANOS);
    }

    private int caution(int leadersCaution) {
        return Math.max(leastCaution, contentNanos >= PROVEN_NANOS ? 1 : leadersCaution);
    }

    private Tally tally() {
        int gaining = 0;
        int stranded = 0;
        int ranks = 0;
        long tripNanos = 0;
        for (var node : heard.values()) {
            var opinion = node.opinion;
            if (opinion != null && opinion.term() == term && gains(opinion)) {
                gaining++;
                stranded += opinion.leaderNanos() >= LeaderPoll.USELESS_NANOS ? 1 : 0;
                ranks += opinion.rank();
                tripNanos += opinion.tripNanos();
            }
        }
        return new Tally(gaining, stranded, ranks, tripNanos);
    }

    /** The leader is much slower than this member, the node's trips show it, and it is a good part of them. */
    private static boolean gains(Opinion opinion) {
        long gainNanos = opinion.leaderNanos() - opinion.yoursNanos();
        return gainNanos > opinion.yoursNanos() + MARGIN_NANOS
                && opinion.tripNanos() > opinion.yoursNanos() + MARGIN_NANOS
                && gainNanos > Math.min(opinion.tripNanos() / 4, LeaderPoll.USELESS_NANOS);
    }
}
