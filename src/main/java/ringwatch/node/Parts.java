package ringwatch.node;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.loop.Loop;
import ringwatch.base.model.Alert;
import ringwatch.cluster.feed.Broadcast;
import ringwatch.cluster.feed.CatchUpServer;
import ringwatch.cluster.feed.FeedServer;
import ringwatch.cluster.feed.Follower;
import ringwatch.cluster.leader.HandOver;
import ringwatch.cluster.leader.LeaderPoll;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.mesh.ClusterClock;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.parcel.ParcelPost;
import ringwatch.cluster.placement.ArchiveBound;
import ringwatch.cluster.placement.DeclaredLosses;
import ringwatch.cluster.placement.PlacementController;
import ringwatch.cluster.reads.Questions;
import ringwatch.cluster.reads.Shards;
import ringwatch.cluster.uplink.Detours;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.cluster.uplink.Proposer;
import ringwatch.cluster.uplink.Uplink;
import ringwatch.node.upgrade.Upgrade;
import ringwatch.pipeline.announce.Reporter;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.Dispatcher;
import ringwatch.pipeline.check.HeadStarts;
import ringwatch.pipeline.check.Helpers;
import ringwatch.pipeline.check.LogTail;
import ringwatch.pipeline.check.Recorder;
import ringwatch.pipeline.check.Takeover;
import ringwatch.pipeline.check.Worker;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.pipeline.check.lists.ListKeeper;
import ringwatch.pipeline.check.lists.ListQuestions;
import ringwatch.pipeline.check.mule.ComingFlags;
import ringwatch.pipeline.check.mule.ComingNeighbours;
import ringwatch.pipeline.check.mule.MuleCheck;
import ringwatch.pipeline.check.mule.filter.FilterExchange;
import ringwatch.pipeline.check.mule.filter.FilterFiles;
import ringwatch.pipeline.check.mule.filter.Thresholds;
import ringwatch.pipeline.check.suite.Checks;
import ringwatch.pipeline.check.trail.HardSearches;
import ringwatch.pipeline.check.trail.LegCacheFiles;
import ringwatch.pipeline.check.trail.LegExchange;
import ringwatch.pipeline.ingest.Admission;
import ringwatch.pipeline.ingest.Amendments;
import ringwatch.pipeline.ingest.Headroom;
import ringwatch.pipeline.ingest.Ingest;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.PayeeCheck;
import ringwatch.pipeline.order.Sequencer;
import ringwatch.pipeline.retention.Holds;
import ringwatch.pipeline.retention.Kept;
import ringwatch.pipeline.retention.RoomMaker;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.RowSink;
import ringwatch.pipeline.sink.TransferLookup;
import ringwatch.pipeline.write.Checkpointer;
import ringwatch.pipeline.write.CopyPace;
import ringwatch.pipeline.write.GraphWriter;
import ringwatch.pipeline.write.Rebuilder;
import ringwatch.pipeline.write.ShardPages;
import ringwatch.serve.Controls;
import ringwatch.serve.archive.ArchiveDesk;
import ringwatch.serve.backtest.Backtester;
import ringwatch.serve.backup.PageTurns;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.casework.ExpiryPause;
import ringwatch.serve.casework.Pulse;
import ringwatch.serve.casework.Readers;
import ringwatch.serve.metrics.Gauges;
import ringwatch.serve.metrics.Meters;
import ringwatch.serve.metrics.PartMetrics;
import ringwatch.serve.metrics.Stages;
import ringwatch.serve.metrics.Traffic;
import ringwatch.serve.query.AccountLookup;
import ringwatch.serve.query.ConflictQueries;
import ringwatch.serve.query.ImportQueries;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Queries;
import ringwatch.store.reference.RowHistory;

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
    final Uplink uplink;
    final Outbox outbox;
    final Keyring keyring;
    final Reporter reporter;
    final List<Check> checks;
    final ComingFlags comingFlags;
    final HardSearches hardSearches;
    final LegExchange legExchange;
    final LegCacheFiles legCacheFiles;
    final ListKeeper listKeeper;
    final GraphWriter writer;
    final CopyPace rebuildPace;

    /** Apart from the rebuilds', so that a backup takes none of their turns. */
    final CopyPace backupPace;

    final Checkpointer checkpointer;
    final Upgrade upgrade;
    final ClusterClock clock;
    final Sequencer sequencer;
    final HandOver handOver;
    final PlacementController placementController;
    final Dispatcher dispatcher;
    final Worker worker;
    final HeadStarts headStarts;
    final Recorder recorder;
    final Takeover takeover;
    final Headroom headroom;
    final Ingest ingest;
    final Queries queries;
    final Casework casework;
    final Pulse pulse = new Pulse();
    final Backtester backtester;
    final Follower follower;
    final FeedServer feedServer;
    final ParcelPost parcels;
    final ArchiveBound archiveBound;
    final PrometheusRegistry metrics = new PrometheusRegistry();
    final Traffic traffic;
    final Gauges gauges;
    final Intake intake;
    final OperationReporter operations;
    final Controls controls;
    final RoomMaker roomMaker;
    final Readiness readiness;

    Parts(ClusterConfig config, int id, Machine machine, UnaryOperator<Check> fitting, Follower.Listener feed) {
        this.id = id;
        this.machine = machine;
        leadership = new Leadership(id);
        boolean onlyKeepsLog = config.members().stream().anyMatch(member -> member.id() == id && !member.holdsGraph());
        storage = new Storage(config, id, machine, onlyKeepsLog);
        front = machine.loop("front");
        ledger = new Ledger(storage.restoredFrom.ledger());
        mesh = new Mesh(id, machine.transport());
        presence = new Presence(front, mesh, ledger, leadership);

        var stores = storage.stores;
        var keys = stores.keys();
        var kept = new Kept(stores.facts(), stores.cutoffs());
        var accounts = new AccountLookup(keys, kept.of(stores.edges()), kept);
        var readers = new Readers(keys, kept.of(stores.edges()), kept, storage.copies::whole);
        var slowLoop = machine.loop("slow");
        hardSearches = new HardSearches(keys, slowLoop, machine.heap());
        var mules = new MuleCheck(
                keys,
                stores.edges(),
                kept,
                storage.copies::tenure,
                Thresholds.DEFAULT,
                Optional.of(new FilterFiles(machine.disk(), config.id().toString())),
                hardSearches,
                machine.heap(),
                ledger::format,
                () -> storage.copies.whole().stream()
                        .mapToObj(stores.edges()::largestAccounts)
                        .flatMapToLong(LongStream::of));
        var lists = new ListCache(keys, machine.cacheLimits());
        stores.edges().leaveMemory(lists::bytes);
        var suite = new Checks(keys, stores.edges(), kept, hardSearches, lists, mules);
        var rings = suite.rings();
        var allChecks = suite.all().stream().map(fitting).toList();
        checks = onlyKeepsLog ? List.of() : allChecks;
        // With many nodes a round waits for the slowest of a dozen answers, so none may wait behind a search's long
        // step.
        int answerOnly = config.members().size() >= Placement.MIN_NODES_FOR_ZONES && machine.checkLoops() > 1 ? 1 : 0;
        var quickLoops = IntStream.range(0, answerOnly + machine.checkLoops())
                .mapToObj(i -> machine.loop("check-" + i))
                .toList();
        var readLoops = new Shards.Loops(
                front,
                Optional.of(machine.loop("check-sockets")),
                quickLoops,
                answerOnly,
                slowLoop,
                machine.loop("query"),
                machine.loop("background"),
                IntStream.range(0, machine.diskLoops())
                        .mapToObj(i -> machine.loop("disk-" + i))
                        .toList());
        var questions = questions(stores, kept, allChecks, accounts, readers, onlyKeepsLog);
        shards = new Shards(readLoops, mesh, ledger, presence, storage.copies, questions, machine.incarnation());

        legExchange = new LegExchange(
                readLoops.background(), mesh, rings, () -> ledger.placement().checkers(), presence::isUp);
        FilterExchange.join(
                readLoops.background(),
                mesh,
                mules.filters(),
                () -> ledger.placement().checkers().stream()
                        .filter(presence::isUp)
                        .toList(),
                machine.incarnation());
        legCacheFiles = new LegCacheFiles(
                storage.upkeepLoop, machine.disk(), config.id().toString(), rings);

        var pace = machine.pace();
        int nodes = ledger.placement().members().size();
        uplink = new Uplink(
                front,
                new Detours(front, mesh, ledger, leadership),
                pace.uplinkGapNanos(),
                pace.uplinkPatienceNanos(nodes, false));
        var deadline = config.deadline();
        outbox = new Outbox(front, uplink, machine.incarnation(), ledger::format, deadline);
        keyring = new Keyring(ledger, outbox, config.adminTokenHash());
        reporter = new Reporter(id, front, ledger, uplink);
        var stages = new Stages(metrics);
        worker = new Worker(
                front, mesh, ledger, uplink, presence, shards.quick(), checks, storage.queue::lagNanos, deadline);
        recorder = new Recorder(front, ledger, uplink, outbox, found -> AlertSink.shardOf(keys, Alert.caseIdOf(found)));
        var helpers = new Helpers(id, () -> ledger.placement().checkers(), presence::canCheck);
        headStarts = new HeadStarts(front, ledger, worker, new LogTail(keys));
        dispatcher = new Dispatcher(front, id, worker, headStarts, helpers, recorder, stages, deadline);
        var comingNeighbours = new ComingNeighbours(front, mesh, ledger, mules.filters());
        outbox.setOwner((transfers, deadlineNanos) -> {
            comingNeighbours.onSent(transfers);
            return dispatcher.onSent(transfers, deadlineNanos);
        });
        worker.setListener(dispatcher);
        takeover = new Takeover(id, ledger, presence, worker, deadline, front.nowNanos());
        clock = new ClusterClock(machine::wallMicros, () -> ledger.placement().seats());
        sequencer = new Sequencer(
                front,
                mesh,
                machine.log(),
                ledger,
                clock,
                presence,
                config.firstFormat(),
                pace.entryGapNanos(nodes, false),
                pace.entriesUnderWay(),
                deadline);
        follower =
                new Follower(front, mesh, machine.log(), ledger, presence, leadership, machine.maxBacklogBytes(), feed);
        var serveLoop = machine.loop("serve");
        storage.watchDisk(serveLoop);
        feedServer = new FeedServer(serveLoop, mesh, machine.log(), follower.recent());
        CatchUpServer.serve(machine.loop("catch-up"), mesh, machine.log(), () -> feedServer.readers().length > 0);
        var parcelLoop = machine.loop("parcels");
        var keepLoop = machine.loop("keep");
        parcels = new ParcelPost(
                new ParcelPost.Node(
                        front,
                        parcelLoop,
                        keepLoop,
                        mesh,
                        ledger,
                        presence,
                        keys,
                        machine.disk(),
                        machine.incarnation(),
                        machine.maxBacklogBytes(),
                        config.rebuildAfter()),
                mules,
                () -> machine.wantsParcels(follower.isBulk()),
                storage.queue::wake);
        var broadcast = new Broadcast(mesh, ledger, follower::feeder, feedServer::readers);
        var poll = new LeaderPoll(front, mesh, ledger, leadership, outbox, clock);
        handOver = new HandOver(
                front, mesh, machine.log(), ledger, presence, poll, follower::isBackedUp, follower::isCatchingUp);
        placementController = new PlacementController(
                front,
                ledger,
                presence,
                sequencer::leads,
                sequencer::propose,
                handOver,
                new DeclaredLosses(machine.disk(), keepLoop),
                config.rebuildAfter());

        rebuildPace = new CopyPace(front.nowNanos());
        var writeLoops = new Rebuilder.Loops(
                storage.writeLoop,
                storage.upkeepLoop,
                machine.loop("fetch"),
                shards.background()::run,
                this::awaitsRoom,
                rebuildPace,
                machine.disk());
        var writerEvents = new WriterEvents(
                reporter,
                checks,
                lists,
                shards,
                stores.cutoffs(),
                () -> onHoldingsChanged(mules),
                readers::onCaseChanged);
        writer = new GraphWriter(id, stores, storage.copies, writeLoops, writerEvents);
        ListQuestions.serve(questions, stores.edges(), rings.thinner());
        var listHost = new ListHost(machine, storage, writer, !onlyKeepsLog);
        listKeeper = new ListKeeper(lists, listHost, machine.disk().memory(), machine.heap(), id);
        checkpointer = new Checkpointer(
                storage.restoredFrom,
                stores,
                machine.disk(),
                writeLoops,
                storage.queue,
                writer,
                new Checkpointer.Pace(machine.checkpointEvery(), machine.recentBytesToSeal(), machine.heap()));
        checkpointer.alsoSave(mules::save);

        upgrade = new Upgrade(
                new Upgrade.Node(
                        config.id(), front, ledger, presence, storage.queue, storage.copies, writer, checkpointer),
                machine::loop,
                mesh,
                stores,
                machine.pageSize(),
                machine.disk());

        comingFlags =
                new ComingFlags(front, mesh, mules, () -> ledger.placement().checkers(), presence::canCheck);
        var payees = new PayeeCheck(keys, front, ledger, shards.quick().getFirst(), onlyKeepsLog ? null : mules);
        var lookup = new TransferLookup(keys, ledger, shards.front(), payees::isInDoubt);
        headroom = new Headroom(id, ledger, presence, outbox, machine.maxBacklogBytes(), machine::isHeapNearlyFull);
        ingest = new Ingest(
                front,
                ledger,
                outbox,
                new Amendments(front, ledger, outbox, comingFlags, parcels.packer(), keyring::adminTokenHash),
                headroom,
                new Admission(front, mesh, broadcast, ledger, hardSearches, presence, deadline),
                lookup);
        var inquiries = new Inquiries(front, ledger, outbox, shards.query(), machine.heap());
        casework = new Casework(readers, inquiries, new Casework.Front(front, ledger, pulse, ExpiryPause.of(config)));
        queries = new Queries(keys, inquiries, lookup, accounts, new RowHistory(keys, kept));
        backtester = new Backtester(
                keys,
                stores.edges(),
                kept,
                storage.copies,
                inquiries,
                shards.background(),
                machine.heap(),
                mesh::format);
        backtester.serve(questions);
        traffic = new Traffic(metrics, front, stages);
        gauges = new Gauges(metrics, id, ledger, presence, storage.room::outlook);
        var shown = new PartMetrics(new Meters(metrics));
        shown.showHardChecks(hardSearches::status, hardSearches::totals);
        shown.showLists(lists);
        shown.showEdges(stores.edges()::memory);
        shown.showReads(shards);
        machine.showCosts(metrics);
        gauges.watch(ingest);
        gauges.watch(clock, front::nowNanos);
        gauges.watch(placementController, storage.room::outlook);
        archiveBound = new ArchiveBound(ledger, presence, sequencer::propose, machine.entriesForArchives());
        gauges.watch(archiveBound);
        shown.showFailures(shards.failureLog());
        intake = traffic.watch(ingest);
        var holds = new Holds(front, mesh, ledger, checkpointer.eraser());
        var proposer = new Proposer(uplink);
        var archiveDesk = new ArchiveDesk(new ArchiveDesk.Node(
                config.id().toString(), front, keepLoop, ledger, machine.log(), machine.disk(), inquiries, proposer));
        roomMaker = new RoomMaker(id, ledger, presence, checkpointer.eraser(), proposer);
        operations = new OperationReporter(front, machine.disk(), keepLoop, ledger, keyring, proposer);
        backupPace = new CopyPace(front.nowNanos());
        controls = new NodeControls(
                config,
                keyring,
                inquiries,
                machine.log(),
                presence,
                placementController,
                proposer,
                operations,
                archiveDesk,
                holds,
                new PageTurns(front, backupPace),
                parcels.packer(),
                () -> clock.offsetsMicros(front.nowNanos()));
        readiness = new Readiness(
                id,
                machine,
                ledger,
                presence,
                front::nowNanos,
                outbox,
                follower,
                writer,
                checkpointer,
                placementController,
                parcels,
                checks);

        updateStatus();
    }

    /** On the front loop. */
    void updateStatus() {
        var status = parcels.owesAny() ? ownStatus().asOwingParcels() : ownStatus();
        status = storage.room.pausesCopies() ? status.asPausingCopies() : status;
        presence.hear(checkpointer.isSettling() ? status.asSettling() : status);
        listKeeper.startIfNeeded(shards.background().loop());
    }

    private boolean awaitsRoom(long memoryBytes) {
        return machine.awaitsRoom()
                || storage.room.stopsFetch(
                        memoryBytes,
                        writer.hasCaughtUp(),
                        storage.restoredFrom.ledger().index() == 0);
    }

    private void onHoldingsChanged(MuleCheck mules) {
        checkpointer.onHoldingsChanged();
        // By then the copies show the change.
        storage.writeLoop.execute(mules::lookForHubs);
    }

    private Questions questions(
            GraphWriter.Stores stores,
            Kept kept,
            List<Check> checks,
            AccountLookup accounts,
            Readers readers,
            boolean onlyKeepsLog) {
        var questions = new Questions();
        new ShardPages(stores, machine.pageSize()).serve(questions);
        if (onlyKeepsLog) {
            // It keeps none of the checks' state, so a copy that is lent to it is only there to be copied.
            questions.answerNoFurtherKinds();
        }
        checks.forEach(check -> check.serve(questions));
        accounts.serve(questions);
        var rowHistory = new RowHistory(stores.keys(), kept);
        ImportQueries.serve(rowHistory, questions);
        ConflictQueries.serve(rowHistory, questions);
        new RowSink(kept).serve(questions);
        new AlertSink(kept).serve(questions);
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
        int[] whole = storage.copies.whole().stream().toArray();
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
                whole,
                durable.shards(),
                storage.room.freeDiskBytes(),
                storage.room.shortage(),
                storage.room.spareShards(whole.length),
                !machine.isWarm(),
                presence.reachesEveryShard(),
                log.counts() ? machine.log().seats() : List.of());
    }
}
