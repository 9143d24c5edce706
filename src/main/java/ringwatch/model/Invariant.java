package ringwatch.model;

/** Checks that are always on. A broken one stops the node, and recovery starts again from the log. */
public final class Invariant {
    private Invariant() {}

    public static void check(boolean holds, String claim) {
        if (!holds) {
            throw new IllegalStateException("Broken invariant: " + claim);
        }
    }

    public static void check(boolean holds, String claim, long at) {
        if (!holds) {
            throw new IllegalStateException("Broken invariant: " + claim + " (at " + at + ")");
        }
    }
}
