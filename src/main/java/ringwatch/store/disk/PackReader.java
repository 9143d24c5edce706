package ringwatch.store.disk;

import static java.util.Arrays.compareUnsigned;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import ringwatch.store.disk.RangeReader.Entry;

/** Gives the facts in stored packs in order and each once, though packs of one window may overlap. For one thread. */
final class PackReader {
    private static final Comparator<Entry> BY_KEY = Comparator.comparing(Entry::key, Arrays::compareUnsigned);

    private final RangeReader packs;
    private final byte[] prefix;
    private final byte[] start;
    private final List<Entry> window = new ArrayList<>();
    private int taken;
    private @Nullable Entry nextPack;

    PackReader(RangeReader packs, byte[] prefix, byte[] start) throws RocksDBException {
        this.packs = packs;
        this.prefix = prefix;
        this.start = start;
        nextPack = packs.next();
    }

    /** Null at the end. */
    @Nullable
    Entry next() throws RocksDBException {
        while (taken == window.size()) {
            if (nextPack == null) {
                return null;
            }
            readWindow(windowOf(nextPack));
        }
        var fact = window.get(taken++);
        while (taken < window.size() && Arrays.equals(window.get(taken).key(), fact.key())) {
            taken++;
        }
        return fact;
    }

    private void readWindow(long which) throws RocksDBException {
        window.clear();
        taken = 0;
        boolean isPastPrefix = false;
        for (; nextPack != null && windowOf(nextPack) == which; nextPack = packs.next()) {
            for (var fact : Pack.factsIn(nextPack)) {
                if (compareUnsigned(fact.key(), start) >= 0) {
                    if (hasPrefix(fact.key())) {
                        window.add(fact);
                    } else {
                        isPastPrefix = true;
                    }
                }
            }
        }
        window.sort(BY_KEY);
        nextPack = isPastPrefix ? null : nextPack;
    }

    private boolean hasPrefix(byte[] key) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }

    static long windowOf(Entry pack) {
        return Pack.windowOf(Pack.headOf(pack.key()));
    }
}
