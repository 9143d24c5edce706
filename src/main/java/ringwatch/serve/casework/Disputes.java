package ringwatch.serve.casework;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Precondition;
import ringwatch.serve.casework.Timeouts.Timeout;

/**
 * The timeouts that something speaks against, until that ends. To read one again may take a question to every shard, and most stay
 * disputed for hours. So that waits until the ledger says that something has changed which they were read from. Owned by the front loop.
 */
final class Disputes {
    /** Any further one is left to people, until its shard is next taken over. */
    private static final int MOST = 1 << 16;

    /** For a timeout, and for a thing or a case that a precondition names. */
    private static final int TIMEOUT_BYTES = 32;

    private static final int NAME_BYTES = 128;

    /** Beyond this part of the heap's account it keeps no precondition. One can name thousands of cases for each timeout. */
    private static final int HEAP_DIVISOR = 8;

    /** They were read together. */
    private record Group(List<Timeout> timeouts, Optional<Precondition> stayWhile) {
        long bytes() {
            long names = stayWhile.stream()
                    .flatMap(read -> read.reads().stream())
                    .mapToLong(thing -> thing instanceof Precondition.Thing.Alerts alerts
                            ? 1
                                    + alerts.openCases().size()
                                    + alerts.closedCases().size()
                            : 1)
                    .sum();
            return names * NAME_BYTES + (long) timeouts.size() * TIMEOUT_BYTES;
        }
    }

    private final int batch;
    private final Predicate<Precondition> holds;
    private final Queue<Group> groups = new ArrayDeque<>();
    private final Queue<Timeout> due = new ArrayDeque<>();
    private final HeapAccount.Holding memory;
    private final long mostBytes;
    private int count;
    private long bytes;

    Disputes(int batch, Predicate<Precondition> holds, HeapAccount heap) {
        this.batch = batch;
        this.holds = holds;
        this.memory = new HeapAccount.Holding(heap);
        this.mostBytes = heap.bytes() / HEAP_DIVISOR;
    }

    /** With no precondition, only reading them again can tell. */
    void add(List<Timeout> timeouts, Optional<Precondition> stayWhile) {
        if (!timeouts.isEmpty() && count < MOST) {
            var whole = new Group(timeouts, stayWhile);
            var group = bytes + whole.bytes() <= mostBytes ? whole : new Group(timeouts, Optional.empty());
            groups.add(group);
            count += timeouts.size();
            bytes += group.bytes();
            memory.resize(bytes);
        }
    }

    /** Gives its memory back. What is added later is not kept. */
    void close() {
        groups.clear();
        count = MOST;
        memory.resize(0);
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
            makeDue(first);
            while (nextFitsBeside(due.size())) {
                makeDue(groups.remove());
            }
        }
        return due;
    }

    private void makeDue(Group group) {
        due.addAll(group.timeouts);
        count -= group.timeouts.size();
        bytes -= group.bytes();
        memory.resize(bytes);
    }

    private boolean nextFitsBeside(int timeouts) {
        return !groups.isEmpty() && timeouts + groups.element().timeouts.size() <= batch;
    }
}
