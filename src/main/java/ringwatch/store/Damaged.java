package ringwatch.store;

/** Stored bytes failed their checksum or are missing. The node sets aside what it holds and takes it from other copies. */
public final class Damaged extends RuntimeException {
    public Damaged(String what) {
        super(what);
    }

    public Damaged(String what, Throwable cause) {
        super(what, cause);
    }
}
