package ringwatch.serve.query;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Cutoff;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Reads;
import ringwatch.cluster.reads.Router;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.serve.query.Results.Page;

/**
 * Runs queries so that none can give a stale answer: each first waits for a barrier through the log. Their number,
 * their time and their memory are bounded. Any thread may call.
 */
public final class Inquiries {
    public static final String FAILED = "The read met a fault, which is in this node's log";

    static final String NO_ROOM =
            "This node has no memory for so large a read now. Ask again, with a lower limit if the call has one";

    private static final int MAX_OPEN = 4096;
    private static final long BARRIER_PATIENCE_NANOS = Nanos.millis(1500);
    private static final long PATIENCE_NANOS = Nanos.seconds(8);

    /** Leaves time for a step that is under way, however many queries take turns with it. */
    private static final long GATHERING_NANOS = PATIENCE_NANOS / 4;

    /** How far the ledger had come at a query's barrier. */
    public record Moment(
            long lastPosition, long announcedThrough, long rows, boolean rowsAwaitNotice, long alerts, Cutoff cutoff) {}

    /** A query that reads the shards. It runs on the query loop. */
    public interface OfShards<T> {
        void run(Moment moment, Reads reads, Consumer<Read<T>> done);
    }

    /** A query's steps on the front loop. */
    interface Steps<T> {
        void run(Job job, Consumer<Read<T>> done);
    }

    private final Loop front;
    private final Ledger ledger;
    private final Outbox outbox;
    private final Router router;
    private final HeapAccount heap;
    private final AtomicInteger open = new AtomicInteger();
    private final AtomicLong heldBytes = new AtomicLong();

    /** The router is the query loop's. */
    public Inquiries(Loop front, Ledger ledger, Outbox outbox, Router router, HeapAccount heap) {
        this.heap = heap;
        this.front = front;
        this.ledger = ledger;
        this.outbox = outbox;
        this.router = router;
    }

    public <T> CompletableFuture<Read<T>> ofLedger(Function<Ledger, T> query) {
        return start((_, done) -> afterBarrier(done, () -> done.accept(new Read.Found<>(query.apply(ledger)))));
    }

    public <T> CompletableFuture<Read<T>> ofShards(OfShards<T> query) {
        return ofShards(Ledger::index, _ -> query);
    }

    /** With something more that the ledger has at that moment. */
    public <L, T> CompletableFuture<Read<T>> ofShards(Function<Ledger, L> look, Function<L, OfShards<T>> queryOf) {
        return start((job, done) -> afterBarrier(done, () -> run(job, queryOf.apply(look.apply(ledger)), done)));
    }

    /** The same with no barrier, so it may be stale. It is for what is saved under a precondition, and shown to nobody. */
    public <L, T> CompletableFuture<Read<T>> asFarAsFollowed(
            Function<Ledger, L> look, Function<L, OfShards<T>> queryOf) {
        return start((job, done) -> run(job, queryOf.apply(look.apply(ledger)), done));
    }

    /** {@link #unlessOvertaken}, for a feed whose cursors are the numbers of alerts. */
    public <T> CompletableFuture<Read<Page<T>>> unlessAlertsAreForgotten(
            long after, CompletableFuture<Read<Page<T>>> read) {
        long from = Math.max(0, after);
        return unlessOvertaken(after, read, Cutoff::alerts, page -> page.next() > from ? from + 1 : Long.MAX_VALUE);
    }

    /**
     * For a feed in which no gap shows that a copy has forgotten an item since the query's moment. The ledger is asked again, behind a
     * barrier that covers every cutoff which a copy can have seen.
     *
     * @param firstNeeded the lowest place that must still be kept if the page is to be whole, or the highest long
     */
    public <T> CompletableFuture<Read<Page<T>>> unlessOvertaken(
            long after,
            CompletableFuture<Read<Page<T>>> read,
            ToLongFunction<Cutoff> forgottenBy,
            ToLongFunction<Page<T>> firstNeeded) {
        return Read.after(read, page -> {
            long needed = firstNeeded.applyAsLong(page);
            if (after == 0 || page.missed() || needed == Long.MAX_VALUE) {
                return read;
            }
            return ofLedger(ledger -> {
                long forgotten = forgottenBy.applyAsLong(ledger.policy().cutoff());
                return needed <= forgotten ? new Page<>(List.of(), forgotten, true) : page;
            });
        });
    }

    private <T> void run(Job job, OfShards<T> query, Consumer<Read<T>> done) {
        var moment = new Moment(
                ledger.lastPosition(),
                ledger.announcedThrough(),
                ledger.owed().rows(),
                ledger.owed().hasTimeoutAbove(ledger.announcedThrough()),
                ledger.owed().alerts(),
                ledger.policy().cutoff());
        router.run(job.asOf(ledger.index()), reads -> query.run(moment, reads, done));
    }

    /** For a query that starts now and may answer in part: whether it should answer with what it has, lest it be given up. */
    public BooleanSupplier timeToWrapUp() {
        long startNanos = front.nowNanos();
        return () -> front.nowNanos() - startNanos > outbox.deadline().stretch(GATHERING_NANOS);
    }

    <T> CompletableFuture<Read<T>> start(Steps<T> steps) {
        if (open.get() >= MAX_OPEN) {
            return CompletableFuture.completedFuture(
                    new Read.Unavailable<>("This node has too many queries under way"));
        }
        open.incrementAndGet();
        var result = new CompletableFuture<Read<T>>();
        // The timer must not keep a large answer alive once it has been given.
        var waiting = new AtomicReference<@Nullable CompletableFuture<Read<T>>>(result);
        var memory = new QueryMemory(heap, heldBytes);
        Consumer<Read<T>> answer = read -> {
            var first = waiting.getAndSet(null);
            if (first != null) {
                open.decrementAndGet();
                memory.release();
                first.complete(read);
            }
        };
        var job = Job.expendable(0, FailureLog.Work.READ, () -> answer.accept(new Read.Unavailable<>(FAILED)));
        Consumer<Read<T>> done = read -> {
            job.callOff();
            answer.accept(read);
        };
        var room =
                new Job.Room(memory::tryHold, memory::onQuestion, () -> done.accept(new Read.Unavailable<>(NO_ROOM)));
        front.execute(() -> steps.run(job.within(room), done));
        front.after(
                outbox.deadline().stretch(PATIENCE_NANOS),
                () -> done.accept(new Read.Unavailable<>("No copy of a shard answered in time")));
        return result;
    }

    <T> void afterBarrier(Consumer<Read<T>> done, Runnable then) {
        Runnable cutOff = () -> done.accept(new Read.Unavailable<>("This node is behind, or cannot reach the log"));
        if (!outbox.isInTouch()) {
            cutOff.run();
            return;
        }
        var passed = new AtomicBoolean();
        outbox.barrier(() -> {
            if (!passed.getAndSet(true)) {
                then.run();
            }
        });
        front.after(outbox.deadline().stretch(BARRIER_PATIENCE_NANOS), () -> {
            if (!passed.getAndSet(true)) {
                cutOff.run();
            }
        });
    }
}
