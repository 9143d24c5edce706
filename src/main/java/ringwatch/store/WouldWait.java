package ringwatch.store;

import java.util.List;

/** A read needs the disk where {@link DiskWaits} are refused. It is to be made again on a thread that may wait. */
public final class WouldWait extends RuntimeException {
    private final transient List<Fetch> fetches;

    public WouldWait() {
        this(List.of());
    }

    WouldWait(List<Fetch> fetches) {
        super("It is not in memory", null, false, false);
        this.fetches = fetches;
    }

    /** What the read is known to lack. To fetch that first changes nothing but speed. */
    public List<Fetch> fetches() {
        return fetches;
    }
}
