package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one question's scan within its bounds, and remembers where the next one must go on. */
final class BoundedScan<T> {
    private final int wanted;
    private final List<T> items = new ArrayList<>();
    private int steps;
    private @Nullable Rank next;

    BoundedScan(int wanted) {
        this.wanted = wanted;
    }

    /** Looks at the index entry of this rank, unless it has done enough. Returns whether it did. */
    boolean step(Rank rank, Supplier<Optional<T>> item) {
        if (items.size() == wanted || steps++ == ListMerge.MAX_STEPS) {
            next = rank;
            return false;
        }
        item.get().ifPresent(items::add);
        return true;
    }

    List<T> items() {
        return items;
    }

    @Nullable
    Rank next() {
        return next;
    }
}
