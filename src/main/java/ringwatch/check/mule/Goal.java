package ringwatch.check.mule;

/** What the next step from an account has to reach. */
enum Goal {
    /** A mule, or an account one step from one. */
    NEAR,
    /** A mule. */
    MULE,
    /** No step is left: the account is a mule itself or of no use. */
    NOTHING;

    Goal afterStep() {
        return this == NEAR ? MULE : NOTHING;
    }
}
