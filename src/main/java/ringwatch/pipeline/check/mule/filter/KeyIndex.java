package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Maps a key to the address of an entry. It keeps 38 bits of each key's hash, so a few keys share a slot. One thread at a
 * time writes, and any may read. It grows in parts, so that millions of keys never rehash at once.
 */
final class KeyIndex {
    private static final int PART_BITS = 6;
    private static final AtomicLongArray EMPTY = new AtomicLongArray(1);

    /** A slot is 0, or the low half of a hash and an address plus one. */
    private final AtomicReferenceArray<AtomicLongArray> parts = new AtomicReferenceArray<>(1 << PART_BITS);

    private final int[] sizes = new int[1 << PART_BITS];

    private final AtomicLong bytes = new AtomicLong();

    KeyIndex() {
        for (int part = 0; part < sizes.length; part++) {
            parts.set(part, EMPTY);
        }
    }

    /** {@link EntryLog#NONE} if there is none. */
    int get(long key) {
        long hash = HashCommon.murmurHash3(key);
        var slots = parts.get(partOf(hash));
        for (int at = (int) hash; ; at++) {
            long slot = slots.getAcquire(at & (slots.length() - 1));
            if (slot == 0 || tagOf(slot) == (int) hash) {
                return (int) slot - 1;
            }
        }
    }

    void put(long key, int address) {
        long hash = HashCommon.murmurHash3(key);
        int part = partOf(hash);
        if (4L * (sizes[part] + 1) > 3L * parts.get(part).length()) {
            bytes.addAndGet((long) Long.BYTES * parts.get(part).length());
            parts.set(part, doubled(parts.get(part)));
        }
        if (put(parts.get(part), hash << Integer.SIZE | (address + 1))) {
            sizes[part]++;
        }
    }

    long bytes() {
        return bytes.get();
    }

    /** Returns whether it took a free slot. */
    private static boolean put(AtomicLongArray slots, long slot) {
        for (int at = tagOf(slot); ; at++) {
            long old = slots.getPlain(at & (slots.length() - 1));
            if (old == 0 || tagOf(old) == tagOf(slot)) {
                slots.setRelease(at & (slots.length() - 1), slot);
                return old == 0;
            }
        }
    }

    private static AtomicLongArray doubled(AtomicLongArray slots) {
        var larger = new AtomicLongArray(2 * slots.length());
        for (int at = 0; at < slots.length(); at++) {
            if (slots.getPlain(at) != 0) {
                put(larger, slots.getPlain(at));
            }
        }
        return larger;
    }

    private static int partOf(long hash) {
        return (int) (hash >>> (Long.SIZE - PART_BITS));
    }

    private static int tagOf(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }
}
