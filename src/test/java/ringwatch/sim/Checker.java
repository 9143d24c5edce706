package ringwatch.sim;

import java.util.Arrays;

/** Watches one promise through a whole run. */
interface Checker {
    static void require(boolean holds, String claim, Object... facts) {
        if (!holds) {
            throw new AssertionError("Broken: " + claim + ". " + Arrays.toString(facts));
        }
    }

    default void on(Seen seen) {}

    /** Called a hundred times a simulated second. */
    default void look() {}

    /** Called once all faults are healed and the cluster has settled. */
    default void atEnd() {}
}
