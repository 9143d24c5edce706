package ringwatch.store.edges;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.OptionalLong;
import ringwatch.store.Direction;
import ringwatch.store.LargeLists;

/** Does the work of {@link LargeLists#visitAccounts}. */
final class AccountPass {
    private static final long LAST_KEY = -1;

    private AccountPass() {}

    static OptionalLong visit(
            List<Source> sources, long fromKey, long maxRef, int mostEdges, int mostOfOne, LargeLists.Accounts visitor) {
        var in = new LongArrayList();
        var out = new LongArrayList();
        var merge = mergeFrom(sources, fromKey, maxRef);
        for (int met = 0; !merge.exhausted() && met < mostEdges; ) {
            long account = merge.account();
            int edges = 0;
            in.clear();
            out.clear();
            for (; !merge.exhausted() && merge.account() == account && edges <= mostOfOne; merge.advance(), edges++) {
                var list = merge.direction() == Direction.IN ? in : out;
                list.add(merge.other());
                list.add(merge.amount());
                list.add(SortKey.timeOf(merge.sortKey()));
                list.add(merge.ref());
            }
            met += edges;
            if (in.size() + out.size() <= mostOfOne * STRIDE) {
                visitor.visit(in, out);
            } else if (account == LAST_KEY) {
                return OptionalLong.empty();
            } else {
                merge = mergeFrom(sources, account + 1, maxRef);
            }
        }
        return merge.exhausted() ? OptionalLong.empty() : OptionalLong.of(merge.account());
    }

    private static Merge mergeFrom(List<Source> sources, long key, long maxRef) {
        return new Merge(sources, Merge.Place.firstOf(key, Direction.OUT), 0, maxRef);
    }
}
