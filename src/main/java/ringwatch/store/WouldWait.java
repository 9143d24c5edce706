package ringwatch.store;

/** A read needs the disk where {@link DiskWaits} are refused. It is to be made again on a thread that may wait. */
public final class WouldWait extends RuntimeException {
    public WouldWait() {
        super("It is not in memory", null, false, false);
    }
}
