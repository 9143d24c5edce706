package ringwatch.serve.api;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Lets a test on real nodes outlast their pauses. It repeats requests and preparations, and never an assertion. */
final class Patience {
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final int STAGINGS = 20;
    private static final Set<Integer> SEND_AGAIN = Set.of(429, 503, 504);

    private Patience() {}

    /** A release that keeps losing to other changes is no sign of a pause, so its refusal counts as an answer. */
    static boolean isAnswered(Caller.Got got) {
        return !asksToSendAgain(got)
                || got.body().contains(Actions.keepsChanging().getMessage());
    }

    /** Whether every transfer of a request has its final answer. */
    static boolean isDecided(Caller.Got got) {
        return !asksToSendAgain(got)
                && got.allStatuses().noneMatch(status -> status == 202)
                && !got.body().matches("(?s).*<Prtry>(refused|unknown|undecided)</Prtry>.*");
    }

    private static boolean asksToSendAgain(Caller.Got got) {
        return got.allStatuses().anyMatch(SEND_AGAIN::contains);
    }

    /** Prepares something under a new tag for its names, until it has come out as the test needs it. */
    static <T> T staged(Function<String, T> prepare, Predicate<T> isAsNeeded) {
        T last = null;
        for (int tag = 0; tag < STAGINGS; tag++) {
            last = prepare.apply("-" + tag);
            if (isAsNeeded.test(last)) {
                return last;
            }
            LockSupport.parkNanos(PAUSE.multipliedBy(tag).toNanos());
        }
        throw new AssertionError("Staged " + STAGINGS + " times in vain. The last was " + last);
    }

    static <T> T until(Supplier<T> ask, Predicate<T> isFinal) {
        var answer = ask.get();
        long deadline = System.nanoTime() + LIMIT.toNanos();
        while (!isFinal.test(answer)) {
            if (System.nanoTime() - deadline > 0) {
                throw new AssertionError("After " + LIMIT + " the answer is still " + answer);
            }
            LockSupport.parkNanos(PAUSE.toNanos());
            answer = ask.get();
        }
        return answer;
    }
}
