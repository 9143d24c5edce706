package ringwatch.node;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import ringwatch.cluster.Follower;
import ringwatch.cluster.Job;
import ringwatch.cluster.Reads;
import ringwatch.ledger.Alerted;
import ringwatch.ledger.Change;
import ringwatch.ledger.Envelope;
import ringwatch.ledger.Ledger;
import ringwatch.ledger.LedgerState;
import ringwatch.ledger.Rows;
import ringwatch.loop.Nanos;
import ringwatch.model.Saved;
import ringwatch.write.Scrubber;

/**
 * Drives a node's parts: it applies each committed entry to the ledger, passes what it meant to the parts that care, and
 * gives them their ticks. Owned by the front loop.
 */
final class Relay implements Follower.Listener {
    private static final long TICK_NANOS = Nanos.millis(10);

    private final Parts parts;
    private final Machine machine;
    private final Ledger ledger;
    private boolean begun;
    private boolean caughtUp;

    /** The wiring is given this relay, as the listener to the log. */
    Relay(Function<Follower.Listener, Parts> wiring) {
        parts = wiring.apply(this);
        machine = parts.machine;
        ledger = parts.ledger;
    }

    Parts parts() {
        return parts;
    }

    /** From any thread. */
    void start() {
        machine.transport().meet(ledger.placement().members());
        parts.leadership.onChange(() -> parts.front.execute(this::onNewLeader));
        parts.mesh.open();
        machine.log().onChange(() -> {
            parts.follower.onLogChanged();
            parts.feedServer.onLogChanged();
            parts.sequencer.wake();
        });
        parts.front.execute(() -> {
            if (ledger.index() > 0) {
                begin(parts.storage.restoredFrom.whole());
            }
            parts.follower.onLogChanged();
            parts.steward.start();
            if (!parts.checks.isEmpty()) {
                parts.loreFiles.start();
                parts.legExchange.start();
            }
            new Scrubber(parts.storage.upkeepLoop, parts.storage.stores).start();
            parts.front.every(TICK_NANOS, this::tick);
        });
    }

    @Override
    public void onLedgerCopy(LedgerState state) {
        ledger.load(state);
        machine.transport().meet(state.placement().members());
        begin(new BitSet());
    }

    @Override
    public void onEntries(List<Envelope.Opened> entries) {
        entries.forEach(this::apply);
    }

    /** An empty node begins only when it knows whether it starts from the log's first entry or from a copy of the ledger. */
    private void begin(BitSet wholeShards) {
        begun = true;
        var state = ledger.state();
        tellChecks(state.announcedThrough(), List.of());
        parts.storage.queue.add(() -> parts.writer.begin(state, wholeShards));
        parts.outbox.barrier(() -> {
            caughtUp = true;
            parts.handOver.onCaughtUp();
            // How far earlier starts erased is not stored, but it was no further than any node may now.
            parts.storage.stores.cutoffs().onErased(ledger.state().erasable().since());
            parts.upgrade.openWriter();
            machine.log().seat(ledger.placement().seatedMembers());
            parts.readiness.warmTheLog();
        });
    }

    private void apply(Envelope.Opened entry) {
        if (!begun) {
            begin(parts.storage.restoredFrom.whole());
        }
        var changes = ledger.apply(entry);
        parts.storage.queue.add(() -> {
            parts.writer.write(entry.index(), changes);
            parts.follower.release(entry);
        });
        parts.checkpointer.onLogTime(entry.wallMicros());
        parts.sequencer.onApplied(entry);
        parts.steward.onApplied(entry);
        if (caughtUp) {
            parts.traffic.onChanges(changes);
        }
        changes.forEach(this::pass);
        parts.pulse.onApplied(entry.wallMicros(), changes);
    }

    private void pass(Change change) {
        switch (change) {
            case Change.Accepted accepted -> parts.outbox.onAccepted(accepted);
            case Change.OutOfTurn(var id) -> parts.outbox.onOutOfTurn(id);
            case Change.Announced notice -> {
                tellChecks(notice.through(), notice.events());
                parts.worker.onAnnounced();
                parts.dispatcher.onAnnounced(notice);
                parts.ingest.onAnnounced(notice);
            }
            case Rows rows -> answerOwn(rows);
            case Alerted _ -> {}
            case Change.Placed placed -> {
                machine.transport().meet(placed.placement().members());
                if (caughtUp) {
                    machine.log().seat(placed.placement().seatedMembers());
                }
            }
            case Change.Trimmed(long throughIndex) -> machine.log().trim(throughIndex);
        }
    }

    private void answerOwn(Rows rows) {
        for (int i = 0; i < rows.size(); i++) {
            if (parts.dispatcher.onDecided(rows.position(i), rows.reasons(i))) {
                parts.ingest.onDecided(rows.get(i).row());
            }
        }
    }

    private void tellChecks(long through, List<Saved> events) {
        long index = ledger.index();
        Consumer<Consumer<Reads>> background = work -> parts.shards.slow().run(new Job(index), work);
        parts.checks.forEach(check -> check.onNotice(through, events, background));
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
        boolean wasReady = parts.presence.isUp(parts.id);
        parts.updateStatus();
        if (parts.presence.isUp(parts.id) != wasReady) {
            parts.presence.tellAll();
        }
        parts.presence.tick();
        parts.follower.tick();
        parts.gauges.tick(parts.front.nowNanos());
        parts.sequencer.wake();
        parts.handOver.tick();
        parts.ingest.tick();
        if (begun) {
            parts.outbox.tick();
            parts.reporter.tick();
            parts.dispatcher.tick();
            parts.recorder.tick();
            parts.takeover.tick(parts.front.nowNanos());
            if (!parts.upgrade.isSearching()) {
                parts.checkpointer.tick(ledger);
            }
        }
    }
}
