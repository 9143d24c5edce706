package ringwatch.pipeline.check.mule.search;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.RecentLegs;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Ref;
import ringwatch.store.Selection;

/** Both whole lists of an account with few edges, four longs for each as in a slice. They answer all that a search asks of its shard. */
record ShortLists(long[] in, long[] out) {
    /** All but a few percent of the payees that are not exempt have fewer. */
    static final int MOST_EDGES = 128;

    @WireId(516)
    record Wanted(long account, int mostEdges, long position) implements Question<Found> {
        Found in(Edges edges) {
            var found = new LongArrayList(16 * STRIDE);
            Edges.Visitor gather = (other, amount, time, ref) -> {
                found.add(other);
                found.add(amount);
                found.add(time);
                found.add(ref);
                return found.size() <= mostEdges * STRIDE;
            };
            if (!edges.scan(account, Direction.IN, position, gather)) {
                return new Found(null);
            }
            long[] in = found.toLongArray();
            boolean isWhole = edges.scan(account, Direction.OUT, position, gather);
            return new Found(
                    isWhole ? new ShortLists(in, Arrays.copyOfRange(found.elements(), in.length, found.size())) : null);
        }
    }

    /** It has none if the account has too many edges. */
    record Found(@Nullable ShortLists lists) {}

    /** From the lists at a base, those at an announced position. Null if they are no longer short. */
    @Nullable
    ShortLists with(RecentLegs recent, long account, long position) {
        var lists = new ShortLists(
                with(in, recent, whole(account, Direction.IN), position),
                with(out, recent, whole(account, Direction.OUT), position));
        return lists.in.length + lists.out.length > 2 * MOST_EDGES * STRIDE ? null : lists;
    }

    void forEach(Edges.Visitor visitor) {
        visit(in, visitor);
        visit(out, visitor);
    }

    List<Edge> select(Selection selection) {
        visit(selection.band().direction() == Direction.IN ? in : out, (other, amount, time, ref) -> {
            selection.offer(other, amount, time, ref);
            return !selection.isComplete();
        });
        return selection.edges();
    }

    private static void visit(long[] edges, Edges.Visitor visitor) {
        for (int at = 0; at < edges.length; at += STRIDE) {
            if (!visitor.visit(edges[at], edges[at + 1], edges[at + 2], edges[at + 3])) {
                return;
            }
        }
    }

    private static long[] with(long[] atBase, RecentLegs recent, Edges.Band band, long position) {
        var added = new LongArrayList();
        recent.find(band, position + 1, added);
        if (added.isEmpty()) {
            return atBase;
        }
        var all = new LongArrayList(atBase.length + added.size());
        all.addElements(0, atBase);
        for (int at = 0; at < added.size(); at += STRIDE) {
            if (!recent.isVoid(Ref.position(added.getLong(at + STRIDE - 1)))) {
                all.addElements(all.size(), added.elements(), at, STRIDE);
            }
        }
        return all.size() == all.elements().length ? all.elements() : all.toLongArray();
    }

    private static Edges.Band whole(long account, Direction direction) {
        return new Edges.Band(account, direction, 1, Transfer.MAX_AMOUNT_MINOR, 0, Transfer.MAX_TIME_MICROS);
    }
}
