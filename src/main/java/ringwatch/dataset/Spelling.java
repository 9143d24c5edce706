package ringwatch.dataset;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Learns which of two conventions a file's column follows, from the cells that can only be read one way.
 *
 * @param <C> the convention
 */
final class Spelling<C> {
    private final Optional<C> stated;
    private final Set<C> shown = new HashSet<>();
    private boolean needed;

    Spelling(Optional<C> stated) {
        this.stated = stated;
    }

    void shows(C convention) {
        shown.add(convention);
    }

    /** A cell can be read both ways. */
    void isNeeded() {
        needed = true;
    }

    /** Whether reading on could help. */
    boolean isOpen() {
        return needed && stated.isEmpty() && shown.isEmpty();
    }

    /** Empty if the file shows neither, or both. */
    Optional<C> convention() {
        return stated.or(() -> shown.size() == 1 ? shown.stream().findAny() : Optional.empty());
    }
}
