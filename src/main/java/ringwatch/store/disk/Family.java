package ringwatch.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Tables that are used alike share a column family, with settings to suit. */
enum Family {
    /** Small, random keys. Nearly every read is for one that is not there. */
    IDS("ids-v2"),
    /** Where formats 2 and 3 kept what is now in files. The first start empties it. */
    PACKS("packs-v1"),
    /** Likewise for format 1. */
    SEQUENCES("sequences-v2"),
    /** Random keys that are read by short scans of a prefix. */
    LOOKUPS("lookups-v1");

    /** It carries the format's version: RocksDB refuses to open a store that has a family which it was not told of. */
    private final String storedName;

    Family(String storedName) {
        this.storedName = storedName;
    }

    byte[] storedName() {
        return storedName.getBytes(UTF_8);
    }
}
