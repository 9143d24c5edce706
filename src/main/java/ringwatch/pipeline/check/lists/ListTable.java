package ringwatch.pipeline.check.lists;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Direction;

/** Some lists, by account and direction. Immutable. Most look-ups find nothing, and then read one slot. */
final class ListTable {
    static final ListTable EMPTY = new ListTable(List.of());

    private static final float LOAD = 0.25f;

    private final List<LargeList> all;
    private final Long2ObjectOpenHashMap<LargeList> out = new Long2ObjectOpenHashMap<>(0, LOAD);
    private final Long2ObjectOpenHashMap<LargeList> in = new Long2ObjectOpenHashMap<>(0, LOAD);

    ListTable(List<LargeList> lists) {
        all = List.copyOf(lists);
        all.forEach(list -> (list.direction == Direction.OUT ? out : in).put(list.account, list));
    }

    @Nullable
    LargeList get(long account, Direction direction) {
        return (direction == Direction.OUT ? out : in).get(account);
    }

    List<LargeList> all() {
        return all;
    }
}
