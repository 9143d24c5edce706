package ringwatch.serve.casework;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import ringwatch.base.model.Precondition;
import ringwatch.serve.casework.Timeouts.Timeout;

/**
 * The timeouts that something speaks against, until that ends. To read one again may take a question to every shard, and most stay
 * disputed for hours. So that waits until the ledger says that something has changed which they were read from. Owned by the front loop.
 */
final class Disputes {
    /** Any further one is left to people, until its shard is next taken over. */
    private static final int MOST = 1 << 16;

    /** They were read together. */
    private record Group(List<Timeout> timeouts, Optional<Precondition> stayWhile) {}

    private final int batch;
    private final Predicate<Precondition> holds;
    private final Queue<Group> groups = new ArrayDeque<>();
    private final Queue<Timeout> due = new ArrayDeque<>();
    private int count;

    Disputes(int batch, Predicate<Precondition> holds) {
        this.batch = batch;
        this.holds = holds;
    }

    /** With no precondition, only reading them again can tell. */
    void add(List<Timeout> timeouts, Optional<Precondition> stayWhile) {
        if (!timeouts.isEmpty() && count < MOST) {
            groups.add(new Group(timeouts, stayWhile));
            count += timeouts.size();
        }
    }

    /**
     * Those to read again, which the caller takes out. Each call looks at one group. Small ones are read again together, so that they
     * become one.
     */
    Queue<Timeout> due() {
        var first = due.isEmpty() ? groups.poll() : null;
        if (first != null
                && !nextFitsBeside(first.timeouts.size())
                && first.stayWhile.filter(holds).isPresent()) {
            groups.add(first);
        } else if (first != null) {
            due.addAll(first.timeouts);
            while (nextFitsBeside(due.size())) {
                due.addAll(groups.remove().timeouts);
            }
            count -= due.size();
        }
        return due;
    }

    private boolean nextFitsBeside(int timeouts) {
        return !groups.isEmpty() && timeouts + groups.element().timeouts.size() <= batch;
    }
}
