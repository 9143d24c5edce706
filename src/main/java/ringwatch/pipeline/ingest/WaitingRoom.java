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

    /** So many may be one node's part of a wave, which is not let in before the reports of all have shown its size. */
    private static final int WAVE = 10 * Intake.MAX_UNPACED;

    private static final long REPORTED_NANOS = 3 * Admission.PERIOD_NANOS;

    /** While the cluster is full, an overdue request waits so long to see whether shedding begins. Its resend could be in time. */
    private static final long UNDECIDED_NANOS = Nanos.millis(800);

    /** Then they are refused all the same. */
    private static final long LONGEST_WAIT_NANOS = Nanos.millis(4500);

    private record Turn(Submission submission, int lines) {}

    private final Admission admission;
    private final Limiter limiter;
    private final ObjIntConsumer<Submission> letIn;
    private final FairQueue timely = new FairQueue();
    private final FairQueue overdue = new FairQueue();

    /** The turns that were given in this release. */
    private final List<Turn> turns = new ArrayList<>();

    WaitingRoom(Admission admission, ObjIntConsumer<Submission> letIn) {
        this.admission = admission;
        this.limiter = admission.limiter;
        this.letIn = letIn;
    }

    boolean isEmpty() {
        return timely.isEmpty() && overdue.isEmpty();
    }

    /** With nobody ahead and room for all of it, a request goes in at once. */
    void add(Submission submission, long nowNanos) {
        submission.queuedNanos = nowNanos;
        if (movesIfOverdue(submission, nowNanos)) {
            return;
        } else if (isEmpty() && limiter.roomFor(submission, nowNanos) == submission.waiting()) {
            admission.inFlight.add(submission, submission.waiting());
            letIn.accept(submission, submission.waiting());
        } else {
            timely.add(submission);
        }
    }

    /** Lets in what has room, oldest first, since a batch has one deadline. */
    void release(long nowNanos) {
        if (isEmpty()) {
            return;
        }
        ToIntFunction<Submission> inTime = request -> limiter.roomFor(request, nowNanos);
        timely.removeHeads(submission -> movesIfOverdue(submission, nowNanos));
        serve(timely, request -> request.sender.isWithinShare(), inTime);
        if (serve(overdue, request -> isUrgent(request, nowNanos), request -> limiter.roomForOverdue(request, true))
                && serve(timely, Submission::hasBegun, inTime)
                && serve(timely, _ -> true, inTime)) {
            long reportedNanos =
                    admission.maySoonShed() ? UNDECIDED_NANOS : admission.waiting() < WAVE ? 0 : REPORTED_NANOS;
            serve(
                    overdue,
                    request -> nowNanos - request.queuedNanos >= reportedNanos,
                    request -> limiter.roomForOverdue(request, false));
        }
        turns.sort(Comparator.comparingLong(turn -> turn.submission.arrivedNanos - nowNanos));
        turns.forEach(turn -> letIn.accept(turn.submission, turn.lines));
        turns.clear();
    }

    /** Refuses what waits of each request for which there is a cause. */
    void refuse(Function<Submission, @Nullable String> causeOf) {
        timely.refuse(causeOf);
        overdue.refuse(causeOf);
    }

    /** Refuses the overdue requests that are to be shed, or have waited too long. */
    void shed(long nowNanos) {
        overdue.refuse(
                request -> sheds(request) || hasWaited(request, LONGEST_WAIT_NANOS, nowNanos) ? OVERLOADED : null);
    }

    /** Excuses the overdue requests that a stall accounts for, and counts what waits. */
    Load.Queued review(Stalls stalls) {
        var requests = overdue.all();
        int excused = requests.stream()
                .filter(request -> request.isExcused)
                .mapToInt(Submission::waiting)
                .sum();
        double mostExcused = admission.isShedding() ? 0 : stalls.excused();
        int lines = 0;
        int count = 0;
        for (var request : requests) {
            if (!request.isExcused && excused < mostExcused && stalls.cameInOne(request)) {
                request.isExcused = true;
                excused += request.waiting();
            } else if (!request.isExcused) {
                lines += request.waiting();
                count++;
            }
        }
        // Those that a stall's transfers have displaced are the stall's too.
        int unexcused = (int) Math.clamp(excused + lines - mostExcused, 0, lines);
        return new Load.Queued((int) timely.lines().sum() + excused + lines, unexcused, unexcused > 0 ? count : 0);
    }

    /** In an overload, those of a sender within its share do not wait for that. */
    private boolean isUrgent(Submission submission, long nowNanos) {
        return admission.isShedding()
                ? submission.sender.isWithinShare() || hasWaited(submission, URGENT_IN_OVERLOAD_NANOS, nowNanos)
                : hasWaited(submission, URGENT_NANOS, nowNanos);
    }

    private boolean hasWaited(Submission submission, long usualNanos, long nowNanos) {
        return nowNanos - submission.arrivedNanos >= admission.deadline.stretch(usualNanos);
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
            admission.inFlight.add(next, lines);
            turns.add(new Turn(next, lines));
        }
        return true;
    }

    /** Returns whether the request is overdue, and so has been shed or put with those. */
    private boolean movesIfOverdue(Submission submission, long nowNanos) {
        submission.isOverdue = limiter.isOverdue(submission, nowNanos);
        if (submission.isOverdue && sheds(submission)) {
            submission.refuseRest(OVERLOADED);
        } else if (submission.isOverdue) {
            overdue.add(submission);
        }
        return submission.isOverdue;
    }

    /** Returns whether an overdue request is to be shed, and then counts it so. */
    private boolean sheds(Submission submission) {
        boolean sheds = admission.isShedding() && !submission.isExcused && !submission.sender.isWithinShare();
        admission.onShed(sheds ? submission.waiting() : 0);
        return sheds;
    }
}
