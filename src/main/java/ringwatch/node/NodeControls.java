package ringwatch.node;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Operation;
import ringwatch.base.model.Retention;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.mesh.Releases;
import ringwatch.cluster.parcel.Packer;
import ringwatch.cluster.placement.PlacementController;
import ringwatch.cluster.placement.Resize;
import ringwatch.cluster.uplink.Proposer;
import ringwatch.pipeline.retention.Forgetting;
import ringwatch.pipeline.retention.Holds;
import ringwatch.serve.Controls;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.archive.ArchiveDesk;
import ringwatch.serve.archive.Request;
import ringwatch.serve.backup.Cursor;
import ringwatch.serve.backup.PageTurns;
import ringwatch.serve.backup.Part;
import ringwatch.serve.backup.Snapshot;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;

/** Passes an operator's wishes to the parts of a node. */
record NodeControls(
        ClusterConfig config,
        Keyring keyring,
        Inquiries inquiries,
        ReplicatedLog log,
        Presence presence,
        PlacementController placementController,
        Proposer proposer,
        OperationReporter operations,
        ArchiveDesk archiveDesk,
        Holds holds,
        PageTurns pageTurns,
        Packer packer,
        Supplier<Map<Integer, Long>> clockOffsets)
        implements Controls {
    /** Each is a trip through the log, so together they take a few seconds. */
    private static final int TRIES = 200;

    private static final long PAUSE_NANOS = Nanos.seconds(2);

    @Override
    public CompletableFuture<Read<Snapshot>> snapshot() {
        holds.renew();
        return snapshot(TRIES);
    }

    /** A snapshot has all unannounced rows in it, so it waits for a moment at which none lies in a parcel. */
    private CompletableFuture<Read<Snapshot>> snapshot(int tries) {
        return inquiries
                .ofLedger(ledger -> Optional.of(ledger)
                        .filter(_ -> ledger.parcels().areAllAnnounced())
                        .map(_ -> Snapshot.of(config.withAdminTokenHash(keyring.adminTokenHash()), ledger.state())))
                .thenCompose(read -> switch (read) {
                    case Read.Found<Optional<Snapshot>>(var taken)
                    when taken.isPresent() -> CompletableFuture.completedFuture(new Read.Found<>(taken.get()));
                    case Read.Unavailable<?>(String cause) ->
                        CompletableFuture.completedFuture(new Read.Unavailable<>(cause));
                    default -> snapshotLater(tries - 1);
                });
    }

    private CompletableFuture<Read<Snapshot>> snapshotLater(int tries) {
        packer.pauseAll();
        return tries > 0
                ? snapshot(tries)
                : CompletableFuture.completedFuture(new Read.Unavailable<>("Imported rows wait for their notice"));
    }

    @Override
    public void putOffErasing() {
        holds.renew();
    }

    @Override
    public CompletableFuture<Read<Part>> part(Cursor cursor) {
        holds.renew();
        return pageTurns.read(() -> read(cursor));
    }

    private CompletableFuture<Read<Part>> read(Cursor cursor) {
        return inquiries.ofShards((moment, reads, done) -> {
            if (cursor.shard() < 0
                    || cursor.shard() >= config.shards()
                    || cursor.horizon().announcedThrough() > moment.announcedThrough()) {
                done.accept(new Read.Missing<>());
            } else {
                cursor.read(reads, part -> done.accept(new Read.Found<>(part)));
            }
        });
    }

    @Override
    public CompletableFuture<Answer> archive(Request request) {
        return archiveDesk.answer(request);
    }

    @Override
    public CompletableFuture<Read<Forgetting>> retention(UnaryOperator<Retention> change) {
        return inquiries.ofLedger(ledger -> Forgetting.of(ledger, presence, change));
    }

    @Override
    public boolean declareLost(int node) {
        if (presence.statuses().anyMatch(status -> status.id() == node)) {
            return false;
        }
        log.declareLost(node);
        placementController.declareLost(node);
        return true;
    }

    @Override
    public CompletableFuture<Read<Placement>> placement() {
        return inquiries.ofLedger(Ledger::placement);
    }

    @Override
    public Set<Integer> declaredLost() {
        return placementController.declaredLost();
    }

    @Override
    public boolean logMayWaitFor(int node) {
        return log.mayWaitFor(node);
    }

    @Override
    public CompletableFuture<Read<Clocks>> clocks() {
        return inquiries.ofLedger(ledger ->
                new Clocks(ledger.stamps().standing(), ledger.placement().seats(), clockOffsets.get()));
    }

    @Override
    public CompletableFuture<Read<Clocks>> resetStamps(long lastStampMicros, String tokenHash) {
        return inquiries
                .ofLedger(_ -> {
                    order(new Event.Operated(new Operation.ClockReset(lastStampMicros)), null, tokenHash);
                    return lastStampMicros;
                })
                .thenCompose(_ -> clocks());
    }

    /** It looks again until each silent node has answered, or has been silent for longer than a pause. */
    @Override
    public CompletableFuture<Read<Releases>> releases() {
        return inquiries
                .ofLedger(ledger -> Releases.of(ledger, presence))
                .thenCompose(read -> read instanceof Read.Found<Releases>(var now)
                                && now.nodes().stream().anyMatch(this::mayBePausing)
                        ? releases()
                        : CompletableFuture.completedFuture(read));
    }

    private boolean mayBePausing(Releases.OfNode node) {
        return node.version() == null
                && presence.awayNanos(node.id()) < config.deadline().stretch(PAUSE_NANOS);
    }

    @Override
    public CompletableFuture<Read<Releases>> raiseFormat() {
        return raiseFormat(TRIES);
    }

    /** A wish may be lost, be overtaken by the barrier after it, or reach a leader that has yet to hear of a node's release. */
    private CompletableFuture<Read<Releases>> raiseFormat(int tries) {
        return releases().thenCompose(read -> {
            if (tries > 0
                    && read instanceof Read.Found<Releases>(var now)
                    && now.format() < now.newestFormat()
                    && now.objectionTo(now.newestFormat()).isEmpty()) {
                presence.tellLeader(new Releases.Raise(now.newestFormat()));
                return raiseFormat(tries - 1);
            }
            return CompletableFuture.completedFuture(read);
        });
    }

    @Override
    public Set<Integer> seated() {
        return presence.seated();
    }

    @Override
    public CompletableFuture<Read<Placement>> resize(Resize resize, String tokenHash) {
        return inquiries
                .ofLedger(ledger -> {
                    var current = ledger.placement();
                    if (!resize.isMetBy(current)
                            && resize.objection(current, declaredLost()).isEmpty()) {
                        order(resize.asEvent(current), resize.applyTo(current), tokenHash);
                    }
                    return current;
                })
                .thenCompose(_ -> placement());
    }

    @Override
    public CompletableFuture<Read<Boolean>> noteBackup(String id, String tokenHash) {
        return inquiries
                .ofLedger(_ -> {
                    order(new Event.BackupBegan(id), null, tokenHash);
                    return id;
                })
                .thenCompose(_ -> inquiries.ofLedger(ledger -> ledger.hasBegunBackup(id)));
    }

    @Override
    public void noteLoss(Operation.Loss loss, String tokenHash) {
        operations.report(loss, asLogged(tokenHash));
    }

    private void order(Event event, @Nullable Placement placement, String tokenHash) {
        proposer.propose(new Proposal.Ordered(event, placement, asLogged(tokenHash)));
    }

    private @Nullable String asLogged(String tokenHash) {
        return tokenHash.equals(keyring.adminTokenHash()) ? null : tokenHash;
    }
}
