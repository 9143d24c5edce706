package ringwatch.base.model;

import java.util.function.Supplier;

/** Checks that are always on. A broken one stops the node, and recovery starts again from the log. */
public final class Invariant {
    /** The node's own state cannot be trusted. */
    public static final class Broken extends IllegalStateException {
        Broken(String claim) {
            super("Broken invariant: " + claim);
        }
    }

    private Invariant() {}

    public static void check(boolean holds, String claim) {
        if (!holds) {
            throw new Broken(claim);
        }
    }

    public static void check(boolean holds, String claim, long at) {
        if (!holds) {
            throw new Broken(claim + " (at " + at + ")");
        }
    }

    /** For a claim about one check or read. Any node would find it false too, so it ends only that work. */
    public static void checkWork(boolean holds, String claim, long at) {
        if (!holds) {
            throw new IllegalStateException("Not so: " + claim + " (at " + at + ")");
        }
    }

    /** Runs a change to what all checks share. One that ends halfway may mislead the next check, so it stops the node. */
    public static <T> T whole(String claim, Supplier<T> change) {
        try {
            return change.get();
        } catch (RuntimeException | StackOverflowError e) {
            var broken = new Broken(claim);
            broken.initCause(e);
            throw broken;
        }
    }
}
