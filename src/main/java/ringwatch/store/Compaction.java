package ringwatch.store;

/** How soon a store of facts is to merge what it has flushed. It changes nothing but speed. */
public enum Compaction {
    /** Only if reads would suffer. */
    PUT_OFF,
    /** When that costs least for each fact. */
    WHEN_DUE,
    /** A large import has the node to itself. What it brings is merged once no more of that kind comes. */
    AFTERWARDS,
    NOW
}
