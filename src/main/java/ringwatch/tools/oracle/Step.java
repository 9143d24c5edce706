package ringwatch.tools.oracle;

/** What puts two accounts one step apart: a transfer, or a link. */
sealed interface Step permits Leg, Step.Link {
    /**
     * A shared customer or identifier.
     *
     * @param name as an alert spells it
     * @param customers how many hold the identifier, or 1 for a shared customer
     */
    record Link(String name, long customers) implements Step {}
}
