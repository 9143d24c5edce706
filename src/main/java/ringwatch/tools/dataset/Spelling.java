package ringwatch.tools.dataset;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Learns which of two conventions a file's column follows, from the cells that can only be read one way. A row that is
 * refused can cast doubt on a convention, but settles none: it may be a slip, a footer, or of another system.
 *
 * @param <C> the convention
 */
final class Spelling<C> {
    private final Optional<C> stated;
    private final Runnable learnAll;
    private final Set<C> shown = ConcurrentHashMap.newKeySet();

    /** Only refused rows have shown a convention. Written only while the file is learnt. */
    private volatile boolean isUnbacked;

    /** {@code learnAll} returns once every row of the file has been looked at. Most files never need that. */
    Spelling(Optional<C> stated, Runnable learnAll) {
        this.stated = stated;
        this.learnAll = learnAll;
    }

    Spelling<C> shows(C convention) {
        shown.add(convention);
        return this;
    }

    void markUnbacked() {
        isUnbacked = true;
    }

    /** For a cell that can be read both ways. Empty unless the user, a valid row or {@code usual} says how, and no row objects. */
    Optional<C> convention(Optional<C> usual) {
        if (stated.isPresent()) {
            return stated;
        }
        var hints = hints();
        var likely = hints.isEmpty() || isUnbacked ? usual : hints.stream().findAny();
        return likely.filter(way -> hints.stream().allMatch(way::equals));
    }

    Optional<C> stated() {
        return stated;
    }

    /** What any row shows, valid or not. */
    Set<C> hints() {
        learnAll.run();
        return shown;
    }

    /** Whether the file's hints settle nothing, since they show both ways or are all in refused rows. */
    boolean isDisputed() {
        return hints().size() > 1 || isUnbacked;
    }
}
