package ringwatch.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.announce.HandOver;
import ringwatch.announce.Reporter;
import ringwatch.announce.Resizer;
import ringwatch.announce.Sequencer;
import ringwatch.announce.Steward;
import ringwatch.backtest.Backtester;
import ringwatch.backtest.Backtests;
import ringwatch.casework.Casework;
import ringwatch.casework.Pulse;
import ringwatch.casework.Readers;
import ringwatch.check.Check;
import ringwatch.check.Dispatcher;
import ringwatch.check.mule.MuleCheck;
import ringwatch.check.trail.FlowCheck;
import ringwatch.check.trail.RingCheck;
import ringwatch.cluster.FeedServer;
import ringwatch.cluster.Follower;
import ringwatch.cluster.Intermission;
import ringwatch.cluster.Job;
import ringwatch.cluster.Leadership;
import ringwatch.cluster.Mesh;
import ringwatch.cluster.Mishaps;
import ringwatch.cluster.NodeStatus;
import ringwatch.cluster.Outbox;
import ringwatch.cluster.Presence;
import ringwatch.cluster.Questions;
import ringwatch.cluster.Reads;
import ringwatch.cluster.Shards;
import ringwatch.cluster.Uplink;
import ringwatch.config.ClusterConfig;
import ringwatch.ingest.Headroom;
import ringwatch.ingest.Ingest;
import ringwatch.ingest.Intake;
import ringwatch.ledger.Change;
import ringwatch.ledger.Envelope;
import ringwatch.ledger.Ledger;
import ringwatch.ledger.LedgerState;
import ringwatch.ledger.Placement;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;
import ringwatch.metrics.Failures;
import ringwatch.metrics.Gauges;
import ringwatch.metrics.Outlook;
import ringwatch.metrics.Traffic;
import ringwatch.model.Grant;
import ringwatch.model.Member;
import ringwatch.model.Saved;
import ringwatch.retention.Holds;
import ringwatch.retention.Kept;
import ringwatch.sink.AccountLookup;
import ringwatch.sink.AlertSink;
import ringwatch.sink.Inquiries;
import ringwatch.sink.Queries;
import ringwatch.sink.Read;
import ringwatch.sink.Results;
import ringwatch.sink.RowSink;
import ringwatch.sink.TransferLookup;
import ringwatch.write.Checkpointer;
import ringwatch.write.GraphWriter;
import ringwatch.write.Rebuilder;
import ringwatch.write.Scrubber;
import ringwatch.write.ShardPages;

/**
 * One node: all the parts, wired together. The front loop applies each committed entry to the ledger, and passes what it
 * meant to the parts that care.
 */
public final class Node implements Service {
    private static final long TICK_NANOS = Nanos.millis(10);

    private final int id;
    private final Machine machine;
    private final Grant firstAdmin;
    private final Storage storage;
    private final Loop front;
    private final Ledger ledger;
    private final Mesh mesh;
    private final Leadership leadership;
    private final Presence presence;
    private final Shards shards;
    private final Outbox outbox;
    private final Reporter reporter;
    private final List<Check> checks;
    private final GraphWriter writer;
    private final Checkpointer checkpointer;
    private final Sequencer sequencer;
    private final HandOver handOver;
    private final Steward steward;
    private final Dispatcher dispatcher;
    private final Ingest ingest;
    private final Queries queries;
    private final Casework casework;
    private final Pulse pulse = new Pulse();
    private final Backtester backtester;
    private final Follower follower;
    private final FeedServer feedServer;
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final Traffic traffic;
    private final Gauges gauges;
    private final Intake intake;
    private final Controls controls;
    private final Readiness readiness;
    private boolean begun;
    private boolean caughtUp;

    /** Throws {@link ringwatch.graph.Damaged} if what is stored cannot be read. */
    public Node(ClusterConfig config, int id, Machine machine) {
        this(config, id, machine, UnaryOperator.identity());
    }

    /** Runs each check through {@code fitting}, by which a test can put a fault into it. */
    public Node(ClusterConfig config, int id, Machine machine, UnaryOperator<Check> fitting) {
        this.id = id;
        this.machine = machine;
        leadership = new Leadership(id);
        firstAdmin = new Grant(config.adminTokenHash(), "admin", Grant.Role.ADMIN);
        storage = new Storage(config, id, machine);
        front = machine.loop("front");
        ledger = new Ledger(storage.restoredFrom.ledger());
        mesh = new Mesh(id, machine.transport());
        presence = new Presence(front, mesh, ledger, leadership);

        var stores = storage.stores;
        var keys = stores.keys();
        var kept = new Kept(stores.facts(), stores.cutoffs());
        var accounts = new AccountLookup(keys, kept.of(stores.edges()), kept);
        var readers = new Readers(keys, kept.of(stores.edges()), kept);
        boolean onlyKeepsLog = config.members().stream().anyMatch(member -> member.id() == id && !member.holdsGraph());
        var allChecks = Stream.of(
                        new RingCheck(keys, stores.edges(), kept),
                        new MuleCheck(keys, stores.edges(), kept),
                        new FlowCheck(keys, stores.edges(), kept))
                .map(fitting)
                .toList();
        checks = onlyKeepsLog ? List.of() : allChecks;
        var quickLoops = IntStream.range(0, machine.checkLoops())
                .mapToObj(i -> machine.loop("check-" + i))
                .toList();
        var readLoops = new Shards.Loops(front, quickLoops, machine.loop("slow"), machine.loop("query"));
        var questions = questions(stores, kept, allChecks, accounts, readers);
        shards = new Shards(readLoops, mesh, ledger, presence, storage.copies, questions, machine.incarnation());

        var uplink = new Uplink(front, mesh, leadership, config.members().size());
        outbox = new Outbox(front, uplink, machine.incarnation());
        reporter = new Reporter(front, ledger, uplink);
        dispatcher = new Dispatcher(front, id, ledger, uplink, presence, shards.quick(), checks);
        sequencer = new Sequencer(front, mesh, machine.log(), ledger, machine::wallMicros, machine.entriesUnderWay());
        var intermission = new Intermission(front, mesh, ledger);
        follower = new Follower(
                machine.loop("follow"),
                mesh,
                machine.log(),
                ledger,
                presence,
                leadership,
                machine.maxBacklogBytes(),
                new FeedEvents());
        handOver = new HandOver(front, id, machine.log(), sequencer, presence, intermission, follower::isBackedUp);
        steward = new Steward(front, ledger, presence, sequencer, config.rebuildAfter());

        var writeLoops = new Rebuilder.Loops(storage.writeLoop, storage.upkeepLoop, shards.query());
        writer = new GraphWriter(id, stores, storage.copies, writeLoops, new WriterEvents());
        checkpointer = new Checkpointer(
                storage.restoredFrom,
                stores,
                machine.disk(),
                writeLoops,
                storage.queue,
                writer,
                machine.checkpointEvery());

        var lookup = new TransferLookup(keys, ledger, shards.front());
        ingest = new Ingest(
                front,
                ledger,
                outbox,
                new Headroom(
                        id,
                        ledger,
                        presence,
                        outbox,
                        intermission,
                        machine.maxBacklogBytes(),
                        machine::isHeapNearlyFull),
                lookup,
                machine.checkLoops());
        var inquiries = new Inquiries(front, ledger, outbox, shards.query());
        queries = new Queries(keys, inquiries, lookup, accounts);
        casework = new Casework(readers, inquiries, new Casework.Front(front, ledger, pulse));
        backtester = new Backtester(keys, stores.edges(), kept, inquiries, shards.query());
        backtester.serve(questions);
        traffic = new Traffic(metrics, front, outbox);
        gauges = new Gauges(metrics, id, ledger, presence, storage.room::outlook);
        Failures.show(metrics, shards.mishaps());
        intake = traffic.watch(ingest);
        var holds = new Holds(front, mesh, ledger, checkpointer.eraser());
        controls = new NodeControls(config, inquiries, machine.log(), presence, steward, new Resizer(uplink), holds);
        readiness = new Readiness(id, machine, ledger, outbox, writer, checkpointer, checks);

        var serveLoop = machine.loop("serve");
        storage.watchDisk(serveLoop);
        feedServer = new FeedServer(serveLoop, mesh, machine.log());
        mesh.listen(Follower.LedgerWanted.class, front, (from, _) -> mesh.send(from, ledger.state()));
        presence.hear(ownStatus());
    }

    /** Before the start: the members that were added since the cluster was created, as far as its folder knows. */
    public void introduce(List<Member> added) {
        machine.transport().meet(added);
        presence.introduce(added);
    }

    public void start() {
        machine.transport().meet(ledger.placement().members());
        mesh.open();
        machine.log().onChange(() -> {
            follower.onLogChanged();
            feedServer.onLogChanged();
            sequencer.wake();
        });
        front.execute(() -> {
            if (ledger.index() > 0) {
                begin(storage.restoredFrom.whole());
            }
            follower.start();
            steward.start();
            new Scrubber(storage.upkeepLoop, storage.stores).start();
            front.every(TICK_NANOS, this::tick);
        });
    }

    /** From any thread. Completes within a few seconds, when the process can end without anyone noticing. */
    public CompletableFuture<Void> stop() {
        var stopped = new CompletableFuture<Void>();
        front.execute(() -> {
            readiness.onStopping();
            ingest.onStopping();
            presence.hear(ownStatus());
            presence.tellAll();
            new Departure(front, ledger, handOver, checkpointer).begin(() -> stopped.complete(null));
        });
        return stopped;
    }

    @Override
    public Intake intake() {
        return intake;
    }

    @Override
    public Results results() {
        return queries;
    }

    @Override
    public Casework casework() {
        return casework;
    }

    @Override
    public Backtests backtests() {
        return backtester;
    }

    public Mishaps mishaps() {
        return shards.mishaps();
    }

    public PrometheusRegistry metrics() {
        return metrics;
    }

    @Override
    public Placement placement() {
        return ledger.placement();
    }

    @Override
    public Outlook outlook() {
        return storage.room.outlook();
    }

    @Override
    public Controls controls() {
        return controls;
    }

    @Override
    public NodeStatus status() {
        return presence.lastStatus(id).orElseThrow();
    }

    @Override
    public List<NodeStatus> peers() {
        return presence.statuses().filter(status -> status.id() != id).toList();
    }

    @Override
    public Read<Grant> grant(String tokenHash) {
        if (tokenHash.equals(firstAdmin.tokenHash())) {
            return new Read.Found<>(firstAdmin);
        }
        return outbox.isInTouch() ? Read.of(ledger.grant(tokenHash)) : new Read.Unavailable<>(Readiness.OUT_OF_TOUCH);
    }

    private static Questions questions(
            GraphWriter.Stores stores, Kept kept, List<Check> checks, AccountLookup accounts, Readers readers) {
        var questions = new Questions();
        checks.forEach(check -> check.serve(questions));
        accounts.serve(questions);
        new RowSink(kept).serve(questions);
        new AlertSink(kept).serve(questions);
        new ShardPages(stores).serve(questions);
        readers.serve(questions);
        return questions;
    }

    /** An empty node begins only when it knows whether it starts from the log's first entry or from a copy of the ledger. */
    private void begin(BitSet wholeShards) {
        begun = true;
        var state = ledger.state();
        storage.queue.add(() -> writer.begin(state, wholeShards));
        outbox.barrier(() -> {
            caughtUp = true;
            // How far earlier starts erased is not stored, but it was no further than any node may now.
            storage.stores.cutoffs().onErased(ledger.state().erasable().since());
            storage.queue.add(writer::open);
            machine.log().seat(ledger.placement().seatedMembers());
            readiness.warmTheLog();
        });
    }

    private void apply(Envelope.Opened entry) {
        if (!begun) {
            begin(storage.restoredFrom.whole());
        }
        var changes = ledger.apply(entry);
        storage.queue.add(() -> {
            writer.write(entry.index(), changes);
            follower.release(entry);
        });
        sequencer.onApplied(entry);
        handOver.onApplied();
        steward.onApplied(entry);
        dispatcher.onApplied(entry);
        if (caughtUp) {
            traffic.onChanges(changes);
        }
        changes.forEach(this::pass);
        pulse.onApplied(entry.wallMicros(), changes);
    }

    private void pass(Change change) {
        switch (change) {
            case Change.Accepted accepted -> outbox.onAccepted(accepted);
            case Change.Announced notice -> {
                dispatcher.onAnnounced(notice);
                ingest.onAnnounced(notice);
            }
            case Change.Decided decided -> ingest.onDecided(decided.row());
            case Change.Alerted _ -> {}
            case Change.Placed placed -> {
                machine.transport().meet(placed.placement().members());
                if (caughtUp) {
                    machine.log().seat(placed.placement().seatedMembers());
                }
            }
            case Change.Trimmed(long throughIndex) -> machine.log().trim(throughIndex);
        }
    }

    private void tick() {
        presence.hear(ownStatus());
        presence.tick();
        gauges.tick(front.nowNanos());
        sequencer.wake();
        handOver.tick();
        ingest.tick();
        if (begun) {
            outbox.tick();
            reporter.tick();
            dispatcher.tick();
            checkpointer.tick(ledger);
        }
    }

    private NodeStatus ownStatus() {
        var log = machine.log().state();
        var leader = leadership.current();
        // Read first: the shards that follow are then no older than this index.
        long writtenIndex = storage.copies.writtenIndex();
        long writerLagNanos = storage.queue.lagNanos();
        var durable = checkpointer.durable();
        return new NodeStatus(
                id,
                readiness.problem(),
                Math.max(0, leader.term()),
                leader.node(),
                log.seated(),
                storage.stores.edges().size(),
                ledger.announcedThrough(),
                writtenIndex,
                writerLagNanos,
                shards.strainNanos(writerLagNanos),
                durable.index(),
                storage.copies.whole().stream().toArray(),
                durable.shards(),
                storage.room.freeDiskBytes(),
                storage.room.shortage());
    }

    private final class FeedEvents implements Follower.Listener {
        @Override
        public void onLedgerCopy(LedgerState state) {
            front.execute(() -> {
                ledger.load(state);
                machine.transport().meet(state.placement().members());
                begin(new BitSet());
            });
        }

        @Override
        public void onEntries(List<Envelope.Opened> entries) {
            front.execute(() -> entries.forEach(Node.this::apply));
        }
    }

    private final class WriterEvents implements GraphWriter.Listener {
        private long forgottenThrough;

        @Override
        public void onHeld(Uplink.Held report) {
            reporter.onHeld(report);
        }

        @Override
        public void onAnnounced(long index, long through, List<Saved> events) {
            Consumer<Consumer<Reads>> background = work -> shards.slow().run(new Job(index), work);
            checks.forEach(check -> check.onAnnounced(through, events, background));
            var cutoff = storage.stores.cutoffs().at(through);
            if (cutoff.edges() > forgottenThrough) {
                forgottenThrough = cutoff.edges();
                checks.forEach(check -> check.onForgot(cutoff, background));
            }
        }

        @Override
        public void onHoldingsChanged() {
            checkpointer.onHoldingsChanged();
        }
    }
}
