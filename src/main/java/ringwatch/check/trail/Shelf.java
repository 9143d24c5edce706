package ringwatch.check.trail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The known legs that lead on from one account, in order of amount. Only the counts of their uses change. */
final class Shelf {
    static final Shelf EMPTY = new Shelf(List.of());

    /** A shelf keeps this many legs of one amount class. The least used makes room. */
    private static final int MAX_ALIKE = 16;

    private static final class Entry {
        final Leg leg;

        /** Counted without a lock: a lost count does no harm. */
        int uses;

        Entry(Leg leg) {
            this.leg = leg;
        }
    }

    private final List<Entry> entries;

    /** Each entry's amount doubled, so that a search for an odd number ends between two amounts. */
    private final long[] doubled;

    private Shelf(List<Entry> entries) {
        this.entries = entries;
        this.doubled =
                entries.stream().mapToLong(entry -> 2 * entry.leg.amount()).toArray();
    }

    int size() {
        return doubled.length;
    }

    /** The index of the first leg of at least this amount. */
    int from(long amount) {
        return -Arrays.binarySearch(doubled, 2 * amount - 1) - 1;
    }

    Leg leg(int index) {
        return entries.get(index).leg;
    }

    /** Counts a use of the leg if it is here, and returns whether it is. */
    boolean use(Leg leg) {
        for (int i = from(leg.amount()); i < size() && doubled[i] == 2 * leg.amount(); i++) {
            if (leg(i).ref() == leg.ref()) {
                entries.get(i).uses++;
                return true;
            }
        }
        return false;
    }

    Shelf with(Leg leg) {
        int amountClass = Dominance.amountClass(leg.amount());
        var alike = entries.stream()
                .filter(entry -> Dominance.amountClass(entry.leg.amount()) == amountClass)
                .toList();
        var changed = new ArrayList<>(entries);
        changed.add(from(leg.amount()), new Entry(leg));
        if (alike.size() >= MAX_ALIKE) {
            alike.stream().min(Comparator.comparingInt(entry -> entry.uses)).ifPresent(changed::remove);
        }
        return new Shelf(changed);
    }
}
