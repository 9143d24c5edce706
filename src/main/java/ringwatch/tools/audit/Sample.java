package ringwatch.tools.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A bounded, even sample of a stream of unknown length (a reservoir). Owned by one thread. */
public final class Sample<T> {
    private final SplittableRandom random = new SplittableRandom();
    private final List<T> kept = new ArrayList<>();
    private final int size;
    private long seen;

    public Sample(int size) {
        this.size = size;
    }

    public void offer(T item) {
        long place = random.nextLong(++seen);
        if (kept.size() < size) {
            kept.add(item);
        } else if (place < size) {
            kept.set((int) place, item);
        }
    }

    public List<T> items() {
        return List.copyOf(kept);
    }
}
