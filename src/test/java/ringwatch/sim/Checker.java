package ringwatch.sim;

import java.util.Arrays;

/** Watches one promise through a whole run. */
interface Checker {
    /** For a promise of safety. */
    static void require(boolean holds, String claim, Object... facts) {
        if (!holds) {
            throw new Unsafe("Broken: " + claim + ". " + Arrays.toString(facts), null);
        }
    }

    /** For a promise of time or of progress, which a known bug may break. */
    static void expect(boolean holds, String claim, Object... facts) {
        if (!holds) {
            throw new AssertionError("Missed: " + claim + ". " + Arrays.toString(facts));
        }
    }

    default void on(Seen seen) {}

    /** Called a hundred times a simulated second. */
    default void look() {}

    /** Called once all faults are healed and the cluster has settled. */
    default void atEnd() {}
}
