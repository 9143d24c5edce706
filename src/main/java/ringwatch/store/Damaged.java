package ringwatch.store;

/** Stored bytes failed their checksum or are missing. The node sets its stores aside, and takes from other copies what it cannot salvage. */
public sealed class Damaged extends RuntimeException {
    /** The stores may be sound, but no shard in them can be brought up to date. */
    public static final class Outrun extends Damaged {
        public Outrun(String what) {
            super(what);
        }
    }

    public Damaged(String what) {
        super(what);
    }

    public Damaged(String what, Throwable cause) {
        super(what, cause);
    }
}
