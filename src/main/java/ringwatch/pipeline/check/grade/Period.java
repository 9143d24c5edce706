package ringwatch.pipeline.check.grade;

import java.util.List;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.store.Edge;
import ringwatch.store.Ref;
import ringwatch.store.Selection;

/** The time around a judged transfer by which its chains and paths are graded. */
public record Period(Subject subject) {
    /** In place of the ref of a leg or step. */
    public static final long NO_STEP = 0;

    /** The judged transfer, and an account's two legs or steps. */
    private static final int MOST_UNCOUNTED = 3;

    /** Enough to tell whether the account is busy in the whole period, at an amount. If it is not, that is all that counts. */
    public Activity activity(long account, long amount) {
        return activity(account, amount, Selection.Order.ANY);
    }

    /** The same for every span from the period's start. */
    public Activity earliestActivity(long account, long amount) {
        return activity(account, amount, Selection.Order.EARLIEST);
    }

    public boolean isRecent(long timeMicros) {
        var rules = subject.policy().rules();
        return Math.abs(timeMicros - subject.transfer().timeMicros())
                <= Math.min(rules.recentWindowMicros(), rules.busyWindowMicros());
    }

    /** Takes the refs of the account's legs or steps under test. */
    public boolean isBusy(List<Edge> activity, long step, long otherStep) {
        return isBusyThrough(Long.MAX_VALUE, activity, step, otherStep);
    }

    public boolean isBusyThrough(long timeMicros, List<Edge> activity, long step, long otherStep) {
        int counted = 0;
        for (var edge : activity) {
            boolean isUnderTest =
                    edge.ref() == step || edge.ref() == otherStep || Ref.position(edge.ref()) == subject.position();
            counted += !isUnderTest && edge.timeMicros() <= timeMicros ? 1 : 0;
        }
        return counted > subject.policy().rules().busyLimit();
    }

    private Activity activity(long account, long amount, Selection.Order order) {
        var rules = subject.policy().rules();
        long time = subject.transfer().timeMicros();
        long window = Math.min(rules.busyWindowMicros(), Transfer.MAX_TIME_MICROS);
        return new Activity(
                account,
                Activity.leastCountedAt(amount),
                Math.max(0, time - window),
                Math.min(time + window, Transfer.MAX_TIME_MICROS),
                order,
                rules.busyLimit() + MOST_UNCOUNTED + 1,
                subject.forgottenThrough(),
                subject.position());
    }
}
