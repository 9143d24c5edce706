package ringwatch.node;

import java.util.List;
import java.util.function.Consumer;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.Alerted;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Rows;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.casework.LateReleases;

/**
 * The stages of a transfer, in their order. Each begins when a committed entry shows that the one before has ended, and ends
 * by offering something to the leader, whose {@code Sequencer} puts it in a later entry. Owned by the front loop.
 *
 * <ol>
 *   <li>{@code Ingest} lets it in, and the {@code Outbox} offers its batch. {@code HeadStarts} begins its searches.
 *   <li><b>Saved.</b> The {@code GraphWriter} enters it in this node's shards, and the {@code Reporter} says so. The leader's
 *       {@code Announcer} makes a notice of the reports.
 *   <li><b>Announced.</b> On the node that took it, the {@code Dispatcher} has a {@code Worker} check it, and the
 *       {@code Recorder} offers the verdict or the timeout.
 *   <li><b>Decided.</b> That node's {@code Replies} answers the sender, and the writers store the row and the alerts.
 * </ol>
 */
final class Pipeline {
    /** A node that has left is heard for this long, in which it answers the requests that it has and its clients move on. */
    private static final long FAREWELL_NANOS = Nanos.seconds(10);

    private final Parts parts;
    private final Machine machine;
    private final Ledger ledger;
    private final LateReleases lateReleases;
    private boolean isReplaying = true;

    Pipeline(Parts parts, LateReleases lateReleases) {
        this.lateReleases = lateReleases;
        this.parts = parts;
        this.machine = parts.machine;
        this.ledger = parts.ledger;
    }

    /** From now on entries are news. */
    void onCaughtUp() {
        isReplaying = false;
    }

    void apply(Envelope.Opened entry) {
        boolean beginsTerm = entry.term() > ledger.term();
        var changes = ledger.apply(entry);
        if (beginsTerm && !isReplaying) {
            nameSeats();
        }
        var portions = parts.parcels.order(changes);
        parts.storage.queue.add(portions::hasCome, () -> {
            parts.writer.fetchNothingBefore(portions.releasedThrough());
            parts.writer.write(entry.index(), portions.fill(changes));
            parts.follower.release(entry);
        });
        observe(entry, changes);
        lateReleases.onChanges(changes);
        for (var change : changes) {
            switch (change) {
                case Change.Accepted saved -> {
                    parts.headStarts.onSaved(saved.events());
                    saved.events().forEachPlain(parts.casework.caseIndexes()::onSaved);
                    parts.outbox.onAccepted(saved);
                    parts.checks.forEach(check -> check.onSaved(saved.events()));
                }
                case Change.Announced notice -> {
                    tellChecks(notice.through(), notice.events());
                    parts.worker.onAnnounced();
                    parts.dispatcher.onAnnounced(notice);
                    parts.ingest.onAnnounced(notice);
                }
                case Rows rows -> answerOwn(rows);
                case Change.Signed signed -> parts.casework.waits().onSaved(signed.changes());
                case Alerted _, Change.Reported _, Change.Opened _ -> {} // Only the writer has work to do.
                case Change.OutOfTurn(var batch) -> parts.outbox.onOutOfTurn(batch);
                case Change.Lapsed(var batch) -> parts.outbox.onLapsed(batch);
                case Change.Placed placed -> onPlaced(placed);
                case Change.Trimmed(long throughIndex) -> machine.log().trim(throughIndex);
            }
        }
    }

    /** Comes before any check that the notice allows. */
    void tellChecks(long through, List<Saved> events) {
        long index = ledger.index();
        Consumer<Consumer<Reads>> background = work -> parts.shards.front().run(new Job(index), work);
        parts.checks.forEach(check -> check.onNotice(through, events, background));
    }

    private void answerOwn(Rows rows) {
        for (int i = 0; i < rows.size(); i++) {
            if (parts.dispatcher.onDecided(rows.position(i), rows.timedOut(i))) {
                parts.ingest.onDecided(rows.get(i).row());
            }
        }
    }

    private void onPlaced(Change.Placed placed) {
        machine.transport().meet(placed.placement().members());
        parts.readiness.onPlaced(placed.placement());
        var left = placed.placement().left();
        if (!left.isEmpty()) {
            parts.front.after(isReplaying ? 0 : FAREWELL_NANOS, () -> machine.closePortsTo(left));
        }
        if (!isReplaying) {
            tellLog();
        }
    }

    /** Once this node has caught up, and at each placement from then on. */
    void tellLog() {
        nameSeats();
        machine.log().remember(ledger.term(), ledger.index(), ledger.placement().staying());
    }

    private void nameSeats() {
        machine.log()
                .seat(
                        ledger.term(),
                        ledger.placement().seatedMembers(),
                        ledger.placement().sites());
    }

    /** For the parts that only count entries, or pace themselves by them. */
    private void observe(Envelope.Opened entry, List<Change> changes) {
        parts.sequencer.onApplied(entry, parts.follower.isBulk());
        parts.placementController.onApplied(entry);
        parts.checkpointer.onLogTime(entry.wallMicros());
        parts.pulse.onApplied(entry.wallMicros(), changes);
        parts.storage.room.inflow.onChanges(changes, !parts.writer.hasCaughtUp());
        if (parts.checkpointer.isSettling()) {
            parts.storage.room.inflow.onUpheaval();
        }
        if (!isReplaying) {
            parts.traffic.onChanges(changes);
        }
    }
}
