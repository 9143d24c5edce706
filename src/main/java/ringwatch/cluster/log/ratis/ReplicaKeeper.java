package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Invariant;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * Keeps a {@link Replica} running while this node has a seat, guards it and trims it. Until then it answers the members' guards
 * itself. One thread takes the steps, which
 * may wait for a disk or the network. Any thread may call the rest.
 */
final class ReplicaKeeper {
    private static final Duration PAUSE = Duration.ofMillis(50);

    /**
     * Ratis deletes segments on the thread that writes entries, and all members trim at once. A step ends with the segment that
     * reaches this, which is the second, and holds commits up for about 4 ms.
     */
    private static final long TRIM_STEP_BYTES = 12 << 20;

    private final Context context;
    private final Gate gate;
    private final MemberLinks peers;
    private final Guard guard;
    private final TermStarts terms;
    private final LogRepair repair;
    private final AtomicLong trimAsked = new AtomicLong(RaftLog.INVALID_LOG_INDEX);
    private volatile @Nullable Replica replica;
    private volatile @Nullable Port asSpare;
    private volatile boolean isMending;
    private boolean founded;
    private boolean isWhole;

    ReplicaKeeper(Context context, Gate gate, MemberLinks peers, Guard guard) throws IOException {
        this.context = context;
        this.gate = gate;
        this.peers = peers;
        this.guard = guard;
        terms = new TermStarts(context.folder().termStarts());
        repair = new LogRepair(context, peers, guard, terms);
    }

    @Nullable
    Replica replica() {
        return replica;
    }

    void trim(long throughIndex) {
        trimAsked.accumulateAndGet(throughIndex, Math::max);
    }

    void step(List<Seat> named) throws IOException, InterruptedException {
        context.witness().store();
        var running = replica;
        if (running == null) {
            startIfNeeded(named);
        } else if (running.info().getLifeCycleState() == LifeCycle.State.CLOSED) {
            // Ratis also closes a leader that has moved its own seat away.
            Invariant.check(
                    !Seat.among(running.seating().current(), context.node()),
                    "Ratis runs until it is closed; its own log lines say why it stopped");
            replica = null;
            running.close();
        } else {
            tend(running, named);
        }
        Thread.sleep(PAUSE);
    }

    private void tend(Replica running, List<Seat> named) throws IOException, InterruptedException {
        try {
            running.beat();
            running.noteTermsIn(terms);
            guard.step(running, named);
            endFounding(running);
            dropDamagedLogs(running);
            running.dropOldIndexes();
            trimOneStep(running);
            running.scrub();
        } catch (IllegalStateException | RaftException e) {
            // A server that is closing refuses these, and is dealt with once it has closed.
            if (running.info().isAlive()) {
                throw e;
            }
        }
    }

    /** A former member gets no more entries, so it would never reach the point. It keeps its last, and the seats. */
    private void trimOneStep(Replica running) throws IOException {
        long applied = running.info().getLastAppliedIndex();
        long through = Math.min(trimAsked.get(), guard.foundUnseated() ? applied - 1 : Long.MAX_VALUE);
        long trimmed = running.log().getSnapshotIndex();
        if (through > trimmed && through <= applied) {
            long stepEnd = Segment.endAfter(context.folder(), trimmed, TRIM_STEP_BYTES);
            running.rpc().inbox().trim(Math.min(through, stepEnd));
        }
    }

    private void startIfNeeded(List<Seat> named) throws IOException, InterruptedException {
        var expected = context.folder().holdsLog()
                ? context.config().members()
                : context.config().firstSeats();
        var self = Seat.find(named, context.node()).or(() -> Seat.find(Seat.of(expected), context.node()));
        if (self.isEmpty()) {
            listenAsSpare();
            self = guard.findOwnSeat();
        }
        if (self.isEmpty()) {
            return;
        }
        isMending = !repair.step();
        if (isMending) {
            listenAsSpare();
        } else {
            endListeningAsSpare();
            guard.onStart();
            replica = Replica.start(context, self.get(), gate, peers);
        }
    }

    private void listenAsSpare() throws IOException {
        if (asSpare == null) {
            var port = new Port(context, this::answerAsSpare, peers::onGreeted);
            asSpare = port;
            port.open(Port.addressOf(
                    Seat.find(context.knownNodes(), context.node()).orElseThrow(), context));
        }
    }

    /**
     * Members that start together may each have what another has lost. One that is mending cannot yet say where its log ends.
     * If nobody in reach can help it, it answers as an empty disk, so that the others need not wait with it.
     */
    private CompletableFuture<Message> answerAsSpare(int from, Frame frame) throws IOException {
        if (context.hazards().hears(from)) {
            if (isMending && frame.message() instanceof Message.Fetch wanted) {
                return new SoundEntries(context.folder()).answer(wanted);
            } else if ((!isMending || repair.isStuck()) && frame.message() instanceof Message.Ask ask) {
                context.onAsked(from, ask);
                return CompletableFuture.completedFuture(new Message.Reported(GuardReport.ofSpare(context)));
            }
        }
        throw new RaftException("This node has no seat");
    }

    private void endListeningAsSpare() {
        var port = asSpare;
        if (port != null) {
            port.close();
            asSpare = null;
        }
    }

    /** Once the steps have ended. */
    void close() throws IOException {
        endListeningAsSpare();
        var running = replica;
        if (running != null) {
            running.close();
        }
    }

    /** Once the steps have ended and nothing more is proposed. Closes too, and returns whether the disk says how it was left. */
    boolean leave() throws IOException, InterruptedException {
        var running = replica;
        boolean counted = gate.counts();
        gate.shut();
        // What the loop had let in by now is then in the log.
        var end = CompletableFuture.supplyAsync(
                        () -> Optional.ofNullable(running).flatMap(Replica::lastIfOpen), context.loop())
                .join();
        if (running == null || !counted || end.isEmpty()) {
            close();
            return false;
        }
        var last = end.get();
        for (var waiting = new Stopwatch();
                running.log().getFlushIndex() < last.index() && !waiting.passed(Settings.CALL_TIMEOUT); ) {
            Thread.sleep(LogLoop.TICK);
        }
        close();
        if (running.log().getFlushIndex() > last.index()) {
            return false;
        }
        context.incarnations().leave(running.info().getCurrentTerm(), last);
        return true;
    }

    private void dropDamagedLogs(Replica running) throws IOException {
        if (!isWhole && gate.isReachedBy(running.log().getLastCommittedIndex())) {
            context.folder().damaged().dropAllButTheLast();
            isWhole = true;
        }
        if (gate.isOpen() && running.leader() != ReplicatedLog.NOBODY) {
            for (var folder : context.folder().damaged().dropIfNearlyFull()) {
                context.logger().warn("Deleted {}, since its volume is nearly full and the log has a leader", folder);
            }
        }
    }

    private void endFounding(Replica running) throws IOException {
        if (!founded && running.log().getLastCommittedIndex() >= 0) {
            context.founding().end();
            founded = true;
        }
    }
}
