package ringwatch.cluster.ledger;

/** How the clocks of the log's members stood when the leader dated an entry. Stored: add constants at the end. */
public enum Agreement {
    /** Earlier releases did not look, and stamped by every entry. A replay must give the stamps that they gave. */
    UNCHECKED,
    /** Three fresh readings were within {@link #TOLERANCE_MICROS} of the entry's time. */
    AGREED,
    /** The leader had fewer than three fresh readings. */
    UNHEARD,
    DISPUTED;

    public static final long TOLERANCE_MICROS = 500_000;
}
