package ringwatch.node;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Retention;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.placement.PlacementController;
import ringwatch.cluster.placement.Resize;
import ringwatch.cluster.placement.Resizer;
import ringwatch.pipeline.retention.Forgetting;
import ringwatch.pipeline.retention.Holds;
import ringwatch.serve.Controls;
import ringwatch.serve.backup.Cursor;
import ringwatch.serve.backup.Part;
import ringwatch.serve.backup.Snapshot;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;

/** Passes an operator's wishes to the parts of a node. */
final class NodeControls implements Controls {
    private final ClusterConfig config;
    private final Keyring keyring;
    private final Inquiries inquiries;
    private final ReplicatedLog log;
    private final Presence presence;
    private final PlacementController placementController;
    private final Resizer resizer;
    private final Holds holds;

    NodeControls(
            ClusterConfig config,
            Keyring keyring,
            Inquiries inquiries,
            ReplicatedLog log,
            Presence presence,
            PlacementController placementController,
            Resizer resizer,
            Holds holds) {
        this.holds = holds;
        this.resizer = resizer;
        this.log = log;
        this.presence = presence;
        this.placementController = placementController;
        this.config = config;
        this.keyring = keyring;
        this.inquiries = inquiries;
    }

    @Override
    public CompletableFuture<Read<Snapshot>> snapshot() {
        holds.renew();
        return inquiries.ofLedger(
                ledger -> Snapshot.of(config.withAdminTokenHash(keyring.adminTokenHash()), ledger.state()));
    }

    @Override
    public CompletableFuture<Read<Part>> part(Cursor cursor) {
        holds.renew();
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
    public CompletableFuture<Read<Forgetting>> retention(UnaryOperator<Retention> change) {
        return inquiries.ofLedger(ledger -> Forgetting.of(ledger, change));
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
    public Set<Integer> seated() {
        return presence.seated();
    }

    @Override
    public CompletableFuture<Read<Placement>> resize(Resize resize) {
        return inquiries
                .ofLedger(ledger -> {
                    resizer.propose(resize, ledger.placement());
                    return ledger.placement();
                })
                .thenCompose(_ -> placement());
    }
}
