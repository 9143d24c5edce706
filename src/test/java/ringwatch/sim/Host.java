package ringwatch.sim;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.FolderSecrets;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.reads.FailureLog;
import ringwatch.node.Node;
import ringwatch.node.upgrade.Respelling;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.lists.CacheLimits;
import ringwatch.pipeline.check.mule.MuleCheck;
import ringwatch.pipeline.check.trail.FlowCheck;
import ringwatch.pipeline.check.trail.RingCheck;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.write.ShardPages;
import ringwatch.serve.Service;
import ringwatch.serve.metrics.Outlook;
import ringwatch.store.Damaged;

/** One machine: its drive, its seat in the log, its wall clock, and whichever process runs on it now. */
final class Host {
    static final long EPOCH_MICROS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli() * 1000;
    private static final long CLIENT_DELAY_NANOS = Nanos.micros(100);

    /** For damage, for starting from a ledger that was too old, and for a fault during the recovery. */
    private static final int MAX_WIPES_IN_A_ROW = 3;

    final int id;
    final Shape shape;
    final ClusterConfig config;
    final SimulatedNetwork network;
    final Drive drive = new Drive();
    final Processor processor = new Processor();
    final LogMember logMember;
    final List<CrashPoint> crashes = new ArrayList<>();
    long wallSkewMicros;
    boolean stopping;
    boolean heapIsFull;
    boolean isCold;

    /** Even one row of history goes in a parcel, and even beside live transfers. */
    boolean parcelsAll;

    int rushRate = Integer.MAX_VALUE;

    long edgeMemoryBytes = Long.MAX_VALUE;

    /** Other programs took so much lately. It is not part of {@link #edgeMemoryBytes}. */
    long lentMemoryBytes;

    long backlogBytes = Long.MAX_VALUE;
    ShardPages.Size pageSize = ShardPages.Size.USUAL;
    CacheLimits cacheLimits = CacheLimits.DEFAULT;

    BuggyCheck.@Nullable Bug bug;

    /** What it costs to begin one of a transfer's three searches: for a ring, a mule and a high-risk flow. */
    long checkNanos;

    /** What it costs to answer one of a check's questions. */
    long answerNanos;

    /** Some of a transfer's checks end up to this much later than the others. */
    long lingerNanos;

    /** The thread that starts the node stalls this long before it hands a loop any task, while the others run. */
    long starterStallNanos;

    /** Told when a check ends here. */
    Consumer<Seen> observer = _ -> {};

    /** Whether it has ever had a bug. Otherwise no check or read may end in an exception. */
    boolean mayFail;

    /** How many faults of the network single out this host. */
    int cuts;

    long writerStalledUntilNanos;
    long otherwiseStalledUntilNanos;

    /** Its stores are upgraded as if an earlier release had written them. */
    boolean isOfEarlierRelease;

    /** Whether that upgrade has entered lost edges. */
    boolean wasMended;

    /** How often a process found its data damaged, and wiped it. */
    int wipes;

    /** How often since it was last ready. */
    int wipesInARow;

    /** The log's last index when this process started. */
    long committedAtStart;

    private final Scheduler scheduler;
    private final SimulatedLog log;

    /** How to break the connection of each call that is not answered yet. */
    private final Set<Runnable> openCalls = new LinkedHashSet<>();

    private SimulatedMachine machine;
    private @Nullable Node service;

    /** The cluster's folder keeps it, so each start reads it. */
    private @Nullable FolderSecrets rotated;

    Host(int id, Scheduler scheduler, Shape shape, ClusterConfig config, SimulatedNetwork network, SimulatedLog log) {
        this.id = id;
        this.scheduler = scheduler;
        this.log = log;
        this.shape = shape;
        this.config = config;
        this.network = network;
        this.logMember = log.join(this);
        this.machine = new SimulatedMachine(scheduler, this);
        machine.die();
        network.attach(id, (from, frame) -> machine.receive(from, frame));
    }

    /** Does nothing if a process is there. */
    void start() {
        if (!machine.isAlive()) {
            scheduler.trace("start", id);
            if (isOfEarlierRelease && Respelling.prepare(config, drive.disk)) {
                Respelling.run(config, id, drive.disk, drive.facts);
                wasMended |= drive.disk.list().stream().anyMatch(name -> name.contains("-lost-"));
            }
            machine = new SimulatedMachine(scheduler, this);
            committedAtStart = log.lastIndex();
            logMember.onStarted();
            machine.io.deliver(() -> {
                var node = new Node(
                        config,
                        id,
                        machine,
                        check -> new BuggyCheck(
                                check,
                                () -> bug,
                                () -> machine.spend(isCharged(check) ? checkNanos : 0),
                                this::spendOnAnswer,
                                this::endCheck,
                                seen -> observer.accept(seen)));
                Optional.ofNullable(rotated).ifPresent(node::setFolderSecrets);
                node.introduce(shape.added());
                machine.handOnLate(starterStallNanos, node::start);
                service = node;
            });
        }
    }

    private void endCheck(Runnable end) {
        if (lingerNanos > 0 && scheduler.chance(0.4)) {
            machine.io.after(scheduler.between(0, lingerNanos), end);
        } else {
            end.run();
        }
    }

    /** A counter's value in the process that runs now, or 0 if none does. */
    long count(String counter, String label, @Nullable String value) {
        return Stream.ofNullable(service)
                .flatMap(node -> node.metrics().scrape(counter::equals).stream())
                .filter(snapshot -> snapshot.getMetadata().getName().equals(counter))
                .flatMap(snapshot -> ((CounterSnapshot) snapshot).getDataPoints().stream())
                .filter(point -> Objects.equals(value, point.getLabels().get(label)))
                .mapToLong(point -> (long) point.getValue())
                .sum();
    }

    /** Loses whatever was not forced to disk, so a kill and a power loss are one and the same. */
    void kill() {
        if (machine.isAlive()) {
            scheduler.trace("kill", id);
            machine.die();
            service = null;
            stopping = false;
            drive.crash(scheduler.random);
            logMember.onKilled();
            openCalls.forEach(hangUp -> scheduler.after(CLIENT_DELAY_NANOS, hangUp));
            openCalls.clear();
        }
    }

    /** As SIGTERM does, with a supervisor that starts the process again. */
    void restartGently() {
        if (service != null && !stopping) {
            scheduler.trace("stop", id);
            stopping = true;
            var process = machine;
            var _ = service.stop()
                    .thenRun(() -> scheduler.after(0, () -> {
                        if (process.isAlive()) {
                            killAndRestartSoon();
                        }
                    }));
        }
    }

    void onCrashed(CrashPoint point) {
        scheduler.trace("crash", point);
        crashes.add(point);
        killAndRestartSoon();
    }

    /** As the real process does. */
    void onDamaged(Damaged damage) {
        scheduler.trace("damaged", damage.getMessage());
        killAndRestartSoon();
        drive.setAside();
        wipes++;
        Checker.require(++wipesInARow <= MAX_WIPES_IN_A_ROW, "A wiped node recovers", id, damage.getMessage());
    }

    /** Calls the node as a client would. {@code then} gets nothing if the connection breaks. */
    <T> void call(Function<Service, CompletableFuture<T>> request, Consumer<Optional<T>> then) {
        Runnable hangUp = () -> then.accept(Optional.empty());
        var called = service;
        if (called == null) {
            scheduler.after(CLIENT_DELAY_NANOS, hangUp);
            return;
        }
        openCalls.add(hangUp);
        machine.io.after(CLIENT_DELAY_NANOS, () -> {
            var _ = request.apply(called).whenComplete((answer, failure) -> {
                if (openCalls.remove(hangUp)) {
                    scheduler.after(CLIENT_DELAY_NANOS, () -> then.accept(Optional.of(orFail(answer, failure))));
                }
            });
        });
    }

    /** From the admin, in a request that has just been read. */
    Amendment amendment(List<Event> events) {
        return new Amendment(events, new Author(config.adminTokenHash(), machine.monotonicNanos(), () -> true));
    }

    SimulatedMachine machine() {
        return machine;
    }

    void rotateAdminToken(String hash) {
        rotateAdminToken(hash, wallMicros());
    }

    void rotateAdminToken(String hash, long writtenMicros) {
        rotated = new FolderSecrets(hash, writtenMicros, null);
        Objects.requireNonNull(service).setFolderSecrets(rotated);
    }

    Optional<NodeStatus> status() {
        return Optional.ofNullable(service).map(Service::status);
    }

    long failures(FailureLog.Work work) {
        return service == null ? 0 : service.failureLog().count(work);
    }

    /** Empty if {@code /readyz} would say yes. */
    String problemForClients() {
        return Objects.requireNonNull(service).statusForClients().problem();
    }

    boolean isReady() {
        return machine.isRunning() && service != null && service.status().ready();
    }

    /** As /readyz does, which also waits for a copy of every shard. */
    boolean saysItIsReady() {
        return isReady() && problemForClients().isEmpty();
    }

    boolean isFull() {
        return service != null && service.fullness().isPresent();
    }

    long edgeMemoryUsed() {
        return edgeMemoryBytes - outlook().memoryUntilFullBytes();
    }

    Outlook outlook() {
        return Objects.requireNonNull(service).outlook();
    }

    /** The sum of a gauge's series. */
    long gauge(String name) {
        return Objects.requireNonNull(service).metrics().scrape(name::equals).stream()
                .filter(snapshot -> snapshot.getMetadata().getName().equals(name))
                .flatMap(snapshot -> ((GaugeSnapshot) snapshot).getDataPoints().stream())
                .mapToLong(point -> (long) point.getValue())
                .sum();
    }

    boolean isRefusing() {
        return service != null && service.isRefusing();
    }

    long wallMicros() {
        return EPOCH_MICROS + scheduler.now() / 1000 + wallSkewMicros;
    }

    private void spendOnAnswer() {
        if (answerNanos > 0) {
            machine.spend(answerNanos);
        }
    }

    void killAndRestartSoon() {
        kill();
        scheduler.after(scheduler.between(Nanos.millis(20), Nanos.millis(400)), this::start);
    }

    private <T> T orFail(T answer, @Nullable Throwable failure) {
        if (failure != null) {
            throw new AssertionError("A call to node " + id + " ended with an exception", failure);
        }
        return answer;
    }

    /** The other checks are small. Were each charged too, a new one would lower the capacity that the stories count on. */
    private static boolean isCharged(Check check) {
        return check instanceof RingCheck || check instanceof MuleCheck || check instanceof FlowCheck;
    }
}
