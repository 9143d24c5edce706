package ringwatch.node.upgrade;

import java.util.BitSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.reads.Copies;
import ringwatch.node.upgrade.Findings.Stage;
import ringwatch.pipeline.write.Checkpointer;
import ringwatch.pipeline.write.GraphWriter;
import ringwatch.pipeline.write.ShardPages;
import ringwatch.pipeline.write.WriteQueue;
import ringwatch.store.Disk;

/** Keeps a running node's copies closed while they may hold old names or lack edges, and has it start again if they do. */
public final class Upgrade {
    private static final long POLL_NANOS = Nanos.millis(50);
    private static final long TIDY_NANOS = Nanos.seconds(10);

    /** Ends this start of the node, so that {@link Respelling} can have its stores to itself. */
    public static final class RestartWanted extends RuntimeException {
        RestartWanted() {
            super("The stored names are to be respelt", null, false, false);
        }
    }

    /** What it needs of the node. The loop owns the ledger and the presence. */
    public record Node(
            UUID cluster,
            Loop front,
            Ledger ledger,
            Presence presence,
            WriteQueue queue,
            Copies copies,
            GraphWriter writer,
            Checkpointer checkpointer) {}

    /** What runs on the upgrade's own loop. */
    record Work(
            Loop loop,
            GraphWriter.Stores stores,
            Disk disk,
            NameSearch search,
            ClosedReads reads,
            IntPredicate isStillHeld) {}

    /** How far the writer has come, and the shards that it has without another copy's help. */
    record Written(long index, long announcedThrough, BitSet ownShards) {}

    private final Node node;

    /** Null unless {@link Respelling#prepare} has marked the disk. */
    private final @Nullable Work work;

    private volatile boolean searching;

    public Upgrade(
            Node node,
            Function<String, Loop> loops,
            Mesh mesh,
            GraphWriter.Stores stores,
            ShardPages.Size pageSize,
            Disk disk) {
        this.node = node;
        if (disk.read(Findings.FILE).isEmpty()) {
            work = null;
            return;
        }
        var loop = loops.apply("upgrade");
        work = new Work(
                loop,
                stores,
                disk,
                new NameSearch(node.cluster, loop, mesh, node.ledger, stores, disk),
                new ClosedReads(node, loop, mesh, new ShardPages(stores, pageSize)),
                shard -> node.ledger.placement().shardsOf(mesh.self()).get(shard));
        searching = work.search.findings().stage() != Stage.DONE;
        // After a crash, a shard that was fetched from an upgraded copy would pass for one that never had old names.
        // And edges that were erased would pass for lost.
        node.checkpointer.keepOldStateWhile(() -> searching);
    }

    /** On the front loop, once the ledger has caught up with the log. */
    public void openWriter() {
        if (work == null) {
            node.queue.add(node.writer::open);
        } else if (!searching) {
            open(work);
        } else {
            whenWritten(
                    work,
                    0,
                    written ->
                            work.search.start(written.ownShards, written.announcedThrough, () -> findLostEdges(work)));
        }
    }

    /** Another node may have counted further than this one had come. */
    private void findLostEdges(Work work) {
        long counted = work.search.findings().edgeCounts().stream()
                .mapToLong(EdgeCounts::through)
                .max()
                .orElseThrow();
        node.front.execute(() -> whenWritten(
                work, counted, written -> new LostEdges(work, written).find(() -> onListed(work, written.index))));
    }

    /** On the front loop. It goes on, on the upgrade's, once the writer has a notice that covers the position. */
    private void whenWritten(Work work, long position, Consumer<Written> then) {
        long index = node.ledger.index();
        long announced = node.ledger.announcedThrough();
        if (announced < position) {
            node.front.after(POLL_NANOS, () -> whenWritten(work, position, then));
            return;
        }
        node.queue.add(() -> {
            var written = new Written(index, announced, node.checkpointer.ownShards());
            work.loop.execute(() -> then.accept(written));
        });
    }

    private void onListed(Work work, long index) {
        searching = false;
        if (work.search.findings().isEmpty()) {
            work.search.findings().reach(Stage.DONE);
            node.front.execute(() -> node.queue.add(node.writer::open));
        } else {
            node.front.execute(node.checkpointer::hurry);
            work.loop.every(POLL_NANOS, () -> {
                if (node.checkpointer.durable().index() >= index) {
                    work.search.findings().reach(Stage.LISTED);
                    throw new RestartWanted();
                }
            });
        }
    }

    private void open(Work work) {
        node.queue.add(node.writer::open);
        tidy(work, node.ledger.index());
    }

    /** The lists name accounts past any retention, so they go once no node can need them or replay an old entry. */
    private void tidy(Work work, long index) {
        boolean allUpgraded =
                node.ledger.placement().members().stream().allMatch(member -> node.presence.isUp(member.id()));
        if (allUpgraded && node.ledger.trimmedThrough() >= index) {
            work.loop.execute(work.search.findings()::deletePages);
        } else {
            node.front.after(TIDY_NANOS, () -> tidy(work, index));
        }
    }
}
