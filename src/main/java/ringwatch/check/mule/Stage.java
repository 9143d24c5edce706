package ringwatch.check.mule;

/** How far out from the mules a background read lies. */
enum Stage {
    /** The mules, their customers and those customers' identifiers. */
    MULES,
    /** The accounts one step from a mule. */
    NEIGHBOURS,
    /** The customers and identifiers of those accounts. */
    LINKS,
    /** The other holders of those identifiers, and the accounts of all. Most of the reading, which only spares a check two questions. */
    ACCOUNTS;

    /** The stage that finds the accounts that meet a goal. */
    static Stage toKnow(Goal goal) {
        return goal == Goal.NEAR ? NEIGHBOURS : MULES;
    }
}
