package ringwatch.store;

import java.util.OptionalLong;

/** One pass over the files that a store has now. It reads them from the device, since a cached copy hides a rotten block. */
public interface Scrub {
    /** Slow. Verifies some more and returns how many bytes, or nothing at the end. Throws {@link Damaged}. */
    OptionalLong step();
}
