package ringwatch.pipeline.ingest;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.RecentPast;
import ringwatch.pipeline.check.SearchCosts;
import ringwatch.pipeline.check.Timeline;

/**
 * Counts and times the transfers that this node has let in. One that times out is in flight until its check is done, so such checks
 * cannot pile up. Hard searches do not count, since they have a share of their own and time out at any load. Owned by the front loop.
 */
final class InFlight {
    /** The promise at the client. Slower answers count as this slow. */
    private static final long DEADLINE_NANOS = Nanos.millis(150);

    /** A check that takes longer is a hard one on another node, or stuck. {@link Backlogs} guards against many of those. */
    private static final long LONGEST_NANOS = Nanos.seconds(2);

    /** One that has been in flight for longer is hardly going to be in time. */
    private static final long YOUNG_NANOS = Nanos.millis(100);

    /** After this a late check needs the room, since its alerts are due. */
    private static final long GIVES_WAY_NANOS = Nanos.millis(1800);

    private final Ledger ledger;
    private final SearchCosts searches;
    private final Deadline deadline;

    /** Answered, and still being checked. The concurrency limit bounds them. */
    private final List<Ticket> unchecked = new ArrayList<>();

    private final RecentPast pastAdded = new RecentPast(YOUNG_NANOS);
    private int size;
    private int costly;
    private int overdue;
    private int timedOut;
    private long added;
    private int answers;
    private int slow;
    private int late;
    private long sumNanos;
    private long savingNanos;

    InFlight(Ledger ledger, SearchCosts searches, Deadline deadline) {
        this.deadline = deadline;
        this.ledger = ledger;
        this.searches = searches;
    }

    /** Timed-out checks of a costly sender count only against that sender. */
    int size() {
        return size - costly;
    }

    /** So many of those can no longer be in time, and give way to the others. */
    int givingWay() {
        return overdue + timedOut;
    }

    int unchecked() {
        return unchecked.size();
    }

    /** At most so many are young enough to be in time. */
    int young(long nowNanos) {
        return (int) Math.min(size(), added - pastAdded.at(nowNanos - YOUNG_NANOS));
    }

    void add(int transfers, boolean areOverdue, long nowNanos) {
        overdue += areOverdue ? transfers : 0;
        size += transfers;
        added += transfers;
        pastAdded.note(nowNanos, added);
    }

    void onAnswered(Ticket ticket, boolean timedOut, long slowNanos, long nowNanos) {
        boolean isLate =
                nowNanos - ticket.arrivedNanos > deadline.stretch(timedOut ? Timeline.BUDGET_NANOS : DEADLINE_NANOS);
        if (!ticket.wasOverdue && !(isLate && searches.isHard(ticket.position))) {
            time(ticket, nowNanos);
            slow += nowNanos - ticket.arrivedNanos > slowNanos ? 1 : 0;
            late += isLate ? 1 : 0;
        }
        if (!timedOut || !isRunning(ticket, nowNanos)) {
            remove(ticket, nowNanos);
        } else {
            unchecked.add(ticket);
        }
    }

    void removeChecked(long nowNanos) {
        costly = 0;
        timedOut = 0;
        unchecked.removeIf(ticket -> {
            boolean isDone = !isRunning(ticket, nowNanos);
            if (isDone) {
                remove(ticket, nowNanos);
            } else if (ticket.submission.sender.isCostly()) {
                costly++;
            } else if (!ticket.wasOverdue && givesWay(ticket, nowNanos)) {
                timedOut++;
            }
            return isDone;
        });
    }

    /** Since the last call. */
    Load.Answers takeAnswers() {
        var taken = new Load.Answers(answers, slow, late, sumNanos, savingNanos);
        answers = 0;
        slow = 0;
        late = 0;
        sumNanos = 0;
        savingNanos = 0;
        return taken;
    }

    /** Writers keep the log's order, so only one that is written does. */
    private boolean givesWay(Ticket ticket, long nowNanos) {
        return ticket.position <= ledger.announcedThrough() && nowNanos - ticket.letInNanos < GIVES_WAY_NANOS;
    }

    private boolean isRunning(Ticket ticket, long nowNanos) {
        return ledger.owed().contains(ticket.position)
                && !searches.isHard(ticket.position)
                && nowNanos - ticket.letInNanos < LONGEST_NANOS;
    }

    /** One that was overdue is answered before its check begins, so it is timed only now. That it is late says nothing of the cluster. */
    private void remove(Ticket ticket, long nowNanos) {
        size--;
        overdue -= ticket.wasOverdue ? 1 : 0;
        ticket.submission.sender.inFlight--;
        if (ticket.wasOverdue && !searches.isHard(ticket.position)) {
            time(ticket, nowNanos);
        }
    }

    private void time(Ticket ticket, long nowNanos) {
        answers++;
        sumNanos += Math.min(nowNanos - ticket.letInNanos - ticket.untimedNanos, DEADLINE_NANOS);
        savingNanos += Math.clamp(ticket.savingNanos - ticket.untimedNanos, 0, DEADLINE_NANOS);
    }
}
