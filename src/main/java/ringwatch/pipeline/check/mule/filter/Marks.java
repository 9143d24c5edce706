package ringwatch.pipeline.check.mule.filter;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A set of keys that may say yes wrongly, and never no: a Bloom filter that grows in tiers (Almeida and others, 2007).
 * With no room for another, the last takes all further keys, and errs more and more.
 * One thread at a time adds, and any may read with no lock.
 */
final class Marks {
    /** Its pages never change. {@code lastKeys} are those in the last tier. */
    record Image(List<List<byte[]>> tiers, long lastKeys) {
        static final Image EMPTY = new Image(List.of(), 0);
    }

    private record Tier(AtomicReferenceArray<byte[]> pages) {
        Tier(List<byte[]> pages) {
            this(new AtomicReferenceArray<>(pages.toArray(byte[][]::new)));
        }

        int pageOf(Sketch.Hashes key) {
            return Integer.remainderUnsigned((int) key.block(), pages.length());
        }

        long bytes() {
            return (long) pages.length() * pages.get(0).length;
        }

        List<byte[]> list() {
            return IntStream.range(0, pages.length()).mapToObj(pages::get).toList();
        }
    }

    /** The first tier is this many times smaller than a filter's entries. */
    private static final int FIRST_DIVISOR = 16;

    private static final int BLOCK_BYTES = Sketch.BLOCK_WORDS * Long.BYTES;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final Thresholds limits;
    private final int bytesForAKey;
    private final LongSupplier roomBytes;
    /** Each change makes a new array. */
    private volatile Tier[] tiers;

    /** The last tier's pages that nothing else refers to. Any other is copied before it changes. */
    private final BitSet owned = new BitSet();

    private long lastKeys;

    Marks(Thresholds limits, int bytesForAKey, LongSupplier roomBytes, Image image) {
        this.limits = limits;
        this.bytesForAKey = bytesForAKey;
        this.roomBytes = roomBytes;
        tiers = image.tiers.stream().map(Tier::new).toArray(Tier[]::new);
        lastKeys = image.lastKeys;
    }

    boolean mayHave(long key) {
        var all = tiers;
        if (all.length == 0) {
            return false;
        }
        var hashes = Sketch.Hashes.of(key);
        for (var tier : all) {
            if (mayHave(tier.pages.get(tier.pageOf(hashes)), hashes)) {
                return true;
            }
        }
        return false;
    }

    void add(long key) {
        if (mayHave(key)) {
            return;
        } else if (lastKeys * bytesForAKey >= lastBytes()) {
            grow();
        }
        var hashes = Sketch.Hashes.of(key);
        byte[] page = ownPage(tiers[tiers.length - 1], hashes);
        for (int word = 0, at = blockOf(page, hashes); word < Sketch.BLOCK_WORDS; word++, at += Long.BYTES) {
            WORD.set(page, at, (long) WORD.get(page, at) | hashes.bitsIn(word));
        }
        lastKeys++;
    }

    /** With the copy of the last tier that a stored image may keep. */
    long bytes() {
        return Stream.of(tiers).mapToLong(Tier::bytes).sum() + lastBytes();
    }

    Image image() {
        owned.clear();
        return new Image(Stream.of(tiers).map(Tier::list).toList(), lastKeys);
    }

    private long lastBytes() {
        var all = tiers;
        return all.length == 0 ? 0 : all[all.length - 1].bytes();
    }

    /** Each tier costs every look a cache miss, and the last must take all that comes after. So it doubles where it can, and adds no small one. */
    private void grow() {
        int pageBytes = Math.max(BLOCK_BYTES, 1 << limits.chunkBits());
        long least = Math.max(pageBytes, limits.maxBytes() / FIRST_DIVISOR);
        long taken = bytes() - lastBytes();
        long next = taken == 0 ? least : Math.min(taken, (roomBytes.getAsLong() - taken) / 2);
        if (next >= taken / 2) {
            var grown = Arrays.copyOf(tiers, tiers.length + 1);
            int pages = Math.toIntExact(Math.ceilDiv(next, pageBytes));
            grown[tiers.length] = new Tier(Collections.nCopies(pages, new byte[pageBytes]));
            tiers = grown;
            owned.clear();
            lastKeys = 0;
        }
    }

    private byte[] ownPage(Tier last, Sketch.Hashes key) {
        int page = last.pageOf(key);
        if (!owned.get(page)) {
            last.pages.set(page, last.pages.get(page).clone());
            owned.set(page);
        }
        return last.pages.get(page);
    }

    private static boolean mayHave(byte[] page, Sketch.Hashes key) {
        for (int word = 0, at = blockOf(page, key); word < Sketch.BLOCK_WORDS; word++, at += Long.BYTES) {
            if ((~(long) WORD.get(page, at) & key.bitsIn(word)) != 0) {
                return false;
            }
        }
        return true;
    }

    private static int blockOf(byte[] page, Sketch.Hashes key) {
        return BLOCK_BYTES * (int) Math.unsignedMultiplyHigh(key.block(), page.length / BLOCK_BYTES);
    }
}
