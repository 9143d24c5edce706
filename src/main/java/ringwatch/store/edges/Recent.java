package ringwatch.store.edges;

import ringwatch.store.Direction;

/** One shard's edges among some {@link NewEdges}. One thread adds while any read. */
sealed interface Recent extends Source permits RecentLists, Pile {
    void add(long account, Direction direction, long other, long amount, long time, long ref);

    /** Once nothing more is added: the edges above a position. */
    Recent above(long position);

    boolean isAmong(NewEdges some);

    long bytes();

    /** Gives a word from where the account's lists begin, for a {@link Prefetch}. */
    long peekHeads(long account);

    /** About the length of a list, if that is quick to tell. */
    int length(long account, Direction direction);
}
