package ringwatch.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import ringwatch.store.Table;

/** Tables that are used alike share a column family, with settings to suit. */
enum Family {
    /** Small, random keys. Nearly every read is for one that is not there. */
    IDS("ids-v2"),
    /** Keys that rise within each shard and table, in {@linkplain Pack packs}. Most of the bytes, and seldom read. */
    PACKS("packs-v1"),
    /** The same tables as release 0.1.0 stored them, with a key for each fact. They are only read and erased. */
    SEQUENCES("sequences-v2"),
    /** Random keys that are read by short scans of a prefix. */
    LOOKUPS("lookups-v1");

    /** It carries the format's version: RocksDB refuses to open a store that has a family which it was not told of. */
    private final String storedName;

    Family(String storedName) {
        this.storedName = storedName;
    }

    static Family of(Table table) {
        return switch (table) {
            case IDS -> IDS;
            case TRANSFERS,
                    ROWS,
                    ROW_FEED,
                    ALERTS,
                    CASE_FEED,
                    TRANSFER_ALERTS,
                    TIMEOUTS,
                    COUNTRIES,
                    CHANGES,
                    WEAK_ALERTS,
                    TRANSFER_WEAK_ALERTS -> PACKS;
            case CASE_ALERTS,
                    REFERENCE,
                    ACTIONS,
                    WORKLISTS,
                    SELF_PAYERS,
                    STRAY_IDS,
                    MIXED_IDS,
                    CITATIONS,
                    OPENED_ALERTS,
                    OUTCOMES,
                    RULES,
                    NUMBERINGS -> LOOKUPS;
        };
    }

    byte[] storedName() {
        return storedName.getBytes(UTF_8);
    }
}
