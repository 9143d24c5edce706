package ringwatch.node.upgrade;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;
import ringwatch.pipeline.write.ShardPages;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

/** Reads a table from another node, whose copies may still be closed to questions. One read at a time. Owned by the upgrade's loop. */
final class ClosedReads {
    private static final long PATIENCE_NANOS = Nanos.millis(500);

    /** The others may be respelling. After ten minutes without a page they are taken for lost, and this node's copy has to do. */
    private static final int TRIES_BEFORE_OWN_COPY = 1200;

    /** Of a copy that has written the log through {@code index}. */
    @WireId(604)
    record PageWanted(int shard, long index, ShardPages.FactsFrom start) {}

    @WireId(605)
    record PageOf(PageWanted wanted, ShardPages.FactPage page) {}

    private record Read(PageWanted wanted, Consumer<List<Fact>> eachPage, Runnable then) {
        boolean awaits(PageWanted other) {
            return wanted.shard == other.shard
                    && wanted.start.table() == other.start.table()
                    && Arrays.equals(wanted.start.from(), other.start.from());
        }
    }

    private final Upgrade.Node node;
    private final Loop loop;
    private final Mesh mesh;
    private @Nullable Read read;
    private int source;
    private boolean mayReadOwn;

    ClosedReads(Upgrade.Node node, Loop loop, Mesh mesh, ShardPages pages) {
        this.node = node;
        this.loop = loop;
        this.mesh = mesh;
        mesh.listen(PageWanted.class, loop, (from, wanted) -> {
            if (holds(wanted)) {
                var page = pages.factPage(wanted.shard, wanted.start);
                // A shard that moved away meanwhile was being erased.
                if (holds(wanted)) {
                    mesh.send(from, new PageOf(wanted, page), Transport.Way.BACKGROUND);
                }
            }
        });
        mesh.listen(PageOf.class, loop, this::onPage);
    }

    void read(int shard, Table table, long index, Consumer<List<Fact>> eachPage, Runnable then) {
        begin(new Read(new PageWanted(shard, index, new ShardPages.FactsFrom(table, FactKey.NONE)), eachPage, then));
    }

    private boolean holds(PageWanted wanted) {
        return node.copies().writtenIndex() >= wanted.index
                && Arrays.binarySearch(node.checkpointer().durable().shards(), wanted.shard) >= 0;
    }

    private void begin(Read next) {
        read = next;
        ask(next.wanted, 0);
    }

    /** It begins with the copy that last answered. */
    private void ask(PageWanted wanted, int tries) {
        if (read == null || !read.awaits(wanted)) {
            return;
        }
        mayReadOwn |= tries == TRIES_BEFORE_OWN_COPY;
        var copies = node.ledger().placement().copies().get(wanted.shard).stream()
                .filter(copy -> mayReadOwn || copy != mesh.self())
                .toList();
        mesh.send(copies.get(Math.floorMod(copies.indexOf(source) + tries, copies.size())), wanted);
        loop.after(PATIENCE_NANOS, () -> ask(wanted, tries + 1));
    }

    private void onPage(int from, PageOf answer) {
        var last = read;
        if (last == null || !last.awaits(answer.wanted)) {
            return;
        }
        source = from;
        read = null;
        if (!answer.page.isLast()) {
            var next = new ShardPages.FactsFrom(last.wanted.start.table(), answer.page.next());
            begin(new Read(new PageWanted(last.wanted.shard, last.wanted.index, next), last.eachPage, last.then));
        }
        last.eachPage.accept(answer.page.facts().unpack());
        if (answer.page.isLast()) {
            last.then.run();
        }
    }
}
