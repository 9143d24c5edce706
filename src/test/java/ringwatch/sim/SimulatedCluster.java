package ringwatch.sim;

import static ringwatch.sim.Checker.expect;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.KnownBug;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Retention;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Formats;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.write.ShardPages;
import ringwatch.serve.Service;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/** A running cluster with its clients and readers. Every checker watches every run, whatever story a test tells. */
final class SimulatedCluster {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    final Scheduler scheduler;
    final List<Host> hosts;
    final SimulatedNetwork network;
    final SimulatedLog log;
    final Witness witness;
    final Faults faults;
    final World world;
    final Clients clients;
    final Workload workload;

    private final Health health;
    private final List<Checker> checkers;
    private final CleanTimeoutsAreReleased lateChecks;
    private final List<FeedReader<Row>> rowReaders = new ArrayList<>();
    private final List<FeedReader<Alert>> alertReaders = new ArrayList<>();

    SimulatedCluster(long seed, Function<Scheduler, Shape> make) {
        this(seed, make, null);
    }

    private SimulatedCluster(long seed, Function<Scheduler, Shape> make, @Nullable SimulatedBackup backup) {
        this(seed, make, backup, Formats.NEWEST);
    }

    private SimulatedCluster(long seed, Function<Scheduler, Shape> make, @Nullable SimulatedBackup backup, int format) {
        scheduler = new Scheduler(seed);
        var shape = make.apply(scheduler);
        scheduler.trace("shape", shape);
        var config = backup == null
                ? shape.configIn(format, seed)
                : shape.restoredConfig(backup.snapshot().keySeed(), backup.horizon());
        network = new SimulatedNetwork(scheduler, shape.nodes());
        witness = new Witness(scheduler, config);
        log = new SimulatedLog(scheduler, network, witness.placement().seats(), witness::onCommitted);
        hosts = IntStream.range(0, shape.nodes())
                .mapToObj(id -> new Host(id, scheduler, shape, config, network, log))
                .toList();
        hosts.forEach(host -> host.observer = this::onSeen);
        health = new Health(scheduler, hosts, network, log);
        faults = new Faults(scheduler, hosts, network, log, health);
        world = new World(scheduler, backup == null ? "" : "new-");
        clients = new Clients(scheduler, hosts, this::onSeen);
        workload = new Workload(scheduler, world, clients, hosts);
        lateChecks = new CleanTimeoutsAreReleased(witness);
        checkers = new ArrayList<>(List.of(
                lateChecks,
                new AcknowledgedIsSaved(scheduler, witness),
                new RefusedIsNotSaved(witness),
                new PositionsKeepOrder(witness),
                new StampsAreTrue(scheduler, witness, health, hosts),
                new OneRightRow(witness),
                new LateIsTimeout(scheduler, witness),
                new OneSoundAlert(witness),
                new NoticesComeFirst(scheduler, witness),
                new AlertsAreInTime(scheduler, witness, health, hosts),
                new ThreeDisksHoldEachShard(witness, hosts, config),
                new ThreeDisksKeepEachParcel(witness, hosts),
                new AnySiteMayBeLost(witness, log, hosts, config),
                new CatchesUpFirst(hosts),
                new NoWorkFails(hosts),
                new CalmIsPrompt(scheduler, witness, health),
                new ReturnsToNormal(scheduler, health, hosts),
                new ForgetsWhatIsDue(scheduler, witness, health, hosts, config.shards()),
                new CopiesAgree(witness, hosts, new Keys(config.keySeed(), config.shards())),
                new RecordsAreReadable(scheduler, witness, hosts)));
        if (backup != null) {
            backup.restoreOnto(hosts, config);
            witness.parcels.putAll(backup.parcels());
            witness.inherit(backup.pastConfig(), backup.past(), backup.untilPosition(), config);
            lateChecks.onRestored();
            witness.saved.forEach(
                    saved -> onSeen(new Seen.Sent(List.of(RefusedIsNotSaved.asSent(saved.event())), null)));
        }
        start();
    }

    /** As between the start of an upgrade and its finish. Formats 4 and 5 are only for what they leave behind: see {@link RelabelledLog}. */
    static SimulatedCluster inFormat(int format, long seed) {
        return inFormat(format, seed, Shape.FIVE_NODES);
    }

    static SimulatedCluster inFormat(int format, long seed, Shape shape) {
        var cluster = new SimulatedCluster(seed, _ -> shape, null, format);
        cluster.runUntilCalm();
        return cluster;
    }

    /** Of a random size. Its checkers hold it to all that the backup's source had saved, decided and raised. */
    static SimulatedCluster restoredFrom(SimulatedBackup backup, long seed) {
        return new SimulatedCluster(
                seed,
                scheduler -> Shape.draw(scheduler).withShards(backup.snapshot().shards()),
                backup);
    }

    /** Five nodes, ready and calm. */
    static SimulatedCluster withSeed(long seed) {
        return withSeed(seed, Shape.FIVE_NODES);
    }

    static SimulatedCluster withSeed(long seed, Shape shape) {
        var cluster = new SimulatedCluster(seed, _ -> shape);
        cluster.runUntilCalm();
        return cluster;
    }

    Host leader() {
        return hosts.get(Math.max(0, log.leader()));
    }

    List<Host> followers() {
        return hosts.stream().filter(host -> host.id != log.leader()).toList();
    }

    void runFor(Duration duration) {
        KnownBug.MustFail.checkAfterwards(this::healAndCheckSafety);
        scheduler.runFor(duration.toNanos());
    }

    void runUntil(String what, BooleanSupplier condition) {
        KnownBug.MustFail.checkAfterwards(this::healAndCheckSafety);
        if (!scheduler.runUntil(condition, Nanos.millis(1), PATIENCE.toNanos())) {
            var statuses = hosts.stream().map(host -> "\n" + host.logMember.state() + " " + host.status());
            expect(false, "In the end " + what, witness.placement().copies(), statuses.toList());
        }
    }

    void runUntilCalm() {
        runUntil("it is calm", () -> health.calmSince() <= scheduler.now());
    }

    /** Runs the mixed workload in the background. */
    void keepBusyFor(Duration duration) {
        workload.spreadOver(duration.toNanos());
    }

    /** Sends harmless transfers in the background, in requests of twenty, and never again. Gives all that it will send. */
    List<Transfer> flood(int perSecond, Duration duration) {
        onFlood(duration);
        var all = new ArrayList<Transfer>();
        for (long at = 0; at < duration.toNanos(); at += Nanos.seconds(20) / perSecond) {
            var request = Stream.generate(world::harmless).limit(20).toList();
            scheduler.after(at, () -> clients.submitOnce(scheduler.pick(hosts), request, _ -> {}));
            all.addAll(request);
        }
        return all;
    }

    /** The cluster need not be prompt during a flood, or for as long again, up to 2 s with the usual aftermath. */
    void onFlood(Duration duration) {
        health.onFlood(scheduler.now() + duration.toNanos() + Math.min(duration.toNanos(), Nanos.millis(1500)));
    }

    /** Sends transfers through any node until they are acknowledged. */
    void save(List<Transfer> transfers) {
        clients.submit(scheduler.pick(hosts), transfers);
        runUntil("all are acknowledged", () -> transfers.stream().allMatch(this::isAcknowledged));
    }

    /** Sends a transfer once, and waits for whatever comes of it. */
    Outcome submit(Host through, Transfer transfer) {
        var answered = new ArrayList<List<Transfer>>();
        clients.submitOnce(through, List.of(transfer), answered::add);
        runUntil("it is answered", () -> !answered.isEmpty());
        return clients.outcomes(transfer.id()).getLast();
    }

    Row decide(Host through, Transfer transfer) {
        var outcome = submit(through, transfer);
        expect(outcome instanceof Outcome.Decided, "The transfer is decided", outcome);
        return ((Outcome.Decided) outcome).row();
    }

    /** Saves all of a new ring but its closing leg. */
    World.Ring openRing(int legs) {
        var ring = world.ring(legs);
        save(ring.openingLegs());
        return ring;
    }

    /** Asks the leader for something that it must find. */
    <T> T ask(Function<Service, CompletableFuture<Read<T>>> question) {
        var answers = new ArrayList<Read<T>>();
        leader().call(question, answer -> answers.add(answer.orElseThrow()));
        runUntil("it is answered", () -> !answers.isEmpty());
        return ((Read.Found<T>) answers.getFirst()).value();
    }

    /** Sends the change in the background, through any node until it is acknowledged. */
    void retain(Retention retention) {
        clients.save(scheduler.pick(hosts), null, List.of(new Event.RetentionChanged(retention)));
    }

    /** Waits until the log has forgotten all that it holds now. */
    void awaitTrim() {
        long index = log.lastIndex();
        runUntil(
                "the log is trimmed",
                () -> hosts.stream()
                        .filter(host -> log.isSeated(host.logMember))
                        .allMatch(host -> host.logMember.floor >= index));
    }

    /** Slows every node, so that five decide about this many transfers a second. */
    void limitCapacity(int perSecond) {
        hosts.forEach(host -> faults.slowDisk(host, Drive.USUAL_SYNC_NANOS, Nanos.millis(320) / perSecond));
    }

    /** For the processes that start from now on. Every rebuild, move and backup then takes many pages, which may come from different copies. */
    void shrinkPages() {
        hosts.forEach(host -> host.pageSize = new ShardPages.Size(3 + host.id, 300 + 50 * host.id));
    }

    long crashesAt(CrashPoint point) {
        return hosts.stream().filter(host -> host.crashes.contains(point)).count();
    }

    /** As far as one reader has come. */
    List<Alert> alertsFor(Transfer transfer) {
        return alerts().stream()
                .filter(alert -> alert.transfer().equals(transfer.id()))
                .toList();
    }

    List<Alert> alerts() {
        return alertReaders.getLast().items;
    }

    List<Row> rows() {
        return rowReaders.getFirst().items;
    }

    /** Ends all faults and waits until nothing is left to do and the log is trimmed. Then it makes the last checks. */
    void healAndCheck() {
        faults.healAll();
        // Two wrong clocks must do no harm, so those stay.
        hosts.stream()
                .filter(host -> host.wallSkewMicros != 0)
                .skip(2)
                .toList()
                .forEach(host -> faults.jumpClock(host, 0));
        runUntil("every client has its answer", () -> workload.isOver() && clients.areIdle());
        runUntil("every node is ready", () -> hosts.stream().allMatch(Host::isReady));
        runUntil("every reader has every row and alert", this::readersAreThrough);
        runUntil("every clean timeout is released", lateChecks.dueNow());
        stopForgetting();
        awaitTrim();
        runUntil("every shard has three good copies", this::isAtRest);
        awaitErasing();
        checkers.forEach(Checker::atEnd);
    }

    /** After a known bug has shown, whose trouble may still make the cluster late. */
    private void healAndCheckSafety() {
        checkers.removeIf(checker -> checker instanceof CalmIsPrompt || checker instanceof ReturnsToNormal);
        healAndCheck();
    }

    /** So that the last checks find the records standing still. */
    private void stopForgetting() {
        if (witness.saved.stream().anyMatch(saved -> saved.event() instanceof Event.RetentionChanged)) {
            retain(Retention.KEEP_ALL);
            runUntil("nothing more is forgotten", clients::areIdle);
        }
    }

    private void awaitErasing() {
        if (witness.cutoff.since() > 0) {
            awaitTrim();
            runFor(Duration.ofSeconds(2));
        }
    }

    private void start() {
        scheduler.every(Health.LOOK_NANOS, () -> {
            health.look();
            checkers.forEach(Checker::look);
        });
        for (var host : hosts) {
            scheduler.after(scheduler.between(0, Nanos.millis(50)), host::start);
            alertReaders.add(readAlerts(() -> host));
        }
        // These take their cursors from node to node.
        alertReaders.add(readAlerts(() -> scheduler.pick(hosts)));
        for (int i = 0; i < 2; i++) {
            rowReaders.add(new FeedReader<>(
                    scheduler,
                    () -> scheduler.pick(hosts),
                    Results::decisions,
                    new FeedReader.Truth<>(witness.rows, () -> witness.cutoff.rows()),
                    Seen.RowRead::new,
                    this::onSeen));
        }
        scheduler.every(Nanos.millis(70), () -> readCommitted(scheduler.pick(hosts)));
    }

    private FeedReader<Alert> readAlerts(Supplier<Host> source) {
        return new FeedReader<>(
                scheduler,
                source,
                Results::alerts,
                new FeedReader.Truth<>(witness.alerts, () -> witness.cutoff.alerts()),
                Seen.AlertRead::new,
                this::onSeen);
    }

    private void readCommitted(Host host) {
        long sentNanos = scheduler.now();
        host.call(node -> node.results().announcedThrough(), answer -> {
            if (answer.orElse(null) instanceof Read.Found<Long>(Long through)) {
                onSeen(new Seen.CommittedRead(host.id, sentNanos, through));
            }
        });
    }

    private void onSeen(Seen seen) {
        scheduler.trace("seen", seen);
        checkers.forEach(checker -> checker.on(seen));
    }

    private boolean isAcknowledged(Transfer transfer) {
        return clients.outcomes(transfer.id()).stream()
                .anyMatch(outcome -> outcome instanceof Outcome.Decided || outcome instanceof Outcome.Undecided);
    }

    private boolean readersAreThrough() {
        return rowReaders.stream().allMatch(reader -> reader.items.size() >= witness.liveTransfers)
                && alertReaders.stream().allMatch(reader -> reader.items.size() >= witness.owedAlerts.size());
    }

    private boolean holdsJustItsShards(Host host) {
        int[] shards = witness.placement().shardsOf(host.id).stream().toArray();
        return host.status()
                .filter(status -> Arrays.equals(status.wholeShards(), shards))
                .isPresent();
    }

    private boolean isAtRest() {
        return faults.disksAreGood()
                && !witness.isMovingShards()
                && hosts.stream().allMatch(this::holdsJustItsShards)
                && health.calmSince() <= scheduler.now()
                && readersAreThrough();
    }
}
