package ringwatch.pipeline.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Nanos;

/**
 * Where requests wait for room under the concurrency limit. They are not saved yet, so here a backlog costs no work, owes no alert and
 * can still be refused. Senders within their share go first, then the other requests that can be in time. Those that are
 * <i>overdue</i> get what is left, or in an overload are shed. {@link Admission} bounds how many wait. Owned by the front loop.
 */
final class WaitingRoom {
    static final String OVERLOADED = "More transfers are under way than can be decided in time";

    /** Overdue requests that are not shed go first after so long. In an overload nothing would be left for them, so there it is sooner. */
    private static final long URGENT_NANOS = Nanos.millis(3500);

    private static final long URGENT_IN_OVERLOAD_NANOS = Nanos.millis(2500);

    /** Then they are refused all the same. */
    private static final long LONGEST_WAIT_NANOS = Nanos.millis(4500);

    private record Turn(Submission submission, int lines) {}

    private final Admission admission;
    private final Limiter limiter;
    private final ObjIntConsumer<Submission> letIn;
    private final FairQueue withinShare = new FairQueue();
    private final FairQueue overShare = new FairQueue();
    private final FairQueue overdue = new FairQueue();
    private final List<FairQueue> queues = List.of(withinShare, overShare, overdue);

    /** The turns that were given in this release. */
    private final List<Turn> turns = new ArrayList<>();

    private boolean wasRefusing;

    WaitingRoom(Admission admission, ObjIntConsumer<Submission> letIn) {
        this.admission = admission;
        this.limiter = admission.limiter;
        this.letIn = letIn;
    }

    boolean isEmpty() {
        return withinShare.isEmpty() && overShare.isEmpty() && overdue.isEmpty();
    }

    Load.Queued queued() {
        long all = queues.stream().flatMapToLong(FairQueue::lines).sum();
        return new Load.Queued((int) all, (int) overdue.lines().sum(), overdue.requests());
    }

    /** With nobody ahead and any room at all, a request goes in at once and whole. */
    void add(Submission submission, long nowNanos) {
        submission.queuedNanos = nowNanos;
        if (movesIfOverdue(submission, nowNanos)) {
            return;
        } else if (isEmpty() && !admission.isShedding() && limiter.hasRoomFor(submission)) {
            limiter.onLetIn(submission, submission.waiting());
            letIn.accept(submission, submission.waiting());
        } else {
            (submission.isSpared ? withinShare : overShare).add(submission);
        }
    }

    /** Lets in what has room, oldest first, since a batch has one deadline. */
    void release(long nowNanos) {
        if (isEmpty()) {
            return;
        }
        expire(nowNanos);
        long urgentNanos = admission.deadline.stretch(admission.isShedding() ? URGENT_IN_OVERLOAD_NANOS : URGENT_NANOS);
        serve(withinShare, limiter::hasRoomWithinShare, Submission::waiting);
        if (serve(
                        overdue,
                        request -> nowNanos - request.arrivedNanos >= urgentNanos,
                        request -> roomForOverdue(request, true))
                && serve(overShare, Submission::hasBegun, limiter::roomFor)
                && serve(overShare, _ -> true, limiter::roomFor)
                && withinShare.isEmpty()) {
            serve(overdue, _ -> true, request -> roomForOverdue(request, false));
        }
        turns.sort(Comparator.comparingLong(turn -> turn.submission.arrivedNanos - nowNanos));
        turns.forEach(turn -> letIn.accept(turn.submission, turn.lines));
        turns.clear();
    }

    /** Refuses what waits of each request for which there is a cause. */
    void refuse(Function<Submission, @Nullable String> causeOf) {
        queues.forEach(queue -> queue.refuse(causeOf));
    }

    /** Nothing that is overdue by now will be shed. */
    void spareOverdue() {
        overdue.forEach(submission -> submission.isSpared = true);
    }

    /** Returns whether there was room for all that may go. A request that gets only a part of its lines in has taken the last, or its sender's. */
    private boolean serve(FairQueue queue, Predicate<Submission> mayGo, ToIntFunction<Submission> roomFor) {
        Predicate<Submission> hasTurn = request -> limiter.roomOf(request.sender) > 0 && mayGo.test(request);
        for (var next = queue.next(hasTurn); next != null; next = queue.next(hasTurn)) {
            int lines = roomFor.applyAsInt(next);
            if (lines == 0 && next.waiting() > 0) {
                return false;
            }
            queue.serve(next, lines);
            limiter.onLetIn(next, lines);
            turns.add(new Turn(next, lines));
        }
        return true;
    }

    private int roomForOverdue(Submission submission, boolean isUrgent) {
        return admission.mayLetOverdueIn() ? limiter.roomForOverdue(submission, isUrgent) : 0;
    }

    private void expire(long nowNanos) {
        withinShare.removeHeads(submission -> movesIfOverdue(submission, nowNanos));
        overShare.removeHeads(submission -> movesIfOverdue(submission, nowNanos));
        if (limiter.refuses() && !wasRefusing) {
            overdue.forEach(submission -> sheds(submission, nowNanos));
        }
        wasRefusing = limiter.refuses();
        overdue.removeHeads(submission -> submission.waiting() == 0 || sheds(submission, nowNanos));
    }

    /** Returns whether the request is overdue, and so has been shed or put with those. */
    private boolean movesIfOverdue(Submission submission, long nowNanos) {
        submission.isOverdue = limiter.isOverdue(submission, nowNanos);
        if (submission.isOverdue && !sheds(submission, nowNanos)) {
            overdue.add(submission);
        }
        return submission.isOverdue;
    }

    /** Returns whether it has refused the overdue request. */
    private boolean sheds(Submission submission, long nowNanos) {
        boolean sheds = (limiter.refuses() && !admission.spares(submission))
                || nowNanos - submission.arrivedNanos >= admission.deadline.stretch(LONGEST_WAIT_NANOS);
        if (sheds) {
            // One that a pause made overdue before it got here shows no lack of room, and so must not keep an overload
            // going.
            admission.onShed(nowNanos == submission.queuedNanos ? 0 : submission.waiting());
            submission.refuseRest(OVERLOADED);
        }
        return sheds;
    }
}
