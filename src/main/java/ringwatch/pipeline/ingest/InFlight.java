package ringwatch.pipeline.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Presence;
import ringwatch.pipeline.check.SearchCosts;
import ringwatch.pipeline.check.Timeline;

/**
 * Counts and times the transfers that this node has let in. One that times out is in flight until its check is done, so such checks
 * cannot pile up. Hard searches do not count, since they have a share of their own and time out at any load. Owned by the front loop.
 */
final class InFlight {
    /** The promise at the client. Slower answers count as this slow. */
    private static final long DEADLINE_NANOS = Deadline.SHORTEST.toNanos();

    /** A check that takes longer is stuck. {@link Backlogs} guards against many of those. */
    private static final long LONGEST_NANOS = Nanos.seconds(2);

    private final Ledger ledger;
    private final SearchCosts searches;
    private final Presence presence;
    private final Deadline deadline;
    private final ConcurrencyLimit limit;

    /** Answered, and still being checked. The concurrency limit bounds them. */
    private final List<Ticket> unchecked = new ArrayList<>();

    private Set<Long> hardElsewhere = Set.of();
    private int size;
    private int timely;
    private double requestSize = 1;

    // Since the last report.
    private long slowNanos = Timeline.BUDGET_NANOS;
    private int answers;
    private int slow;
    private int late;
    private long sumNanos;
    private long savingNanos;

    InFlight(Ledger ledger, SearchCosts searches, Presence presence, Deadline deadline, ConcurrencyLimit limit) {
        this.ledger = ledger;
        this.searches = searches;
        this.presence = presence;
        this.deadline = deadline;
        this.limit = limit;
    }

    int size() {
        return size;
    }

    /** So many of those may still be in time. The checks of the others give way to theirs. */
    int timely() {
        return timely;
    }

    /** Of the request that a transfer has lately come in. The lines of a large one go in a few at a time. */
    double requestSize() {
        return requestSize;
    }

    void add(Submission submission, int lines) {
        int together = submission.isPaced() ? 1 : submission.transfers.size();
        requestSize += (together - requestSize) * lines / (lines + requestSize);
        size += lines;
        timely += submission.isOverdue ? 0 : lines;
        submission.sender.inFlight += lines;
        submission.sender.given += lines;
        limit.onUsed(size);
    }

    void onAnswered(Ticket ticket, boolean timedOut, long nowNanos) {
        timely -= ticket.wasOverdue ? 0 : 1;
        if (timedOut && isRunning(ticket, nowNanos)) {
            unchecked.add(ticket);
        } else {
            remove(ticket, timedOut, nowNanos);
        }
    }

    /** A helper may have the check of a transfer that has timed out, and only its status tells that it has proved hard. */
    void reviewHelpers() {
        hardElsewhere = unchecked.isEmpty() ? Set.of() : presence.hardElsewhere();
    }

    void removeChecked(long nowNanos) {
        unchecked.removeIf(ticket -> {
            boolean isDone = !isRunning(ticket, nowNanos);
            if (isDone) {
                remove(ticket, true, nowNanos);
            }
            return isDone;
        });
    }

    /** Since the last call. Until the next, those that take longer than the given time are slow. */
    Load.Answers takeAnswers(long slowFromNanos) {
        var taken = new Load.Answers(answers, slow, late, sumNanos, savingNanos);
        slowNanos = slowFromNanos;
        answers = slow = late = 0;
        sumNanos = savingNanos = 0;
        return taken;
    }

    private boolean isHard(Ticket ticket) {
        return searches.isHard(ticket.position) || hardElsewhere.contains(ticket.position);
    }

    private boolean isRunning(Ticket ticket, long nowNanos) {
        return ledger.owed().contains(ticket.position)
                && !isHard(ticket)
                && nowNanos - ticket.letInNanos < LONGEST_NANOS;
    }

    private void remove(Ticket ticket, boolean timedOut, long nowNanos) {
        size--;
        ticket.submission.sender.inFlight--;
        if (timedOut && isHard(ticket)) {
            return;
        }
        long tookNanos = nowNanos - ticket.letInNanos - ticket.untimedNanos;
        answers++;
        sumNanos += Math.min(tookNanos, DEADLINE_NANOS);
        long savedNanos = Math.clamp(ticket.savingNanos - ticket.untimedNanos, 0, DEADLINE_NANOS);
        savingNanos += savedNanos;
        if (!ticket.wasOverdue) {
            long dueNanos = deadline.stretch(timedOut ? Timeline.BUDGET_NANOS : DEADLINE_NANOS);
            slow += tookNanos > slowNanos ? 1 : 0;
            late += nowNanos - ticket.arrivedNanos > dueNanos ? 1 : 0;
        }
        limit.onAnswer(ticket.company, tookNanos, savedNanos, ticket.untimedNanos);
    }
}
