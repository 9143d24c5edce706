package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Credentials;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Member;
import ringwatch.base.tls.MutualTls;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * The log of a real node. Beside Ratis's threads it runs two: the {@link ReplicaKeeper} does what may wait for a disk or the
 * network (starting, the guard, trimming), and the {@link LogLoop} all else.
 */
public final class RatisLog implements ReplicatedLog, AutoCloseable {
    /** A node without a seat has little to look at. */
    private static final Duration IDLE_TICK = Duration.ofMillis(100);

    private static final Duration KEEPER_PATIENCE = Settings.CALL_TIMEOUT.multipliedBy(5);

    private final Context context;
    private final Consumer<Throwable> fatal;
    private final Gate gate = new Gate();
    private final MemberLinks peers;
    private final Guard guard;
    private final ReplicaKeeper keeper;
    private final LeaderDuties leadership;
    private final Succession succession;
    private final Proposals proposals;
    private final DiskLag diskLag = new DiskLag();
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final AtomicReference<@Nullable Shown> shown = new AtomicReference<>();
    private final Thread keeping;
    private final boolean hadFirstSeat;

    private volatile Runnable listener = () -> {};
    private volatile Runnable pendingListener = () -> {};
    private volatile LeaderDuties.Named named = new LeaderDuties.Named(0, List.of(), new Sites(List.of()));

    /** What the listener was last told of. */
    private record Shown(long commit, State state) {}

    private RatisLog(
            ClusterConfig config,
            int node,
            LogFolder folder,
            Optional<Credentials> tls,
            Founding founding,
            Consumer<Throwable> fatal,
            Hazards hazards,
            Logger logger)
            throws IOException {
        this.fatal = fatal;
        var witness = new Witness(folder.landmark());
        var timers = new Timers();
        context = new Context(
                config,
                node,
                folder,
                tls.map(MutualTls::of),
                new LogLoop(this::fail),
                founding,
                witness,
                new Incarnations(folder.farewell()),
                new EntryReader(),
                ConcurrentHashMap.newKeySet(),
                hazards,
                timers,
                new FailureDetector(timers, System.nanoTime()),
                logger,
                this::show,
                () -> pendingListener.run(),
                this::passTheLead,
                this::fail);
        hadFirstSeat = Seat.among(Seating.first(config).current(), node);
        peers = new MemberLinks(context);
        guard = new Guard(context, gate, peers);
        keeper = new ReplicaKeeper(context, gate, peers, guard);
        succession = new Succession(context, gate, peers);
        proposals = new Proposals(context);
        leadership = new LeaderDuties(node, logger, proposals);
        keeping = Thread.ofPlatform()
                .name("log-keeper")
                .daemon()
                .uncaughtExceptionHandler((_, e) -> fail(e))
                .unstarted(this::keep);
    }

    /**
     * Returns at once, and joins the other members in the background.
     *
     * @param fatal is told, once and on any thread, of a failed write or another fault that the node must stop for
     * @throws UncheckedIOException if the folder cannot be made, or another process is using it
     */
    public static RatisLog open(
            ClusterConfig config,
            int node,
            Path folder,
            Optional<Credentials> tls,
            Founding founding,
            Consumer<Throwable> fatal) {
        return open(config, node, folder, tls, founding, fatal, Hazards.NONE, LoggerFactory.getLogger(RatisLog.class));
    }

    static RatisLog open(
            ClusterConfig config,
            int node,
            Path folder,
            Optional<Credentials> tls,
            Founding founding,
            Consumer<Throwable> fatal,
            Hazards hazards,
            Logger logger) {
        try {
            var log = new RatisLog(
                    config, node, new LogFolder(folder, config.id()), tls, founding, fatal, hazards, logger);
            log.start();
            return log;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void start() {
        keeping.start();
        context.loop().execute(this::tick);
    }

    @Override
    public void onChange(Runnable listener) {
        this.listener = listener;
    }

    @Override
    public State state() {
        var running = keeper.replica();
        if (running == null) {
            return new State(0, NOBODY, hadFirstSeat && !guard.foundUnseated(), false, guard.waitingFor());
        }
        boolean seated = running.isSeated() && !guard.foundUnseated();
        long term = running.info().getCurrentTerm();
        int leader = running.leader();
        boolean sameTerm = running.info().getCurrentTerm() == term;
        return new State(term, sameTerm ? leader : NOBODY, seated, seated && gate.counts(), guard.waitingFor());
    }

    @Override
    public List<Integer> seats() {
        var running = keeper.replica();
        return running == null ? List.of() : running.committedSeats();
    }

    /** The caller gives up the array. */
    @Override
    public void append(byte[] entry) {
        Invariant.check(entry.length <= MAX_ENTRY_BYTES, "an entry is at most 4 MiB", entry.length);
        var running = keeper.replica();
        if (running != null && !stopped.get()) {
            proposals.add(running, entry);
        }
    }

    @Override
    public Span read(long afterIndex, int maxBytes) {
        return read(afterIndex, committed(), maxBytes);
    }

    @Override
    public void onPending(Runnable listener) {
        pendingListener = listener;
    }

    @Override
    public Optional<Entries> pending() {
        long committed = committed();
        return read(committed, committed + 1, 0) instanceof Entries span
                        && !span.entries().isEmpty()
                ? Optional.of(span)
                : Optional.empty();
    }

    private Span read(long afterIndex, long lastIndex, int maxBytes) {
        var running = keeper.replica();
        try {
            if (running != null) {
                return running.read(afterIndex, lastIndex, maxBytes);
            }
        } catch (IllegalStateException e) {
            if (running != null && running.info().isAlive()) {
                fail(e);
            }
        }
        return new Entries(List.of(), afterIndex);
    }

    @Override
    public long committed() {
        var running = keeper.replica();
        return running == null ? 0 : running.log().getLastCommittedIndex();
    }

    @Override
    public void trim(long throughIndex) {
        keeper.trim(throughIndex);
    }

    @Override
    public void seat(long term, List<Member> seats, Sites sites) {
        Invariant.check(seats.size() <= ClusterConfig.MOST_SEATS, "the log has at most six seats", seats.size());
        named = new LeaderDuties.Named(term, Seat.of(seats), sites);
        var logOnly = seats.stream().filter(member -> !member.holdsGraph()).toList();
        context.detector()
                .setRunsChecks(
                        !logOnly.isEmpty() && logOnly.stream().noneMatch(member -> member.id() == context.node()));
    }

    @Override
    public void remember(long term, long index, List<Member> nodes) {
        context.witness().see(new Landmark(term > 0 ? new Place(term, index) : Place.NOWHERE, Seat.of(nodes)));
    }

    @Override
    public boolean hasRemembered() {
        return context.witness().isStored();
    }

    @Override
    public OptionalLong progress() {
        var running = keeper.replica();
        return running == null
                ? OptionalLong.empty()
                : OptionalLong.of(running.log().getFlushIndex());
    }

    @Override
    public long storedBytes() {
        return context.folder().segmentBytes();
    }

    @Override
    public void shutOut(List<Integer> left) {
        context.tls().ifPresent(tls -> tls.shutOut(left));
    }

    @Override
    public void handOver(int successor) {
        context.loop()
                .execute(() -> onReplica(running -> {
                    var request = new Message.HandOver(running.info().getCurrentTerm(), successor);
                    int leader = running.leader();
                    if (leader == context.node()) {
                        passTheLead(successor);
                    } else if (successor != NOBODY) {
                        Seat.find(running.seating().everyone(), leader).ifPresent(seat -> {
                            var _ = peers.link(seat).call(request);
                        });
                    }
                }));
    }

    private void passTheLead(int successor) {
        onReplica(running -> leadership.handOver(running, named.seats(), successor));
    }

    @Override
    public boolean sharesScarceCores() {
        return Settings.NODES_PER_CORE > 1;
    }

    @Override
    public long diskLagNanos() {
        return diskLag.latelyNanos();
    }

    @Override
    public void declareLost(int node) {
        guard.declareLost(node);
    }

    @Override
    public boolean mayWaitFor(int node) {
        var state = state();
        // The guard names nobody before its first round, and the spares only after the members.
        boolean isHeldBack =
                (state.seated() && !gate.isOpen()) || !state.waitingFor().isEmpty();
        return isHeldBack && !state.counts() && !guard.holdsForLost(node);
    }

    /** Whether this member would confirm a planned stop of the other. */
    boolean knows(RatisLog other) {
        var claim = new Acquaintance(
                Acquaintance.NOBODY, other.context.incarnations().present(), List.of());
        return context.incarnations().acquaintance(0, Place.NOWHERE).confirms(other.context.node(), claim);
    }

    private void keep() {
        try {
            while (!stopped.get()) {
                keeper.step(named.seats());
            }
        } catch (IOException | InterruptedException e) {
            fail(e);
        }
    }

    private void tick() {
        peers.tick();
        onReplica(running -> {
            var log = running.log();
            running.lastIfOpen().ifPresent(gate::onLogEndsAt);
            running.rpc().appenders().tick();
            leadership.tick(running, named);
            succession.tick(running, diskLag.tick(log.getFlushIndex(), log.getNextIndex() - 1, System.nanoTime()));
        });
        show();
        context.loop().after(keeper.replica() == null ? IDLE_TICK : LogLoop.TICK, this::tick);
    }

    /** Ratis may close the log at any moment. */
    private void onReplica(Consumer<Replica> step) {
        var running = keeper.replica();
        try {
            if (running != null && !stopped.get() && running.log().isOpened()) {
                step.accept(running);
            }
        } catch (RuntimeException e) {
            if (running == null || running.info().isAlive()) {
                throw e;
            }
        }
    }

    private void show() {
        var now = new Shown(committed(), state());
        if (!now.equals(shown.getAndSet(now))) {
            listener.run();
        }
    }

    private void fail(Throwable cause) {
        gate.shut();
        if (stopped.compareAndSet(false, true)) {
            fatal.accept(cause);
        }
    }

    /**
     * Leaves the log at a planned stop, and notes that on disk, so that the next start needs only three of the other members.
     * Without the note, as after {@link #close}, nothing is lost.
     */
    public void leave() {
        try {
            if (stopped.compareAndSet(false, true) && keeping.join(KEEPER_PATIENCE) && keeper.leave()) {
                context.logger().info("Node {} has left the log in order", context.node());
            }
        } catch (IOException e) {
            context.logger().warn("Cannot note that this member has stopped in order: {}", e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        stopped.set(true);
        try (var _ = context.folder();
                var _ = context.loop()) {
            if (!keeping.equals(Thread.currentThread())) {
                keeping.join(KEEPER_PATIENCE);
            }
            gate.shut();
            keeper.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
