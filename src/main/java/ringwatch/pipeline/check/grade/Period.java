package ringwatch.pipeline.check.grade;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.Agenda;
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

    /** An account's activity, and its twins as far as they matter. */
    public record Load(Subject subject, List<Edge> edges, Twins twins) {
        /** Takes the refs of the account's legs or steps under test. */
        public boolean isBusy(long step, long otherStep) {
            return isBusyThrough(Long.MAX_VALUE, step, otherStep);
        }

        public boolean isBusyThrough(long timeMicros, long step, long otherStep) {
            var all = new ArrayList<Edge>(edges.size());
            var underTest = new ArrayList<Edge>(MOST_UNCOUNTED);
            for (var edge : edges) {
                if (edge.timeMicros() <= timeMicros) {
                    all.add(edge);
                    if (edge.ref() == step
                            || edge.ref() == otherStep
                            || Ref.position(edge.ref()) == subject.position()) {
                        underTest.add(edge);
                    }
                }
            }
            return twins.once(all).size() - twins.once(underTest).size()
                    > subject.policy().rules().busyLimit();
        }
    }

    /** With each edge as a payment, so the account may seem busier than it is. */
    public Load unweighed(List<Edge> activity) {
        return new Load(subject, activity, Twins.NONE);
    }

    /** It takes a round only if twins could decide whether the account is busy in a span that the question is for. */
    public void weigh(Agenda agenda, Activity asked, List<Edge> activity, Consumer<Load> then) {
        int limit = subject.policy().rules().busyLimit();
        boolean isSure = activity.size() <= limit
                || (asked.order() == Selection.Order.ANY && Twins.leastPayments(activity) > limit + MOST_UNCOUNTED);
        Twins.among(
                agenda,
                subject,
                isSure ? List.of() : Twins.alike(activity),
                twins -> then.accept(new Load(subject, activity, twins)));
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
                subject.position(),
                0);
    }
}
