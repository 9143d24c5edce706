package ringwatch.base.model;

/** What a transfer is to the first one with its id. */
public enum Match {
    /** A resend. */
    SAME,
    /** A resend by all that is stored of the first, which is too little to be sure. */
    PRESUMED,
    /** A resend, or a second payment that looks like it. */
    UNSURE,
    /** Another payment. */
    OTHER
}
