package ringwatch.log.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.config.ClusterConfig;
import ringwatch.config.Credentials;
import ringwatch.graph.reference.Span;
import ringwatch.log.ReplicatedLog;
import ringwatch.model.Invariant;
import ringwatch.model.Member;

/**
 * The log of a real node. Beside Ratis's threads it runs four: the {@link Keeper} does what may wait for a disk or the
 * network (starting, the guard, trimming), the <em>watcher</em> what must not, the <em>vigil</em> minds the leader,
 * and the fourth submits proposals.
 */
public final class RatisLog implements ReplicatedLog, AutoCloseable {
    private final Context context;
    private final Consumer<Throwable> fatal;
    private final Gate gate = new Gate();
    private final Peers peers;
    private final Guard guard;
    private final Keeper keeper;
    private final Leadership leadership;
    private final Succession succession;
    private final Proposals proposals = new Proposals();
    private final Crew crew = new Crew(this::fail);
    private final Semaphore handOverAsked = new Semaphore(0);

    private volatile Runnable listener = () -> {};
    private volatile List<Seat> named = List.of();

    // Owned by the watcher.
    private @Nullable State shownState;
    private long shownCommit;

    private RatisLog(
            ClusterConfig config,
            int node,
            LogFolder folder,
            Optional<Credentials> tls,
            Founding founding,
            Consumer<Throwable> fatal,
            Hazards hazards,
            Logger logger) {
        this.fatal = fatal;
        var mutualTls = tls.map(files -> new GrpcTlsConfig(
                files.key().toFile(),
                files.certificate().toFile(),
                files.authority().toFile(),
                true));
        context = new Context(
                config,
                node,
                folder,
                mutualTls,
                founding,
                hazards,
                new Vigil(System.nanoTime()),
                logger,
                () -> listener.run(),
                this::fail);
        peers = new Peers(context);
        guard = new Guard(context, gate, peers);
        keeper = new Keeper(context, gate, peers, guard);
        leadership = new Leadership(node, logger);
        succession = new Succession(context, gate, peers);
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
        int node = context.node();
        crew.repeat("log-keeper-" + node, () -> keeper.step(named));
        crew.repeat("log-watcher-" + node, this::watch);
        crew.repeat("log-vigil-" + node, this::keepVigil);
        crew.repeat("log-proposer-" + node, () -> proposals.submitNext(Leadership.TICK));
    }

    @Override
    public void onChange(Runnable listener) {
        this.listener = listener;
    }

    @Override
    public State state() {
        var running = keeper.replica();
        if (running == null) {
            return new State(
                    0,
                    NOBODY,
                    Seat.among(Seating.first(context.config()).current(), context.node()) && !guard.foundUnseated(),
                    false,
                    List.of());
        }
        boolean seated = running.isSeated() && !guard.foundUnseated();
        long term = running.info().getCurrentTerm();
        int leader = running.leader();
        boolean sameTerm = running.info().getCurrentTerm() == term;
        return new State(term, sameTerm ? leader : NOBODY, seated, seated && gate.counts(), guard.waitingFor());
    }

    /** The caller gives up the array. */
    @Override
    public void append(byte[] entry) {
        Invariant.check(entry.length <= Settings.MAX_ENTRY_BYTES, "an entry is at most 4 MiB", entry.length);
        var running = keeper.replica();
        if (running != null) {
            proposals.add(running, entry);
        }
    }

    @Override
    public Span read(long afterIndex, int maxBytes) {
        var running = keeper.replica();
        try {
            if (running != null) {
                return running.read(afterIndex, maxBytes);
            }
        } catch (RaftLogIOException | IllegalStateException e) {
            if (running != null && running.info().isAlive()) {
                fail(e);
            }
        }
        return new Entries(List.of(), afterIndex);
    }

    @Override
    public void trim(long throughIndex) {
        keeper.trim(throughIndex);
    }

    @Override
    public void seat(List<Member> seats) {
        Invariant.check(
                seats.stream().map(Member::id).distinct().count() == ClusterConfig.LOG_SEATS, "the log has five seats");
        named = Seat.of(seats);
    }

    @Override
    public void handOver() {
        handOverAsked.release();
    }

    @Override
    public void declareLost(int node) {
        guard.declareLost(node);
    }

    private void watch() throws InterruptedException {
        // Transfers wait while the lead passes, so being asked cuts the pause short.
        boolean handOver = handOverAsked.tryAcquire(Leadership.TICK.toNanos(), TimeUnit.NANOSECONDS);
        var running = keeper.replica();
        long commit = shownCommit;
        if (running != null && running.log().isOpened()) {
            running.lastIfOpen().ifPresent(gate::onLogEndsAt);
            leadership.tick(running, named, handOver);
            commit = running.log().getLastCommittedIndex();
        }
        var state = state();
        if (commit != shownCommit || !state.equals(shownState)) {
            shownCommit = commit;
            shownState = state;
            listener.run();
        }
    }

    private void keepVigil() throws InterruptedException {
        var running = keeper.replica();
        if (running != null) {
            succession.tick(running);
        }
        Thread.sleep(running == null ? Leadership.TICK : Succession.TICK);
    }

    private void fail(Throwable cause) {
        gate.shut();
        if (crew.stop()) {
            fatal.accept(cause);
        }
    }

    @Override
    public void close() {
        crew.stop();
        peers.close();
        try (var _ = context.folder()) {
            crew.awaitEnd();
            gate.shut();
            var running = keeper.replica();
            if (running != null) {
                running.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
