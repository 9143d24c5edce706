package ringwatch.store.legacy;

import com.esotericsoftware.kryo.io.Input;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Table;

/**
 * Frozen. Moves the transfers, rows, alerts and feeds that formats 1 to 3 kept in RocksDB into today's store. Each step is on disk
 * there before it is deleted here, so it needs room for one step, and after a crash it goes on where it was.
 */
public record EarlierSequences(RocksDB db, WriteOptions unlogged, FactStore into, long stepBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierSequences.class);
    private static final Table[] TABLES = Table.values();
    private static final int HEADER_BYTES = 2;
    private static final int WINDOW_BITS = 13;
    private static final int FACTS_PER_WRITE = 1024;

    /** Above every key, since no table has this number. */
    private static final byte[] END = {-1, -1};

    /** Every key begins with a byte for its shard and one for its table. */
    public enum Layout {
        /** The rest of the key is the fact's, and so is the value. */
        SINGLE_FACTS,
        /**
         * The key goes on with the highest of its facts' heads, which are their keys' first eight bytes. The value has for each fact: its
         * head less the one before, the lengths of its value and its key, the rest of its key, and its value. The first head counts
         * from the start of its window of 8,192.
         */
        PACKS
    }

    public void move(ColumnFamilyHandle family, Layout layout) throws RocksDBException {
        var stored = db.getColumnFamilyMetaData(family);
        if (stored.fileCount() == 0) {
            return;
        }
        LOG.info("Moving {} MiB of facts that an earlier release stored into plain files", stored.size() >> 20);
        for (var next = Optional.of(FactKey.NONE); next.isPresent(); ) {
            next = copy(family, layout, next.get());
            into.flush();
            var end = next.orElse(END);
            db.deleteRange(family, unlogged, FactKey.NONE, end);
            into.flush();
            try (var options = new CompactRangeOptions()
                    .setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)) {
                db.compactRange(family, FactKey.NONE, end, options);
            }
        }
    }

    /** Gives the key at which the next step begins. */
    private Optional<byte[]> copy(ColumnFamilyHandle family, Layout layout, byte[] from) throws RocksDBException {
        try (var options = new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
                var stored = db.newIterator(family, options)) {
            var facts = new ArrayList<Fact>();
            stored.seek(from);
            for (long bytes = 0; stored.isValid() && bytes < stepBytes; stored.next()) {
                var key = stored.key();
                var value = stored.value();
                bytes += key.length + value.length;
                var fact = new Fact(
                        Byte.toUnsignedInt(key[0]),
                        TABLES[key[1]],
                        Arrays.copyOfRange(key, HEADER_BYTES, key.length),
                        value);
                facts.addAll(layout == Layout.PACKS ? factsIn(fact) : List.of(fact));
                if (facts.size() >= FACTS_PER_WRITE) {
                    into.write(facts);
                    facts.clear();
                }
            }
            stored.status();
            into.write(facts);
            return stored.isValid() ? Optional.of(stored.key()) : Optional.empty();
        }
    }

    private static List<Fact> factsIn(Fact pack) {
        var facts = new ArrayList<Fact>();
        long head = ByteBuffer.wrap(pack.key()).getLong() & -(1L << WINDOW_BITS);
        for (var in = new Input(pack.value()); in.position() < in.limit(); ) {
            head += in.readVarInt(false);
            int valueBytes = in.readVarInt(true);
            var key = Arrays.copyOf(FactKey.of(head), in.readVarInt(true));
            if (key.length > Long.BYTES) {
                in.readBytes(key, Long.BYTES, key.length - Long.BYTES);
            }
            facts.add(new Fact(pack.shard(), pack.table(), key, in.readBytes(valueBytes)));
        }
        return facts;
    }
}
