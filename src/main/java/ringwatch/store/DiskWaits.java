package ringwatch.store;

import java.util.List;
import java.util.function.Supplier;

/** Lets a loop that others wait for read the stores only as far as they are in memory. */
public final class DiskWaits {
    private static final ScopedValue<Boolean> REFUSED = ScopedValue.newInstance();

    private DiskWaits() {}

    /** Runs work that changes nothing. Where it would wait for the disk, it throws {@link WouldWait}. */
    public static <T> T refusedIn(Supplier<T> reading) {
        return ScopedValue.where(REFUSED, true).call(reading::get);
    }

    /** Makes the fetches, unless waits are refused. */
    public static void await(List<Fetch> fetches) {
        if (fetches.isEmpty()) {
            return;
        } else if (areRefused()) {
            throw new WouldWait(fetches);
        }
        Fetch.all(fetches);
    }

    public static boolean areRefused() {
        return REFUSED.isBound();
    }
}
