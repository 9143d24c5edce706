package ringwatch.store.edges;

import java.io.ByteArrayOutputStream;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.EdgeStore.Page;
import ringwatch.store.Ref;

/** Changes announced edges of one shard, which only an upgrade does, on a store that no other thread uses. */
public final class ShardEdit {
    private static final int EDGES_AT_ONCE = 1 << 20;

    private static final int EDGES_PER_LOOK = 1 << 16;

    private record Edge(long account, Direction direction, long other, long amount, long time, long ref) {}

    private final EdgeStore store;
    private final int shard;
    private final long announcedThrough;
    private final List<Edge> added = new ArrayList<>();

    public ShardEdit(EdgeStore store, int shard, long announcedThrough) {
        this.store = store;
        this.shard = shard;
        this.announcedThrough = announcedThrough;
    }

    /** Visits the ref of each of a shard's edges. This alone is safe beside other threads. */
    public static void forEachRef(EdgeStore store, int shard, long announcedThrough, LongConsumer visitor) {
        forEachPage(store, shard, announcedThrough, EDGES_PER_LOOK, edges -> {
            for (int i = 0; i < edges.size(); i++) {
                visitor.accept(edges.ref(i));
            }
        });
    }

    /** Takes out the edges of some positions. All the others pass through memory, packed. */
    public void remove(LongPredicate position) {
        var kept = new ArrayList<Page>();
        forEachPage(store, shard, announcedThrough, EDGES_AT_ONCE, edges -> kept.add(without(edges, position)));
        store.drop(shard);
        load(kept);
    }

    /** In any order of positions. The store has it after {@link #finish}. */
    public void add(long account, Direction direction, long other, long amountMinor, long timeMicros, long ref) {
        added.add(new Edge(account, direction, other, amountMinor, timeMicros, ref));
        if (added.size() == EDGES_AT_ONCE) {
            finish();
        }
    }

    public void finish() {
        var scratch = new ShardStates(1);
        var writer = new RecentWriter(scratch, 0);
        added.sort(Comparator.comparingLong(Edge::ref));
        added.forEach(
                edge -> writer.add(0, edge.account, edge.direction, edge.other, edge.amount, edge.time, edge.ref));
        added.clear();
        long maxRef = Shard.lastRefOf(announcedThrough);
        load(List.of(Pages.write(scratch.get(0).sources(), maxRef, new byte[0], EDGES_AT_ONCE)));
    }

    private static void forEachPage(EdgeStore store, int shard, long through, int maxEdges, Consumer<Run> visitor) {
        byte[] from = {};
        do {
            var page = store.page(shard, through, from, maxEdges);
            visitor.accept(Pages.read(page));
            from = page.next();
        } while (from.length > 0);
    }

    private void load(List<Page> pages) {
        var loader = store.load(shard);
        pages.forEach(loader::append);
        loader.finish();
    }

    private static Page without(Run edges, LongPredicate position) {
        var bytes = new ByteArrayOutputStream();
        var writer = new RunWriter(block -> bytes.writeBytes(block.toArray(ValueLayout.JAVA_BYTE)), edges.room());
        for (var merge = new Merge(List.of(edges), Merge.Place.FIRST, 0, Shard.MAX_REF); !merge.exhausted(); ) {
            if (position.test(Ref.position(merge.ref()))) {
                merge.advance();
            } else {
                writer.copy(merge, 1);
            }
        }
        writer.finish();
        return new Page(bytes.toByteArray(), new byte[0]);
    }
}
