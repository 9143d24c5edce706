package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Rules;
import ringwatch.pipeline.check.trail.Trail.Stage;

/**
 * What one side's open trails allow the other side's. Every ring not yet found runs through an open trail of each side,
 * with a <em>gap</em> of unlisted legs between them, so a trail's next leg must be able to reach some opposite one.
 */
final class Bounds {
    /** Up to this many trails get a box each, and up to this many boxes are kept apart by their gateway. */
    private static final int FINE_BOXES = 16;

    private final List<Box> boxes = new ArrayList<>();

    /** For trails of each stage and length, what the boxes allow. Worked out when first needed. */
    private final Reach[] @Nullable [] reaches = new Reach[Stage.values().length * Rules.MAX_LEGS][];

    /** The next legs from which a box can be reached. */
    private record Reach(Box box, long minAmount, long maxAmount, long until) {}

    Bounds(List<Trail> open) {
        Box box = null;
        for (var trail : open) {
            if (open.size() <= FINE_BOXES) {
                box = newBox(trail, null);
            } else if (box == null || !box.isFor(trail, trail.gateway)) {
                box = boxFor(trail, trail.gateway);
            }
            box.add(trail);
        }
    }

    /** Whether the opposite side may still cross the seam: both sides cannot. */
    boolean allowsSeam() {
        for (var box : boxes) {
            if (box.stage == Stage.NEAR) {
                return true;
            }
        }
        return false;
    }

    /** Narrows an opposite trail's range to the hull of what the boxes allow, and returns whether it is still open. */
    boolean narrow(Trail trail) {
        long minAmount = Long.MAX_VALUE;
        long maxAmount = 0;
        long until = trail.cursor;
        long followedBy = 0;
        for (var reach : reachesOf(trail.stage, trail.legs, trail.heading)) {
            if (reach.minAmount <= trail.maxAmount
                    && reach.maxAmount >= trail.minAmount
                    && reach.until > trail.cursor
                    && !reach.box.isBlockedBy(trail)) {
                minAmount = Math.min(minAmount, reach.minAmount);
                maxAmount = Math.max(maxAmount, reach.maxAmount);
                until = Math.max(until, reach.until);
                // The leg after the next lies in the gap, or at the latest is the last leg of one of the box's trails.
                followedBy = Math.max(followedBy, -reach.box.time);
            }
        }
        trail.minAmount = Math.max(trail.minAmount, minAmount);
        trail.maxAmount = Math.min(trail.maxAmount, maxAmount);
        trail.until = Math.min(trail.until, until);
        trail.followedBy = Math.min(trail.followedBy, followedBy);
        return trail.isOpen();
    }

    /** False if {@link #narrow} would close every trail of this kind. */
    boolean mayAllow(Stage stage, int legs, Heading heading) {
        return reachesOf(stage, legs, heading).length > 0;
    }

    private Box boxFor(Trail trail, @Nullable Trail gateway) {
        for (var box : boxes) {
            if (box.isFor(trail, gateway)) {
                return box;
            }
        }
        return gateway == null || boxes.size() < FINE_BOXES ? newBox(trail, gateway) : boxFor(trail, null);
    }

    private Box newBox(Trail first, @Nullable Trail gateway) {
        boxes.add(new Box(first, gateway));
        return boxes.getLast();
    }

    private Reach[] reachesOf(Stage stage, int legs, Heading heading) {
        int slot = stage.ordinal() * Rules.MAX_LEGS + legs;
        var known = reaches[slot];
        if (known == null) {
            var found = new ArrayList<Reach>(boxes.size());
            for (var box : boxes) {
                addReach(stage, legs, heading, box, found);
            }
            known = found.toArray(new Reach[0]);
            reaches[slot] = known;
        }
        return known;
    }

    private static void addReach(Stage stage, int legs, Heading heading, Box box, List<Reach> found) {
        int gap = Rules.MAX_LEGS - 1 - legs - box.legs;
        boolean trailNear = stage == Stage.NEAR;
        boolean boxNear = box.stage == Stage.NEAR;
        if (trailNear && boxNear && gap >= 2) {
            // The seam lies between two legs of the gap, and hides time and amount. At an end, a twin stands for it.
            found.add(new Reach(box, 0, Long.MAX_VALUE, Long.MAX_VALUE));
        } else if (trailNear != boxNear && gap >= 1) {
            var towardTrail = heading.opposite();
            long minAmount = box.minAmount;
            long maxAmount = box.maxAmount;
            for (int leg = 1; leg < gap; leg++) {
                minAmount = towardTrail.least(minAmount);
                maxAmount = towardTrail.most(maxAmount);
            }
            found.add(new Reach(box, minAmount, maxAmount, -box.cursor - 1));
        }
    }
}
