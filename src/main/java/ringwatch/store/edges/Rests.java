package ringwatch.store.edges;

import java.util.Arrays;

/** What a {@link Slicer} has yet to read, as a heap with the nearest first. It moves numbers, since the collector taxes each store of a reference. */
final class Rests {
    /** In place of a bucket, for a part that is not yet taken apart. */
    static final int WHOLE_PART = -1;

    private static final int FIRST_RESTS = 8;
    private static final Rest[] NO_RESTS = {};
    private static final int[] NO_NUMBERS = {};

    /** Unread edges, from the near end of a bucket on. The far end may lie in another bucket, since few are read that far. */
    static final class Rest {
        final SortedEdges edges;
        final int bucket;
        int low;
        int high;

        /** Of its nearest edge. */
        long rank;

        Rest(SortedEdges edges, int bucket, int low, int high, long rank) {
            this.edges = edges;
            this.bucket = bucket;
            this.low = low;
            this.high = high;
            this.rank = rank;
        }
    }

    private final boolean earliestFirst;
    private Rest[] all = NO_RESTS;
    private int added;

    /** Indexes into {@link #all}. */
    private int[] heap = NO_NUMBERS;

    private int size;

    Rests(boolean earliestFirst) {
        this.earliestFirst = earliestFirst;
    }

    int size() {
        return size;
    }

    /** The nearest is number 0, and the others are in no set order. */
    Rest get(int number) {
        return all[heap[number]];
    }

    void add(Rest rest) {
        if (added == all.length) {
            all = Arrays.copyOf(all, Math.max(FIRST_RESTS, 2 * added));
            heap = Arrays.copyOf(heap, all.length);
        }
        int at = size++;
        for (; at > 0 && precedes(rest, get((at - 1) / 2)); at = (at - 1) / 2) {
            heap[at] = heap[(at - 1) / 2];
        }
        heap[at] = added;
        all[added++] = rest;
    }

    void removeNearest() {
        heap[0] = heap[--size];
        onNearestMoved();
    }

    void onNearestMoved() {
        int moved = heap[0];
        int at = 0;
        for (int child = 1; child < size; at = child, child = 2 * child + 1) {
            child += child + 1 < size && precedes(get(child + 1), get(child)) ? 1 : 0;
            if (!precedes(get(child), all[moved])) {
                break;
            }
            heap[at] = heap[child];
        }
        heap[at] = moved;
    }

    int nearIndex(Rest rest) {
        return earliestFirst ? rest.low : rest.high - 1;
    }

    private boolean precedes(Rest one, Rest other) {
        return one.rank != other.rank ? one.rank < other.rank : precedesInATie(one, other);
    }

    /** A part that is not yet taken apart may have any ref. */
    private boolean precedesInATie(Rest one, Rest other) {
        if (one.bucket == WHOLE_PART || other.bucket == WHOLE_PART) {
            return one.bucket < other.bucket;
        }
        long ahead = one.edges.refInOrder(nearIndex(one)) - other.edges.refInOrder(nearIndex(other));
        return earliestFirst ? ahead < 0 : ahead > 0;
    }
}
