package ringwatch.pipeline.check.mule.filter;

/**
 * How far a name lies from a mule. A step between accounts through an identifier crosses four levels: account, customer,
 * identifier, holder, account. A step through one customer leaves out the identifier. The order is part of the stored format.
 */
public enum Level {
    MULE,
    MULE_CUSTOMER,
    MULE_IDENTIFIER,
    /** A customer whose accounts are a step from a mule. */
    MULE_HOLDER,
    /** An account one step from a mule, by a link or by a transfer. */
    NEIGHBOUR,
    NEIGHBOUR_CUSTOMER,
    NEIGHBOUR_IDENTIFIER,
    NEIGHBOUR_HOLDER,
    /** An account that a customer or an identifier links to a neighbour. */
    LINKED;

    /** What the names at a level are, and so what their relatives at the next level outwards are. */
    public enum Kind {
        /** Its customers come next. */
        ACCOUNT,
        /** Its identifiers come next. */
        CUSTOMER,
        /** Its holders come next. */
        IDENTIFIER,
        /** A customer again, whose accounts come next. */
        HOLDER
    }

    private static final Level[] ALL = values();
    private static final Kind[] KINDS = Kind.values();

    static Level of(int number) {
        return ALL[number];
    }

    public Kind kind() {
        return KINDS[ordinal() % KINDS.length];
    }

    /** Inwards, the same four relations are met in the same order, so a holder's part is played by the customer. */
    public Kind kindInwards() {
        return KINDS[(KINDS.length - ordinal() % KINDS.length) % KINDS.length];
    }

    public Level inner() {
        return ALL[ordinal() - 1];
    }

    Level outer() {
        return ALL[ordinal() + 1];
    }

    /** Whether it lies beyond the neighbours. Checks can do without those levels, by asking the shards. */
    public boolean isOptional() {
        return compareTo(NEIGHBOUR) > 0;
    }
}
