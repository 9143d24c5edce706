package ringwatch.tools.oracle;

import java.util.ArrayList;
import java.util.List;

/** The legs into or out of one account, sorted by amount. */
final class LegsByAmount {
    private final List<Leg> legs = new ArrayList<>(0);

    void add(Leg leg) {
        legs.add(countUpTo(leg.amount), leg);
    }

    List<Leg> all() {
        return legs;
    }

    /** Both ends are included. */
    List<Leg> between(long least, long most) {
        return legs.subList(countUpTo(least - 1), countUpTo(most));
    }

    private int countUpTo(long amount) {
        int low = 0;
        int high = legs.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (legs.get(middle).amount <= amount) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
