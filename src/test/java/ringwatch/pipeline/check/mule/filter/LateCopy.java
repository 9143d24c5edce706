package ringwatch.pipeline.check.mule.filter;

import java.util.Optional;
import java.util.function.BooleanSupplier;

/** A copy of a filter with no network between its two ends, for tests that choose how late it arrives. */
public final class LateCopy {
    private LateCopy() {}

    /** Before the first notice. */
    public static void expectAt(Filters filters) {
        filters.whenCopyIsWanted(() -> {});
    }

    /** Takes the image now. The result hands it over, and says whether it was adopted. */
    public static Optional<BooleanSupplier> of(Filters from, Filters to) {
        return from.completeImage().map(image -> () -> to.adopt(image));
    }
}
