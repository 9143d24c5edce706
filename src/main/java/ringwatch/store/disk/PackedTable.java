package ringwatch.store.disk;

import static java.util.Arrays.compareUnsigned;
import static ringwatch.store.disk.StoredKeys.HEADER_BYTES;
import static ringwatch.store.disk.StoredKeys.stored;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore.Fact;
import ringwatch.store.Facts.Visitor;
import ringwatch.store.Table;

/** A table of {@link Family#PACKS}, on top of the single facts that release 0.1.0 may have left of it. */
final class PackedTable implements StoredTable {
    private final PackWriteBuffer buffer;
    private final Column column;
    private final Table table;
    private final SingleFacts older;

    /** For each shard that was asked about, a key above all its single facts. None is ever added. */
    private final AtomicReferenceArray<byte @Nullable []> olderEnds = new AtomicReferenceArray<>(1 << Byte.SIZE);

    PackedTable(PackWriteBuffer buffer, Column column, SingleFacts older) {
        this.buffer = buffer;
        this.column = column;
        this.table = older.table();
        this.older = older;
    }

    @Override
    public PackWriteBuffer buffer() {
        return buffer;
    }

    /** Looks in the buffer before the packs, as a fact moves, so that none is missed. */
    @Override
    public byte @Nullable [] get(int shard, byte[] key) throws RocksDBException {
        var value = hasOlderFrom(shard, key) ? older.get(shard, key) : null;
        value = value != null ? value : buffer.get(shard, key);
        return value != null ? value : packed(shard, key);
    }

    @Override
    public void scan(int shard, byte[] prefix, byte[] start, Visitor visitor) throws RocksDBException {
        buffer.drain();
        try (var singles = hasOlderFrom(shard, start) ? older.read(shard, prefix, start) : null;
                var packs = packs(shard, prefix, start)) {
            var unpacked = new PackReader(packs, prefix, start);
            var packed = unpacked.next();
            var single = singles == null ? null : singles.next();
            while (singles != null && single != null) {
                int order = packed == null ? -1 : compareUnsigned(single.key(), packed.key());
                var first = packed == null || order <= 0 ? single : packed;
                if (!visitor.visit(first.key(), first.value())) {
                    return;
                }
                single = order <= 0 ? singles.next() : single;
                packed = order >= 0 ? unpacked.next() : packed;
            }
            while (packed != null && visitor.visit(packed.key(), packed.value())) {
                packed = unpacked.next();
            }
        }
    }

    @Override
    public void erase(List<Fact> gone) throws RocksDBException {
        buffer.drain();
        var singles = new ArrayList<Fact>();
        for (var fact : gone) {
            repackWindow(fact.shard(), fact.key(), key -> Arrays.equals(key, fact.key()));
            if (hasOlderFrom(fact.shard(), fact.key())) {
                singles.add(fact);
            }
        }
        older.erase(singles);
    }

    @Override
    public void eraseBelow(int shard, byte[] end) throws RocksDBException {
        buffer.drain();
        if (hasOlderFrom(shard, FactKey.NONE)) {
            older.eraseBelow(shard, end);
            olderEnds.set(shard, null);
        }
        repackWindow(shard, end, key -> compareUnsigned(key, end) < 0);
        long head = Pack.headOf(end);
        older.deletions()
                .erase(
                        column,
                        stored(shard, table, FactKey.NONE),
                        stored(shard, table, FactKey.of(head)),
                        StoredKeys.afterAllWith(stored(shard, table, FactKey.of(Pack.lastOfWindow(head)))));
    }

    /** Nearly always it is in the first pack that reaches up to its head. */
    private byte @Nullable [] packed(int shard, byte[] key) throws RocksDBException {
        long window = Pack.windowOf(Pack.headOf(key));
        try (var packs = packsNear(shard, key)) {
            for (var pack = packs.next(); pack != null && PackReader.windowOf(pack) == window; pack = packs.next()) {
                var value = Pack.find(pack.value(), key);
                if (value != null) {
                    return value;
                }
            }
        }
        return null;
    }

    /** Takes facts out of those packs of a key's window that reach up to it. */
    private void repackWindow(int shard, byte[] key, Predicate<byte[]> isGone) throws RocksDBException {
        long window = Pack.windowOf(Pack.headOf(key));
        try (var packs = packsNear(shard, key)) {
            for (var pack = packs.next(); pack != null && PackReader.windowOf(pack) == window; pack = packs.next()) {
                var facts = Pack.factsIn(pack);
                if (facts.removeIf(fact -> isGone.test(fact.key()))) {
                    var rest = new Pack(shard, window);
                    facts.forEach(fact -> rest.add(fact.key(), fact.value()));
                    replace(stored(shard, table, pack.key()), rest.bytes());
                }
            }
        }
    }

    private void replace(byte[] storedKey, byte[] pack) throws RocksDBException {
        if (pack.length == 0) {
            column.db().delete(column.family(), column.unlogged(), storedKey);
        } else {
            column.db().put(column.family(), column.unlogged(), storedKey, pack);
        }
    }

    /** Those that reach up to the key, as far as the filters' stretch goes. */
    private RangeReader packsNear(int shard, byte[] key) {
        return packs(shard, FactKey.of(Pack.headOf(key)), key);
    }

    /** All that may have a key with the prefix that is not below the start. */
    private RangeReader packs(int shard, byte[] prefix, byte[] start) {
        var shared = Arrays.copyOf(prefix, Math.min(prefix.length, column.filteredPrefixBytes() - HEADER_BYTES));
        return new RangeReader(
                column, stored(shard, table, shared), stored(shard, table, FactKey.of(Pack.headOf(start))));
    }

    private boolean hasOlderFrom(int shard, byte[] key) throws RocksDBException {
        var end = olderEnds.get(shard);
        if (end == null) {
            end = older.end(shard);
            olderEnds.set(shard, end);
        }
        return compareUnsigned(key, end) < 0;
    }
}
