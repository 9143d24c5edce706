package ringwatch.pipeline.check;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * The order in which nodes take a check over. It depends only on the check's position and the placement, never on whom a node hears.
 * So the first that is up finds itself first, whatever the others believe.
 */
final class Line {
    private final List<Integer> holders;
    private final boolean[] isUp;

    Line(List<Integer> holders, IntPredicate isUp) {
        this.holders = holders;
        this.isUp = new boolean[holders.size()];
        for (int place = 0; place < holders.size(); place++) {
            this.isUp[place] = isUp.test(holders.get(place));
        }
    }

    /** How many that are up stand before this holder, counted up to {@code most}. */
    int ahead(int node, long position, int most) {
        int ahead = 0;
        for (int step = 0; ahead < most; step++) {
            int place = placeAt(step, position);
            if (holders.get(place) == node) {
                break;
            }
            ahead += isUp[place] ? 1 : 0;
        }
        return ahead;
    }

    /** The positions with one head each have another second, so that a dead node's share falls on all the others. */
    private int placeAt(int step, long position) {
        int size = holders.size();
        long offset = step == 0 ? 0 : 1 + (position / size + step - 1) % (size - 1);
        return (int) ((position + offset) % size);
    }
}
