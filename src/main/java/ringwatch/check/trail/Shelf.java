package ringwatch.check.trail;

import java.util.Arrays;
import java.util.stream.IntStream;
import ringwatch.graph.Ref;

/** The known legs that lead on from one account, in order of amount. Only the counts of their uses change. */
final class Shelf {
    static final Shelf EMPTY = new Shelf(new long[0], new long[0], new int[0]);

    /** A shelf keeps this many legs of about one amount. The least used makes room. */
    private static final int MAX_ALIKE = 48;

    /** A leg that has closed no ring is taken only while there are fewer than this. */
    private static final int MAX_UNPROVEN = 16;

    /** Amounts that differ by at most one part in this many are alike. */
    private static final int ALIKE_AMOUNTS = 12;

    private static final int STRIDE = 3;

    /** Each amount doubled, so that a search for an odd number ends between two amounts. */
    private final long[] doubled;

    /** Each leg's far end, time and ref. */
    private final long[] legs;

    /** Counted without a lock: a lost count does no harm. */
    private final int[] uses;

    private Shelf(long[] doubled, long[] legs, int[] uses) {
        this.doubled = doubled;
        this.legs = legs;
        this.uses = uses;
    }

    int size() {
        return doubled.length;
    }

    /** The index of the first leg of at least this amount. */
    int from(long amount) {
        return -Arrays.binarySearch(doubled, 2 * amount - 1) - 1;
    }

    long amount(int index) {
        return doubled[index] / 2;
    }

    long farEnd(int index) {
        return legs[index * STRIDE];
    }

    long timeMicros(int index) {
        return legs[index * STRIDE + 1];
    }

    long ref(int index) {
        return legs[index * STRIDE + 2];
    }

    /** Counts a use of the leg if it is here, and returns whether it is. */
    boolean use(Leg leg) {
        int index = indexOf(leg);
        if (index >= 0) {
            uses[index]++;
        }
        return index >= 0;
    }

    boolean wantsUnproven(Leg leg) {
        return endOfAlike(leg) - firstAlike(leg) < MAX_UNPROVEN && indexOf(leg) < 0;
    }

    Shelf with(Leg leg, Heading heading) {
        int first = firstAlike(leg);
        int end = endOfAlike(leg);
        int dropped = -1;
        for (int i = first; i < end && end - first >= MAX_ALIKE; i++) {
            dropped = dropped < 0 || uses[i] < uses[dropped] ? i : dropped;
        }
        var rest = dropped < 0 ? this : spliced(dropped, 1, EMPTY);
        var one = new Shelf(
                new long[] {2 * leg.amount()}, new long[] {leg.to(heading), leg.timeMicros(), leg.ref()}, new int[1]);
        return rest.spliced(rest.from(leg.amount()), 0, one);
    }

    /** Without the legs at or below a position. */
    Shelf above(long position) {
        int[] kept = IntStream.range(0, size())
                .filter(i -> Ref.position(ref(i)) > position)
                .toArray();
        var rest = new Shelf(new long[kept.length], new long[kept.length * STRIDE], new int[kept.length]);
        for (int i = 0; i < kept.length; i++) {
            copy(kept[i], rest, i, 1);
        }
        return rest;
    }

    private int indexOf(Leg leg) {
        for (int i = from(leg.amount()); i < size() && amount(i) == leg.amount(); i++) {
            if (ref(i) == leg.ref()) {
                return i;
            }
        }
        return -1;
    }

    private int firstAlike(Leg leg) {
        return from(leg.amount() - leg.amount() / ALIKE_AMOUNTS);
    }

    private int endOfAlike(Leg leg) {
        return from(leg.amount() + leg.amount() / ALIKE_AMOUNTS + 1);
    }

    private Shelf spliced(int at, int removed, Shelf added) {
        int size = size() - removed + added.size();
        var changed = new Shelf(new long[size], new long[size * STRIDE], new int[size]);
        copy(0, changed, 0, at);
        added.copy(0, changed, at, added.size());
        copy(at + removed, changed, at + added.size(), size() - at - removed);
        return changed;
    }

    private void copy(int from, Shelf target, int to, int count) {
        System.arraycopy(doubled, from, target.doubled, to, count);
        System.arraycopy(legs, from * STRIDE, target.legs, to * STRIDE, count * STRIDE);
        System.arraycopy(uses, from, target.uses, to, count);
    }
}
