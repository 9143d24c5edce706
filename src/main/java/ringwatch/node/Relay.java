package ringwatch.node;

import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Invariant;
import ringwatch.base.wire.Formats;
import ringwatch.cluster.feed.Follower;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.FormatHistory;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.LedgerState;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.mesh.Presence;
import ringwatch.pipeline.write.Scrubber;
import ringwatch.serve.casework.Expiry;
import ringwatch.serve.casework.LateReleases;
import ringwatch.serve.casework.OwnResolutions;

/** Starts a node's parts, feeds the {@link Pipeline} from the log, and gives the parts their ticks. Owned by the front loop. */
final class Relay implements Follower.Listener {
    /** For what only people read. */
    private static final long GAUGES_NANOS = Nanos.millis(250);

    private final Parts parts;
    private final Machine machine;
    private final Ledger ledger;
    private final Pipeline pipeline;
    private final Expiry expiry;
    private final LateReleases lateReleases;
    private final Rush rush;
    private final Rush busy = new Rush(Pace.BUSY_NODE_RATE);

    /** As at this start, when the uplink chose its way of sending. */
    private final int firstNodes;

    private IntConsumer formatListener = _ -> {};
    private int format = Formats.WRITTEN.oldest();
    private boolean begun;

    /** The wiring is given this relay, as the listener to the log. */
    Relay(Function<Follower.Listener, Parts> wiring) {
        parts = wiring.apply(this);
        machine = parts.machine;
        ledger = parts.ledger;
        rush = new Rush(machine.rushRate());
        firstNodes = ledger.placement().members().size();
        var host = new OwnResolutions.Host(parts.front, ledger, parts.intake, parts.keyring::adminTokenHash);
        expiry = new Expiry(parts.casework, host, parts.sequencer::leads);
        lateReleases = new LateReleases(
                parts.casework,
                host,
                parts.id,
                parts.presence::canCheck,
                () -> parts.clock.read(parts.front.nowNanos()).micros(),
                parts.storage.queue::lagNanos,
                parts.ingest::isBusy,
                machine.heap());
        pipeline = new Pipeline(parts, lateReleases);
    }

    Parts parts() {
        return parts;
    }

    void onFormat(IntConsumer listener) {
        formatListener = listener;
    }

    /** From any thread. */
    void start() {
        reach(ledger.format());
        machine.transport().meet(ledger.placement().members());
        parts.leadership.onChange(() -> parts.front.execute(this::onNewLeader));
        parts.mesh.open();
        machine.log().onChange(() -> {
            parts.feedServer.onLogChanged(parts.follower::onLogChanged);
            parts.sequencer.wake();
        });
        parts.front.execute(() -> {
            if (ledger.index() > 0) {
                beginFromCheckpoint();
            }
            parts.follower.onLogChanged();
            parts.placementController.start();
            if (!parts.checks.isEmpty()) {
                parts.legCacheFiles.start();
                parts.legExchange.start();
            }
            new Scrubber(parts.storage.upkeepLoop, parts.storage.stores).start();

            parts.front.every(Presence.TICK_NANOS, this::tick);
            parts.front.every(GAUGES_NANOS, () -> {
                parts.gauges.tick(parts.front.nowNanos());
                parts.roomMaker.tick(parts.front.nowNanos());
            });
        });
    }

    @Override
    public void onLedgerCopy(LedgerState state) {
        reach(FormatHistory.formatOf(state));
        ledger.load(state);
        machine.transport().meet(state.placement().members());
        machine.closePortsTo(state.placement().left());
        begin(new BitSet());
    }

    @Override
    public void onEntry(Envelope.Opened entry) {
        beginFromCheckpoint();
        reach(entry.format());
        pipeline.apply(entry);
    }

    /** Comes before the ledger takes anything of the format. */
    private void reach(int next) {
        if (next > format) {
            format = Formats.requireKnown(next, "The cluster");
            formatListener.accept(next);
            parts.mesh.writeIn(next);
        }
    }

    /** The mesh and the log are open before the start's own task is queued, so an entry may come first. */
    private void beginFromCheckpoint() {
        if (!begun) {
            begin(parts.storage.restoredFrom.whole());
        }
    }

    /** An empty node begins only when it knows whether it starts from the log's first entry or from a copy of the ledger. */
    private void begin(BitSet wholeShards) {
        Invariant.check(!begun, "a node begins once", ledger.index());
        begun = true;
        var state = ledger.state();
        parts.casework.waits().beginAfter(ledger.lastPosition());
        parts.casework.caseIndexes().beginAfter(ledger.lastPosition());
        lateReleases.beginAfter(ledger.lastPosition());
        pipeline.tellChecks(state.announcedThrough(), List.of());
        var unannounced = SavedEvents.unannouncedIn(state);
        var portions = parts.parcels.begin(unannounced, wholeShards);
        parts.storage.queue.add(
                portions::hasCome, () -> parts.writer.begin(state, wholeShards, portions.fill(unannounced)));
        parts.outbox.barrier(() -> {
            pipeline.onCaughtUp();
            parts.handOver.onCaughtUp();
            // How far earlier starts erased is not stored, but it was no further than any node may now.
            parts.storage.stores.cutoffs().onErased(ledger.state().erasable().since());
            parts.upgrade.openWriter();
            pipeline.tellLog();
            parts.readiness.warmTheLog();
        });
    }

    /** Transfers are waiting for this news, so it does not wait for a tick. */
    private void onNewLeader() {
        if (parts.leadership.current().node() == parts.id) {
            parts.updateStatus();
            parts.presence.tellAll();
        }
        if (begun) {
            parts.outbox.tick();
            parts.reporter.tick();
            parts.recorder.tick();
        }
    }

    private void tick() {
        if (parts.outbox.isInTouch()) {
            parts.parcels.tick();
            parts.operations.tick();
        }
        boolean wasReady = parts.presence.isUp(parts.id);
        parts.updateStatus();
        if (parts.presence.isUp(parts.id) != wasReady) {
            parts.presence.tellAll();
        }
        parts.presence.tick();
        parts.follower.tick();
        parts.sequencer.wake();
        parts.handOver.setStandsStill(parts.placementController.standsStill(parts.id));
        parts.handOver.tick();
        if (parts.sequencer.leads()) {
            parts.archiveBound.enforce(parts.front.nowNanos());
        }
        parts.comingFlags.tick();
        parts.ingest.tick();
        if (begun) {
            parts.outbox.tick();
            parts.reporter.tick();
            parts.dispatcher.tick();
            parts.recorder.tick();
            parts.takeover.tick(parts.front.nowNanos());
            parts.checkpointer.tick(ledger);
            var owed = ledger.owed();
            for (var pace : List.of(parts.rebuildPace, parts.backupPace)) {
                pace.tick(parts.front.nowNanos(), owed.size(), owed.liveTransfers(), !parts.follower.isCatchingUp());
            }
            setPace();
            expiry.tick();
            lateReleases.tick();
            parts.casework.waits().tick();
        }
    }

    private void setPace() {
        int nodes = ledger.placement().members().size();
        for (var load : List.of(rush, busy)) {
            load.tick(parts.front.nowNanos(), ledger.owed().liveTransfers(), nodes);
        }
        var pace = machine.pace();
        parts.sequencer.setGap((rush.isOn() ? 2 : 1) * pace.entryGapNanos(firstNodes, busy.isOn()));
        parts.uplink.setPatience(pace.uplinkPatienceNanos(firstNodes, busy.isOn()));
        parts.headStarts.setSparing(rush.isOn());
    }
}
