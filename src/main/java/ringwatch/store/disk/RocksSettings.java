package ringwatch.store.disk;

import static ringwatch.store.disk.StoredKeys.HEADER_BYTES;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileWriter;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteBufferManager;
import ringwatch.store.Compaction;

/** How RocksDB is tuned for facts. It owns the native objects that say so. */
final class RocksSettings implements AutoCloseable {
    /** The filters of {@link Family#LOOKUPS} serve prefixes of this length or more. That of an account just has it. */
    static final int FILTERED_PREFIX_BYTES = HEADER_BYTES + 10;

    private static final long MIB = 1 << 20;
    private static final int FILTER_BITS_PER_KEY = 10;

    /** Each new id is put to about a dozen filters, and the writer waits for the disk whenever one of them errs. */
    private static final int FILTER_BITS_PER_ID = 14;

    /** A random key is rewritten about half this many times at each level. */
    private static final int RANDOM_KEYS_FANOUT = 5;

    private static final double MEMTABLE_FILTER_SHARE = 0.02;

    private final List<AbstractNativeReference> owned = new ArrayList<>();
    private final long memoryBytes;
    private final Cache cache;
    private final EnvOptions files;
    private final Map<Family, Options> ofFiles = new EnumMap<>(Family.class);

    RocksSettings(long memoryBytes) {
        RocksLibrary.load();
        // Compactions take whole cores for seconds, and can wait where checks cannot.
        Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
        this.memoryBytes = memoryBytes;
        cache = own(new LRUCache(memoryBytes));
        files = own(new EnvOptions()).setBytesPerSync(MIB).setAllowFallocate(false);
    }

    /** Each merge of level 0 rewrites all the next level, and a checkpoint's flush is small beside that. */
    static int filesToMerge(Compaction when) {
        return switch (when) {
            case PUT_OFF -> 28;
            case WHEN_DUE, AFTERWARDS -> 16;
            case NOW -> 4;
        };
    }

    /** With the unflushed facts, which are charged to the cache. */
    long cachedBytes() {
        return cache.getUsage();
    }

    <T extends AbstractNativeReference> T own(T object) {
        owned.add(object);
        return object;
    }

    DBOptions database(boolean mayCreate) {
        return own(new DBOptions())
                .setCreateIfMissing(mayCreate)
                // Release 0.1.0 had no packs.
                .setCreateMissingColumnFamilies(true)
                // The replicated log is the write-ahead log. Flushing all families as one keeps a drop whole.
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                .setWriteBufferManager(own(new WriteBufferManager(memoryBytes / 2, cache)))
                .setMaxBackgroundJobs(3)
                // An import ends with one large compaction, and waits for it.
                .setMaxSubcompactions(4)
                .setBytesPerSync(MIB)
                .setAllowFAllocate(false)
                .setAvoidUnnecessaryBlockingIO(true)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(4 * MIB)
                .setKeepLogFileNum(3);
    }

    /** One for each {@link Family} in order, and then the default one, which RocksDB insists on. */
    List<ColumnFamilyDescriptor> families() {
        var families = new ArrayList<ColumnFamilyDescriptor>();
        for (var family : Family.values()) {
            var options = switch (family) {
                case IDS -> ids();
                case PACKS, SEQUENCES -> earlier();
                case LOOKUPS -> lookups();
            };
            families.add(new ColumnFamilyDescriptor(family.storedName(), options));
            ofFiles.put(family, own(new Options(own(new DBOptions()), options)));
        }
        // Files of ids are about to be compacted, and all that repeats in them is runs of zeros.
        Objects.requireNonNull(ofFiles.get(Family.IDS)).setBottommostCompressionType(CompressionType.LZ4_COMPRESSION);
        families.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, own(new ColumnFamilyOptions())));
        return families;
    }

    /** After {@link #families}.  */
    SstFileWriter fileWriter(Family family) {
        return new SstFileWriter(files, ofFiles.get(family));
    }

    @Override
    public void close() {
        owned.reversed().forEach(AbstractNativeReference::close);
    }

    private ColumnFamilyOptions ids() {
        return common(new ColumnFamilyOptions())
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setMergeOperator(own(new StringAppendOperator("")))
                .setMaxBytesForLevelMultiplier(RANDOM_KEYS_FANOUT)
                .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_SHARE)
                .setMemtableWholeKeyFiltering(true)
                .setTableFormatConfig(blocks(4 << 10, 64).setFilterPolicy(own(new BloomFilter(FILTER_BITS_PER_ID))));
    }

    /** Nothing is written to them, and what is left during the move must not swell. */
    private ColumnFamilyOptions earlier() {
        return own(new ColumnFamilyOptions())
                .setDisableAutoCompactions(true)
                .setCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setSstPartitionerFactory(own(new SstPartitionerFixedPrefixFactory(HEADER_BYTES)));
    }

    private ColumnFamilyOptions lookups() {
        return common(new ColumnFamilyOptions())
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setMaxBytesForLevelMultiplier(RANDOM_KEYS_FANOUT)
                // Or else the alerts' indexes would have the reference data between them rewritten.
                .setSstPartitionerFactory(own(new SstPartitionerFixedPrefixFactory(HEADER_BYTES)))
                .useCappedPrefixExtractor(FILTERED_PREFIX_BYTES)
                .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_SHARE)
                .setTableFormatConfig(blocks(4 << 10, 16)
                        .setFilterPolicy(own(new BloomFilter(FILTER_BITS_PER_KEY)))
                        .setWholeKeyFiltering(false));
    }

    /** Writes slow down only when compaction is far behind. */
    private ColumnFamilyOptions common(ColumnFamilyOptions options) {
        return own(options)
                .setWriteBufferSize(memoryBytes / 4)
                .setMaxWriteBufferNumber(6)
                .setLevel0FileNumCompactionTrigger(filesToMerge(Compaction.WHEN_DUE))
                .setLevel0SlowdownWritesTrigger(Compactions.MOST_PILED_FILES + 32)
                .setLevel0StopWritesTrigger(Compactions.MOST_PILED_FILES + 64)
                .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION);
    }

    /** Filters and indexes stay outside the cache, where a burst of reads cannot push them out. */
    private BlockBasedTableConfig blocks(int blockBytes, int restartKeys) {
        return new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(blockBytes)
                .setBlockRestartInterval(restartKeys);
    }
}
