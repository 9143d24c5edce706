package ringwatch.store.sequences;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import ringwatch.store.Table;

/** The tables whose keys begin with a number that mostly rises. Taking one in or out needs a migration. */
public final class Sequences {
    public static final Set<Table> TABLES = Collections.unmodifiableSet(EnumSet.of(
            Table.TRANSFERS,
            Table.ROWS,
            Table.ROW_FEED,
            Table.ALERTS,
            Table.CASE_FEED,
            Table.TRANSFER_ALERTS,
            Table.TIMEOUTS,
            Table.COUNTRIES,
            Table.WEAK_ALERTS,
            Table.TRANSFER_WEAK_ALERTS));

    private static final Table[] BY_NUMBER = Table.values();

    static final int NUMBERS = BY_NUMBER.length;

    private Sequences() {}

    @SuppressWarnings("EnumOrdinal") // The order of the tables is part of the stored format.
    static byte numberOf(Table table) {
        return (byte) table.ordinal();
    }

    static Table withNumber(int number) {
        return BY_NUMBER[number];
    }
}
