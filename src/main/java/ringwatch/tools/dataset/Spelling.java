package ringwatch.tools.dataset;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Learns which of two conventions a file's column follows, from the cells that can only be read one way.
 *
 * @param <C> the convention
 */
final class Spelling<C> {
    private final Optional<C> stated;
    private final Runnable learnAll;
    private final Set<C> shown = ConcurrentHashMap.newKeySet();

    /** {@code learnAll} returns once every row of the file has been looked at. Most files never need that. */
    Spelling(Optional<C> stated, Runnable learnAll) {
        this.stated = stated;
        this.learnAll = learnAll;
    }

    void shows(C convention) {
        shown.add(convention);
    }

    /** For a cell that can be read both ways. Empty if the file shows both, or shows neither and has no {@code usual}. */
    Optional<C> convention(Optional<C> usual) {
        if (stated.isEmpty()) {
            learnAll.run();
        }
        return stated.isEmpty() && shown.isEmpty() ? usual : soFar();
    }

    Optional<C> stated() {
        return stated;
    }

    /** Whether the file needs the user's word, since it shows both ways. */
    boolean isMixed() {
        learnAll.run();
        return shown.size() > 1;
    }

    private Optional<C> soFar() {
        return stated.or(() -> shown.size() == 1 ? shown.stream().findAny() : Optional.empty());
    }
}
