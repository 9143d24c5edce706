package ringwatch.pipeline.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Verdict;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Transport;
import ringwatch.cluster.reads.Router;
import ringwatch.cluster.reads.Shards;
import ringwatch.cluster.uplink.Uplink;

/**
 * Runs the checks that any node assigns to this one, and returns each verdict to the node that asked. A check that is asked
 * for again does not run twice. Owned by the front loop.
 */
public final class Worker {
    /** Checks whose deadline has passed have this much time left, or less. */
    static final long LATE = 0;

    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final long RETRY_NANOS = Nanos.seconds(10);

    /** The queue delay of a node that cannot check. */
    private static final long UNABLE_NANOS = Nanos.seconds(3600);

    /** Questions to this node's own copies wait for its writer, which on any node is this far behind now and then. */
    private static final long USUAL_WRITER_LAG_NANOS = Nanos.millis(25);

    /** A check waits for its node's threads more than once, so strain counts this many times beside a queue. */
    private static final int STRAIN_WEIGHT = 2;

    private static final int LOT_OF_UNKNOWN_CHECKS = 8;

    /** Past this the oldest is dropped. Its owner has long since turned to another node. */
    private static final int MAX_EARLY = 1024;

    /** The alerts of a check that has run this long are due, even if it has no deadline, as after a restore. */
    private static final long OVERDUE_NANOS = Nanos.seconds(1);

    /** A verdict with less time left could miss its deadline while it waits for the next message to the leader. */
    private static final long HASTE_NANOS = Nanos.millis(15);

    /** Gets the verdicts of the checks that this node asked for, wherever they ran. */
    public interface Listener {
        /** The check had run for so long. */
        void onVerdict(Verdict verdict, long workedNanos);

        /** All its searches have ended with these weak findings and no other. The verdict follows. */
        void onOnlyWeak(long position, List<Reason> reasons, long workedNanos);

        /** Of a late check that runs on this node, whoever asked for it. */
        void onPartialVerdict(Verdict verdict);

        void onHelperHeard(int node, Helpers.Load load);
    }

    /** Announced positions, rising. The last of their deadlines is so far off, or if they are {@link #LATE}, the first. */
    @WireId(220)
    record Assigned(long[] positions, long leftNanos) {}

    record Result(Verdict verdict, long workedNanos) {}

    @WireId(221)
    record Returned(List<Result> results, Helpers.Load load) {}

    @WireId(222)
    record OnlyWeak(long position, List<Reason> reasons, long workedNanos) {}

    private record Early(int asker, Assigned assigned) {}

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final Uplink uplink;
    private final List<CheckLoop> loops;
    private final Presence presence;
    private final LongSupplier writerLagNanos;
    private final IntToLongFunction distanceNanos;
    private final Deadline deadline;

    /** Until the ledger no longer owes them. */
    private final Long2ObjectOpenHashMap<CheckRun> runs = new Long2ObjectOpenHashMap<>();

    private final Queue<CheckRun> ended = new ConcurrentLinkedQueue<>();

    /** Assignments that came before their notice did. */
    private final ArrayDeque<Early> early = new ArrayDeque<>();

    private @Nullable Listener listener;
    private int turn;

    /** The checks come in the order of their reasons. A node that only keeps the log has none. */
    public Worker(
            Loop loop,
            Mesh mesh,
            Ledger ledger,
            Uplink uplink,
            Presence presence,
            List<Router> routers,
            List<Check> checks,
            LongSupplier writerLagNanos,
            Deadline deadline) {
        this.deadline = deadline;
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.uplink = uplink;
        this.presence = presence;
        this.writerLagNanos = writerLagNanos;
        this.distanceNanos = routers.getFirst()::distanceNanos;
        this.loops = checks.isEmpty()
                ? List.of()
                : routers.stream()
                        .map(router -> new CheckLoop(router, checks, this::onOnlyWeak, this::onEnded))
                        .toList();
        mesh.listen(Assigned.class, loop, this::onAssigned);
        mesh.listen(Returned.class, loop, this::onReturned);
        mesh.listen(OnlyWeak.class, loop, (_, weak) -> tell(weak));
        uplink.addSource(this::returnVerdicts);
    }

    public void setListener(Listener newListener) {
        listener = newListener;
    }

    public void onAnnounced() {
        for (int left = early.size(); left > 0; left--) {
            var next = early.remove();
            onAssigned(next.asker, next.assigned);
        }
    }

    /** Has a node, which may be this one, check these positions for this one. */
    void assign(int node, long[] positions, long leftNanos) {
        if (node == mesh.self()) {
            onAssigned(node, new Assigned(positions, leftNanos));
        } else {
            mesh.send(node, new Assigned(positions, leftNanos));
        }
    }

    boolean hasLoops() {
        return !loops.isEmpty();
    }

    /** Gives head starts, all on one loop, that read as of the log's entry at this index. */
    List<EarlyRun> beginEarly(List<Subject> atBase, long index, long deadlineNanos) {
        var checkLoop = firstFreeLoop();
        var lot = new ArrayList<EarlyRun>(atBase.size());
        for (var subject : atBase) {
            var run = new EarlyRun(subject, checkLoop, index, loop);
            run.unsavedJob.dueBy(deadlineNanos);
            run.job.dueBy(deadlineNanos);
            lot.add(run);
        }
        checkLoop.addEarly(lot);
        return lot;
    }

    /** Goes on with this node's own checks from their head starts, by their positions, which are now announced. */
    void resume(Long2ObjectMap<EarlyRun> announced, LongUnaryOperator deadlineNanos) {
        var byLoop = new LinkedHashMap<CheckLoop, List<CheckRun>>();
        for (var entry : announced.long2ObjectEntrySet()) {
            long position = entry.getLongKey();
            var early = entry.getValue();
            if (runs.containsKey(position) || !ledger.owed().contains(position)) {
                early.job.callOff();
                assign(mesh.self(), new long[] {position}, deadline.stretch(Timeline.BUDGET_NANOS));
            } else {
                var run = new CheckRun(ledger.owed().subject(position), ledger.index(), mesh.self(), early);
                runs.put(position, run);
                run.dueBy(deadlineNanos.applyAsLong(position));
                early.onFailure = () -> onFailed(run);
                byLoop.computeIfAbsent(early.loop, _ -> new ArrayList<>()).add(run);
            }
        }
        byLoop.forEach(CheckLoop::resume);
    }

    /** How long a check would wait here. */
    long queueNanos() {
        if (loops.isEmpty() || !presence.canCheck(mesh.self())) {
            return UNABLE_NANOS;
        }
        long least = Long.MAX_VALUE;
        for (int i = 0; i < loops.size() && least > 0; i++) {
            least = Math.min(least, loops.get(i).queueNanos());
        }
        // However far behind the writer is, a question soon goes to another copy.
        long writerNanos = Math.clamp(writerLagNanos.getAsLong() - USUAL_WRITER_LAG_NANOS, 0, Dispatcher.HEDGE_NANOS);
        return least + writerNanos + STRAIN_WEIGHT * presence.strains().starvedNanos();
    }

    /** What a check would lose by going to a node in another site. A helper's strain is part of the queue that it tells. */
    long handicapNanos(int node) {
        return Objects.equals(siteOf(node), siteOf(mesh.self())) ? 0 : distanceNanos.applyAsLong(node);
    }

    private @Nullable String siteOf(int node) {
        for (var member : ledger.placement().members()) {
            if (member.id() == node) {
                return member.site();
            }
        }
        return null;
    }

    /** So many checks are a turn's work for a loop. */
    int lotSize() {
        return loops.isEmpty() ? LOT_OF_UNKNOWN_CHECKS : loops.get(turn).checksPerTurn();
    }

    OptionalLong begunNanos(long position) {
        var run = runs.get(position);
        return run != null && run.hasBegun ? OptionalLong.of(run.begunNanos) : OptionalLong.empty();
    }

    boolean hasLateChecksWaiting() {
        return loops.stream().anyMatch(CheckLoop::hasLate);
    }

    /** What delays a check that is not through yet. */
    Timeline.Cause delayOf(long position, long nowNanos) {
        var run = runs.get(position);
        if (run == null || !run.hasBegun) {
            return Timeline.Cause.QUEUE;
        }
        return switch (run.mainDelay(nowNanos)) {
            case OWN_WORK -> Timeline.Cause.WORK;
            case MANY_ROUNDS -> Timeline.Cause.ROUNDS;
            case ONE_WAIT -> Timeline.Cause.PEER;
        };
    }

    boolean isRunningForItself(long position) {
        var run = runs.get(position);
        return run != null && run.asker == mesh.self();
    }

    /**
     * Forgets the checks whose verdict is in the log, and stops those that another node has finished first. Those that are late
     * give what they have found so far, so that no alert waits for its transfer's slowest check.
     */
    void review(long nowNanos) {
        runs.values().removeIf(run -> {
            boolean isSettled = !ledger.owed().contains(run.subject.position());
            if (isSettled) {
                run.job.callOff();
            } else if (run.hasBegun && isLate(run, nowNanos)) {
                var partial = Objects.requireNonNull(run.judgement).takePartial();
                partial.ifPresent(Objects.requireNonNull(listener)::onPartialVerdict);
            }
            return isSettled;
        });
    }

    private boolean isLate(CheckRun run, long nowNanos) {
        return !ledger.owed().isUndecided(run.subject.position())
                || nowNanos - run.begunNanos >= deadline.stretch(OVERDUE_NANOS);
    }

    private void onAssigned(int asker, Assigned assigned) {
        long[] positions = assigned.positions;
        if (loops.isEmpty() || (asker != mesh.self() && !presence.isUp(mesh.self()))) {
            return;
        } else if (positions[positions.length - 1] > ledger.announcedThrough()) {
            if (early.size() == MAX_EARLY) {
                early.remove();
            }
            early.add(new Early(asker, assigned));
            return;
        }
        var fresh = new ArrayList<CheckRun>(positions.length);
        for (long position : positions) {
            var run = runs.get(position);
            if (run == null && ledger.owed().contains(position)) {
                run = new CheckRun(ledger.owed().subject(position), ledger.index(), asker, this::onFailed);
                runs.put(position, run);
                run.dueBy(loop.nowNanos() + assigned.leftNanos);
                fresh.add(run);
            } else if (run != null && asker == mesh.self() && run.asker != asker) {
                run.asker = asker; // Its owner did not get the verdict recorded, so this node will.
                if (run.verdict != null) {
                    onEnded(run);
                }
            }
        }
        for (int from = 0, size = lotSize(); from < fresh.size(); from += size) {
            var lot = fresh.subList(from, Math.min(fresh.size(), from + size));
            if (assigned.leftNanos <= LATE) {
                nextLoop().addLate(lot);
            } else {
                firstFreeLoop().addInTime(lot);
            }
        }
    }

    /** A light load stays on the loop that also answers questions, which then wakes once for both and finds its caches warm. */
    private CheckLoop firstFreeLoop() {
        for (int i = 0; i < loops.size(); i++) {
            if (loops.get(i).queueNanos() < Shards.FREE_NANOS) {
                turn = i;
                return loops.get(i);
            }
        }
        return nextLoop();
    }

    /** The one with the shortest queue, and of several such the next in turn. */
    private CheckLoop nextLoop() {
        int best = turn;
        long least = Long.MAX_VALUE;
        for (int i = 1; i <= loops.size() && least > 0; i++) {
            int at = (turn + i) % loops.size();
            long queueNanos = loops.get(at).queueNanos();
            best = queueNanos < least ? at : best;
            least = Math.min(least, queueNanos);
        }
        turn = best;
        return loops.get(best);
    }

    /** From any thread. The check stays owed, so other nodes take it over, and later this one again. */
    private void onFailed(CheckRun run) {
        long position = run.subject.position();
        LOG.warn("The check of the transfer at position {} failed, and is still owed", position);
        loop.after(RETRY_NANOS, () -> runs.remove(position));
    }

    /** From any thread. */
    private void onEnded(CheckRun run) {
        ended.add(run);
        long leftNanos = run.deadlineNanos - loop.nowNanos();
        if (leftNanos > 0 && leftNanos < HASTE_NANOS) {
            uplink.wakeInHaste();
        } else {
            uplink.wake();
        }
    }

    /** From any thread. */
    private void onOnlyWeak(CheckRun run, List<Reason> reasons) {
        loop.execute(() -> {
            var weak = new OnlyWeak(run.subject.position(), reasons, loop.nowNanos() - run.begunNanos);
            if (run.asker == mesh.self()) {
                tell(weak);
            } else {
                mesh.send(run.asker, weak, Transport.Way.AT_ONCE);
            }
        });
    }

    private void tell(OnlyWeak weak) {
        Objects.requireNonNull(listener).onOnlyWeak(weak.position, weak.reasons, weak.workedNanos);
    }

    private void returnVerdicts() {
        if (ended.isEmpty()) {
            return;
        }
        long now = loop.nowNanos();
        var forOthers = new Int2ObjectArrayMap<List<Result>>();
        for (var run = ended.poll(); run != null; run = ended.poll()) {
            var verdict = Objects.requireNonNull(run.verdict);
            if (run.asker == mesh.self()) {
                Objects.requireNonNull(listener).onVerdict(verdict, now - run.begunNanos);
            } else {
                forOthers
                        .computeIfAbsent(run.asker, _ -> new ArrayList<>())
                        .add(new Result(verdict, now - run.begunNanos));
            }
        }
        forOthers.forEach((asker, results) -> mesh.send(asker, new Returned(results, load()), Transport.Way.AT_ONCE));
    }

    private Helpers.Load load() {
        return new Helpers.Load(queueNanos(), loops.get(turn).checkNanos() / loops.size());
    }

    private void onReturned(int helper, Returned returned) {
        var asker = Objects.requireNonNull(listener);
        asker.onHelperHeard(helper, returned.load);
        returned.results.forEach(result -> asker.onVerdict(result.verdict, result.workedNanos));
    }
}
