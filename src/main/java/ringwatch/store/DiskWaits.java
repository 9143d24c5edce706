package ringwatch.store;

import java.util.function.Supplier;

/** Lets a loop that others wait for read the facts only as far as they are in memory. */
public final class DiskWaits {
    private static final ScopedValue<Boolean> REFUSED = ScopedValue.newInstance();

    private DiskWaits() {}

    /** Runs work that changes nothing. Where it would wait for the disk, it throws {@link WouldWait}. */
    public static <T> T refusedIn(Supplier<T> reading) {
        return ScopedValue.where(REFUSED, true).call(reading::get);
    }

    public static boolean areRefused() {
        return REFUSED.isBound();
    }
}
