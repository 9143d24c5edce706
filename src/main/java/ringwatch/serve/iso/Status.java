package ringwatch.serve.iso;

/**
 * What a pacs.002 says of one transaction.
 *
 * @param reason one word, given as a proprietary reason code
 * @param details for people; may be empty
 */
public record Status(Code code, String reason, String details) {
    /** The ISO status codes in use, which every version of the report has. */
    public enum Code {
        /** Accepted, and its parties checked. */
        ACCP,
        /** Settled. */
        ACSC,
        /** Pending. */
        PDNG,
        /** Rejected. */
        RJCT
    }
}
