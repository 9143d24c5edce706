package ringwatch.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.announce.HandOver;
import ringwatch.announce.LeaderPoll;
import ringwatch.announce.Reporter;
import ringwatch.announce.Resizer;
import ringwatch.announce.Sequencer;
import ringwatch.announce.Steward;
import ringwatch.backtest.Backtester;
import ringwatch.casework.Casework;
import ringwatch.casework.Pulse;
import ringwatch.casework.Readers;
import ringwatch.check.Check;
import ringwatch.check.Dispatcher;
import ringwatch.check.Helpers;
import ringwatch.check.Recorder;
import ringwatch.check.Takeover;
import ringwatch.check.Worker;
import ringwatch.check.mule.MuleCheck;
import ringwatch.check.mule.filter.FilterFiles;
import ringwatch.check.mule.filter.Limits;
import ringwatch.check.trail.FlowCheck;
import ringwatch.check.trail.HardSearches;
import ringwatch.check.trail.LegCacheFiles;
import ringwatch.check.trail.LegExchange;
import ringwatch.check.trail.RingCheck;
import ringwatch.cluster.FeedServer;
import ringwatch.cluster.Follower;
import ringwatch.cluster.Leadership;
import ringwatch.cluster.Mesh;
import ringwatch.cluster.NodeStatus;
import ringwatch.cluster.Outbox;
import ringwatch.cluster.Presence;
import ringwatch.cluster.Questions;
import ringwatch.cluster.Shards;
import ringwatch.cluster.Uplink;
import ringwatch.config.ClusterConfig;
import ringwatch.ingest.Admission;
import ringwatch.ingest.Headroom;
import ringwatch.ingest.Ingest;
import ringwatch.ingest.Intake;
import ringwatch.ingest.QueueDelay;
import ringwatch.ledger.Ledger;
import ringwatch.loop.Loop;
import ringwatch.metrics.Failures;
import ringwatch.metrics.Gauges;
import ringwatch.metrics.HardCheckMetrics;
import ringwatch.metrics.ReadMetrics;
import ringwatch.metrics.Stages;
import ringwatch.metrics.Traffic;
import ringwatch.model.Alert;
import ringwatch.retention.Holds;
import ringwatch.retention.Kept;
import ringwatch.sink.AccountLookup;
import ringwatch.sink.AlertSink;
import ringwatch.sink.Inquiries;
import ringwatch.sink.Queries;
import ringwatch.sink.RowSink;
import ringwatch.sink.TransferLookup;
import ringwatch.upgrade.Upgrade;
import ringwatch.write.Checkpointer;
import ringwatch.write.GraphWriter;
import ringwatch.write.Rebuilder;
import ringwatch.write.ShardPages;

/** The parts of one node, wired together. */
final class Parts {
    final int id;
    final Machine machine;
    final Storage storage;
    final Loop front;
    final Ledger ledger;
    final Mesh mesh;
    final Leadership leadership;
    final Presence presence;
    final Shards shards;
    final Outbox outbox;
    final Keyring keyring;
    final Reporter reporter;
    final List<Check> checks;
    final HardSearches hardSearches;
    final LegExchange legExchange;
    final LegCacheFiles legCacheFiles;
    final GraphWriter writer;
    final Checkpointer checkpointer;
    final Upgrade upgrade;
    final Sequencer sequencer;
    final HandOver handOver;
    final Steward steward;
    final Dispatcher dispatcher;
    final Worker worker;
    final Recorder recorder;
    final Takeover takeover;
    final Ingest ingest;
    final Queries queries;
    final Casework casework;
    final Pulse pulse = new Pulse();
    final Backtester backtester;
    final Follower follower;
    final FeedServer feedServer;
    final PrometheusRegistry metrics = new PrometheusRegistry();
    final Traffic traffic;
    final Gauges gauges;
    final Intake intake;
    final Controls controls;
    final Readiness readiness;

    Parts(ClusterConfig config, int id, Machine machine, UnaryOperator<Check> fitting, Follower.Listener feed) {
        this.id = id;
        this.machine = machine;
        leadership = new Leadership(id);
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
        var mules = new MuleCheck(
                keys,
                stores.edges(),
                kept,
                storage.copies::whole,
                Limits.DEFAULT,
                Optional.of(new FilterFiles(machine.disk(), config.id().toString())));
        var slowLoop = machine.loop("slow");
        hardSearches = new HardSearches(keys, slowLoop);
        var rings = new RingCheck(keys, stores.edges(), kept, hardSearches);
        var allChecks = Stream.of(
                        rings, mules, new FlowCheck(keys, stores.edges(), kept, hardSearches, mules::rowMayBeHighRisk))
                .map(fitting)
                .toList();
        checks = onlyKeepsLog ? List.of() : allChecks;
        var quickLoops = IntStream.range(0, machine.checkLoops())
                .mapToObj(i -> machine.loop("check-" + i))
                .toList();
        var readLoops =
                new Shards.Loops(front, quickLoops, slowLoop, machine.loop("query"), machine.loop("background"));
        var questions = questions(stores, kept, allChecks, accounts, readers);
        shards = new Shards(readLoops, mesh, ledger, presence, storage.copies, questions, machine.incarnation());

        legExchange = new LegExchange(
                readLoops.background(), mesh, rings, () -> ledger.placement().holders(), presence::isUp);
        legCacheFiles = new LegCacheFiles(
                storage.upkeepLoop, machine.disk(), config.id().toString(), rings);

        var pace = machine.pace();
        var uplink = new Uplink(front, mesh, leadership, pace.uplinkGapNanos());
        outbox = new Outbox(front, uplink, machine.incarnation());
        keyring = new Keyring(ledger, outbox, config.adminTokenHash());
        reporter = new Reporter(front, ledger, uplink);
        var stages = new Stages(metrics);
        worker = new Worker(front, mesh, ledger, uplink, presence, shards.quick(), checks, storage.queue::lagNanos);
        recorder = new Recorder(front, ledger, uplink, outbox, found -> AlertSink.shardOf(keys, Alert.caseIdOf(found)));
        var helpers = new Helpers(id, () -> ledger.placement().holders(), presence::isUp);
        dispatcher = new Dispatcher(front, id, worker, helpers, recorder, stages);
        outbox.setOwner(dispatcher);
        worker.setListener(dispatcher);
        takeover = new Takeover(id, ledger, presence, worker, front.nowNanos());
        sequencer = new Sequencer(
                front, mesh, machine.log(), ledger, machine::wallMicros, pace.entryGapNanos(), pace.entriesUnderWay());
        follower =
                new Follower(front, mesh, machine.log(), ledger, presence, leadership, machine.maxBacklogBytes(), feed);
        var poll = new LeaderPoll(front, mesh, ledger, leadership, outbox);
        handOver = new HandOver(front, mesh, machine.log(), ledger, presence, poll, follower::isBackedUp);
        steward = new Steward(
                front, ledger, presence, sequencer::leads, sequencer::propose, handOver, config.rebuildAfter());

        var writeLoops = new Rebuilder.Loops(storage.writeLoop, storage.upkeepLoop, shards.background());
        var writerEvents = new WriterEvents(reporter, checks, shards.slow(), stores.cutoffs(), this::onHoldingsChanged);
        writer = new GraphWriter(id, stores, storage.copies, writeLoops, writerEvents);
        checkpointer = new Checkpointer(
                storage.restoredFrom,
                stores,
                machine.disk(),
                writeLoops,
                storage.queue,
                writer,
                machine.checkpointEvery());
        checkpointer.alsoSave(mules::save);

        upgrade = new Upgrade(
                new Upgrade.Node(front, ledger, presence, storage.queue, writer, checkpointer),
                machine::loop,
                mesh,
                stores,
                machine.disk());

        var lookup = new TransferLookup(keys, ledger, shards.front());
        ingest = new Ingest(
                front,
                ledger,
                outbox,
                new Headroom(id, ledger, presence, outbox, machine.maxBacklogBytes(), machine::isHeapNearlyFull),
                new Admission(
                        front,
                        mesh,
                        ledger,
                        new QueueDelay(id, front, quickLoops, storage.queue::lagNanos, ledger, leadership)),
                lookup);
        var inquiries = new Inquiries(front, ledger, outbox, shards.query());
        queries = new Queries(keys, inquiries, lookup, accounts);
        casework = new Casework(readers, inquiries, new Casework.Front(front, ledger, pulse));
        backtester = new Backtester(keys, stores.edges(), kept, storage.copies, inquiries, shards.background());
        backtester.serve(questions);
        traffic = new Traffic(metrics, front, stages);
        gauges = new Gauges(metrics, id, ledger, presence, storage.room::outlook);
        HardCheckMetrics.show(metrics, hardSearches::status, hardSearches::totals);
        ReadMetrics.show(metrics, shards);
        machine.showCosts(metrics);
        gauges.watch(ingest);
        Failures.show(metrics, shards.mishaps());
        intake = traffic.watch(ingest);
        var holds = new Holds(front, mesh, ledger, checkpointer.eraser());
        controls = new NodeControls(
                config, keyring, inquiries, machine.log(), presence, steward, new Resizer(uplink), holds);
        readiness = new Readiness(id, machine, ledger, presence, front::nowNanos, outbox, writer, checkpointer, checks);

        var serveLoop = machine.loop("serve");
        storage.watchDisk(serveLoop);
        feedServer = new FeedServer(serveLoop, mesh, machine.log());
        updateStatus();
    }

    /** On the front loop. */
    void updateStatus() {
        presence.hear(ownStatus());
    }

    private void onHoldingsChanged() {
        checkpointer.onHoldingsChanged();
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
                hardSearches.status(),
                durable.index(),
                storage.copies.whole().stream().toArray(),
                durable.shards(),
                storage.room.freeDiskBytes(),
                storage.room.shortage(),
                !machine.isWarm());
    }
}
