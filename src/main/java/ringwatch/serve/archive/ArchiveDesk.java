package ringwatch.serve.archive;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.cluster.ledger.Archives;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.parcel.ParcelFiles;
import ringwatch.cluster.uplink.Proposer;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;
import ringwatch.store.Disk;

/** A node's side of an archive. Any thread may call. */
public final class ArchiveDesk {
    private static final int PAGE_BYTES = 2 << 20;
    private static final int MOST_OPEN = 16;

    /** What it needs of its node. {@code diskLoop} may wait for the disk. */
    public record Node(
            String cluster,
            Loop front,
            Loop diskLoop,
            Ledger ledger,
            ReplicatedLog log,
            Disk disk,
            Inquiries inquiries,
            Proposer proposer) {}

    private final Node node;
    private final AtomicInteger open = new AtomicInteger();

    public ArchiveDesk(Node node) {
        this.node = node;
    }

    public CompletableFuture<Answer> answer(Request request) {
        if (!request.cluster().equals(node.cluster)) {
            return CompletableFuture.completedFuture(new Answer.OtherCluster(node.cluster));
        }
        return switch (request.wish()) {
            case Request.Entries(long afterIndex) -> bounded(done -> readEntries(Math.max(0, afterIndex), done));
            case Request.WholeParcel(var parcel) -> bounded(done -> readParcel(parcel, done));
            case Request.Tell(var note) -> tell(note);
        };
    }

    private CompletableFuture<Answer> bounded(Consumer<Consumer<Answer>> read) {
        if (open.get() >= MOST_OPEN) {
            return CompletableFuture.completedFuture(new Answer.Unavailable("too many reads wait for its disk"));
        }
        open.incrementAndGet();
        var result = new CompletableFuture<Answer>();
        read.accept(answer -> {
            open.decrementAndGet();
            result.complete(answer);
        });
        return result;
    }

    private void readEntries(long afterIndex, Consumer<Answer> done) {
        node.front.execute(() -> {
            long ledgerIndex = node.ledger.index();
            long trimmedThrough = node.ledger.parcels().floorIndex();
            node.diskLoop.execute(() -> {
                var entries = node.log.read(afterIndex, PAGE_BYTES) instanceof ReplicatedLog.Entries span
                        ? span.entries()
                        : List.<ReplicatedLog.Entry>of();
                done.accept(new Answer.Page(
                        entries.size() == 1 ? withNext(entries.getFirst()) : entries,
                        entries.stream()
                                        .mapToLong(entry -> entry.bytes().length)
                                        .sum()
                                >= PAGE_BYTES,
                        ledgerIndex,
                        trimmedThrough,
                        node.ledger.placement().seats(),
                        node.log.state().leader()));
            });
        });
    }

    /** The archiver has a page's first entry already, and would stand still at one that fills a page. */
    private List<ReplicatedLog.Entry> withNext(ReplicatedLog.Entry first) {
        return node.log.read(first.index(), 1) instanceof ReplicatedLog.Entries more
                ? Stream.concat(Stream.of(first), more.entries().stream()).toList()
                : List.of(first);
    }

    private void readParcel(Parcel parcel, Consumer<Answer> done) {
        node.diskLoop.execute(() -> node.disk
                .read(ParcelFiles.nameOf(parcel))
                .ifPresentOrElse(
                        file -> done.accept(new Answer.Contents(file)),
                        () -> node.front.execute(() -> done.accept(lacking(parcel)))));
    }

    private Answer lacking(Parcel parcel) {
        var parcels = node.ledger.parcels();
        return new Answer.NoParcel(parcels.isOpen(parcel), node.ledger.index(), parcels.floorIndex());
    }

    private CompletableFuture<Answer> tell(Archives.@Nullable Note note) {
        return node.inquiries
                .ofLedger(_ -> {
                    if (note != null) {
                        node.proposer.propose(new Proposal.Archival(note));
                    }
                    return true;
                })
                .thenCompose(_ -> node.inquiries.<Answer>ofLedger(ledger -> new Answer.Standing(
                        ledger.archives().state(), ledger.placement().members(), ledger.format())))
                .thenApply(read -> read instanceof Read.Unavailable<Answer>(var cause)
                        ? new Answer.Unavailable(cause)
                        : ((Read.Found<Answer>) read).value());
    }
}
