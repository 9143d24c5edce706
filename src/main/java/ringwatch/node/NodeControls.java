package ringwatch.node;

import java.util.concurrent.CompletableFuture;
import ringwatch.backup.Cursor;
import ringwatch.backup.Part;
import ringwatch.backup.Snapshot;
import ringwatch.config.ClusterConfig;
import ringwatch.sink.Inquiries;
import ringwatch.sink.Read;

/** Passes an operator's wishes to the parts of a node. */
final class NodeControls implements Controls {
    private final ClusterConfig config;
    private final Inquiries inquiries;

    NodeControls(ClusterConfig config, Inquiries inquiries) {
        this.config = config;
        this.inquiries = inquiries;
    }

    @Override
    public CompletableFuture<Read<Snapshot>> snapshot() {
        return inquiries.ofLedger(ledger -> Snapshot.of(config, ledger.state()));
    }

    @Override
    public CompletableFuture<Read<Part>> part(Cursor cursor) {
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
}
