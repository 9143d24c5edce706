package ringwatch.pipeline.ingest;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A queue of requests for each sender, served in turns by work: the one that has had least goes next, and one that was idle has not saved
 * up (start-time fair queueing). Whoever adds to it bounds it. Owned by the front loop.
 */
final class FairQueue {
    private static final class Lane {
        final ArrayDeque<Submission> requests = new ArrayDeque<>();
        double turnStart;
    }

    private final Map<String, Lane> lanes = new LinkedHashMap<>();

    /** Where the last turn began, on the scale of work. */
    private double clock;

    boolean isEmpty() {
        return lanes.isEmpty();
    }

    void add(Submission submission) {
        lanes.computeIfAbsent(submission.sender.name, _ -> new Lane()).requests.add(submission);
    }

    /** The oldest request of the sender whose turn it is, among those whose oldest may go. */
    @Nullable
    Submission next(Predicate<Submission> mayGo) {
        Lane next = null;
        for (var lane : lanes.values()) {
            lane.turnStart = Math.max(lane.turnStart, clock);
            if ((next == null || lane.turnStart < next.turnStart) && mayGo.test(lane.requests.element())) {
                next = lane;
            }
        }
        return next == null ? null : next.requests.element();
    }

    /** So many lines of the {@link #next} request have their turn. It leaves the queue if they are its last. */
    void serve(Submission submission, int lines) {
        var lane = Objects.requireNonNull(lanes.get(submission.sender.name));
        clock = lane.turnStart;
        lane.turnStart += lines * submission.sender.price;
        if (lines == submission.waiting()) {
            lane.requests.remove();
            if (lane.requests.isEmpty()) {
                lanes.remove(submission.sender.name);
            }
        }
    }

    /** Takes each sender's oldest requests out, for as long as {@code leaves} says so. */
    void removeHeads(Predicate<Submission> leaves) {
        lanes.values().removeIf(lane -> {
            while (!lane.requests.isEmpty() && leaves.test(lane.requests.element())) {
                lane.requests.remove();
            }
            return lane.requests.isEmpty();
        });
    }

    List<Submission> all() {
        return lanes.values().stream().flatMap(lane -> lane.requests.stream()).toList();
    }

    /** Refuses what waits of each request for which there is a cause. */
    void refuse(Function<Submission, @Nullable String> causeOf) {
        all().forEach(submission ->
                Optional.ofNullable(causeOf.apply(submission)).ifPresent(submission::refuseRest));
        lanes.values().forEach(lane -> lane.requests.removeIf(submission -> submission.waiting() == 0));
        lanes.values().removeIf(lane -> lane.requests.isEmpty());
    }

    /** How many lines each sender has waiting. */
    LongStream lines() {
        return lanes.values().stream().mapToLong(FairQueue::lines);
    }

    long linesOf(Sender sender) {
        var lane = lanes.get(sender.name);
        return lane == null ? 0 : lines(lane);
    }

    private static long lines(Lane lane) {
        return lane.requests.stream().mapToLong(Submission::waiting).sum();
    }
}
