package ringwatch.tools.backtest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import ringwatch.tools.command.Failure;
import tools.jackson.databind.JsonNode;

/**
 * Keeps a few steps under way until every position is judged. An unfinished transfer gets a second try at the end,
 * because the first may only have waited for a node to set up its checks.
 */
final class Driver {
    private static final int STEP_POSITIONS = 200;
    /** Beyond this many, an unfinished transfer is counted at once. */
    private static final int MAX_SECOND_TRIES = 100_000;

    private final Function<List<Long>, CompletableFuture<JsonNode>> step;
    private final int stepsAtOnce;
    private final LongConsumer onProgress;
    private final Tally tally = new Tally();
    private final List<Long> unfinished = new ArrayList<>();

    /** {@code onProgress} hears after each step how many transfers have been counted. */
    Driver(Function<List<Long>, CompletableFuture<JsonNode>> step, int stepsAtOnce, LongConsumer onProgress) {
        this.step = step;
        this.stepsAtOnce = stepsAtOnce;
        this.onProgress = onProgress;
    }

    Tally run(LongStream positions) throws InterruptedException {
        pass(positions.iterator(), true);
        pass(unfinished.stream().mapToLong(Long::longValue).iterator(), false);
        return tally;
    }

    private void pass(PrimitiveIterator.OfLong positions, boolean isFirst) throws InterruptedException {
        BlockingQueue<CompletableFuture<JsonNode>> ended = new LinkedBlockingQueue<>();
        var left = new ArrayDeque<Long>();
        for (int open = 0; open > 0 || positions.hasNext() || !left.isEmpty(); ) {
            if (open < stepsAtOnce && (positions.hasNext() || !left.isEmpty())) {
                var call = step.apply(nextStep(left, positions));
                var _ = call.whenComplete((_, _) -> ended.add(call));
                open++;
            } else {
                var answer = ended.take().join();
                open--;
                answer.required("left").forEach(position -> left.add(position.asLong()));
                count(answer, isFirst);
            }
        }
    }

    private static List<Long> nextStep(Queue<Long> left, PrimitiveIterator.OfLong positions) {
        var next = new ArrayList<Long>();
        while (next.size() < STEP_POSITIONS && (!left.isEmpty() || positions.hasNext())) {
            next.add(left.isEmpty() ? positions.next() : left.remove());
        }
        return next;
    }

    private void count(JsonNode answer, boolean isFirst) {
        if (!tally.takeRules(answer)) {
            throw new Failure("The rules in force changed during the backtest. Run it again");
        }
        for (var item : answer.required("items")) {
            if (isFirst && !Tally.isFinished(item) && unfinished.size() < MAX_SECOND_TRIES) {
                unfinished.add(item.required("position").asLong());
            } else {
                tally.add(item);
            }
        }
        onProgress.accept(tally.transfers());
    }
}
