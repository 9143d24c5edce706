package ringwatch.tools.generate;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A plant, and a leg for each of its live indexes. */
record Planted(Plant plant, List<Leg> legs) {
    @Nullable
    Leg legAt(long index) {
        int leg = plant.liveIndexes().indexOf(index);
        return leg < 0 ? null : legs.get(leg);
    }
}
