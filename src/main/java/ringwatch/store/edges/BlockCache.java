package ringwatch.store.edges;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Memory;

/**
 * Verified blocks of the runs that are not in memory. Any thread may read and add, and a read never waits. Only the slow
 * thread resizes it, by whole chunks, which moves no other chunk's blocks.
 *
 * <p>A block may lie in any slot of one set, and pushes out the least used there. So blocks that are read once mostly replace
 * each other. Each addition also takes one use from a slot in turn, so that old fame fades.
 */
final class BlockCache {
    static final int BLOCK_BYTES = 1024;
    static final int MOST_CHUNKS = 128;

    private static final int SLOTS = 7;
    private static final int MOST_USES = 7;

    // A set begins with one line of the processor's cache: each slot's key, each slot's uses, and whose turn it is to
    // lose one.
    private static final int USES = SLOTS * Long.BYTES;
    private static final int TURN = USES + SLOTS;
    private static final int HEAD_BYTES = TURN + 1;
    private static final int SET_BYTES = HEAD_BYTES + SLOTS * BLOCK_BYTES;

    private static final long FREE = 0;
    private static final int LOCKS = 1024;

    /** Some slots, and the lock that guards their keys and bytes. Uses are counted without it: a lost count does no harm. */
    private record Slots(MemorySegment chunk, long at, StampedLock lock) {
        int find(long key) {
            int slot = 0;
            while (slot < SLOTS && key(slot) != key) {
                slot++;
            }
            return slot;
        }

        long key(int slot) {
            return chunk.get(JAVA_LONG_UNALIGNED, at + (long) slot * Long.BYTES);
        }

        void assign(int slot, long key) {
            chunk.set(JAVA_LONG_UNALIGNED, at + (long) slot * Long.BYTES, key);
            count(slot, -MOST_USES);
        }

        long block(int slot) {
            return at + HEAD_BYTES + (long) slot * BLOCK_BYTES;
        }

        int uses(int slot) {
            return chunk.get(JAVA_BYTE, at + USES + slot);
        }

        void count(int slot, int change) {
            int uses = Math.clamp((long) uses(slot) + change, 0, MOST_USES);
            if (uses != uses(slot)) {
                chunk.set(JAVA_BYTE, at + USES + slot, (byte) uses);
            }
        }

        int victim() {
            int turn = (chunk.get(JAVA_BYTE, at + TURN) + 1) % SLOTS;
            chunk.set(JAVA_BYTE, at + TURN, (byte) turn);
            int least = turn;
            for (int step = 1; step < SLOTS; step++) {
                least = uses((turn + step) % SLOTS) < uses(least) ? (turn + step) % SLOTS : least;
            }
            count(turn, -1);
            return least;
        }
    }

    private final Memory memory;
    private final StampedLock[] locks = new StampedLock[LOCKS];
    private final AtomicInteger runs = new AtomicInteger();
    private final LongAdder diskReads = new LongAdder();
    private volatile MemorySegment[] chunks = {};

    BlockCache(Memory memory) {
        this.memory = memory;
        Arrays.setAll(locks, _ -> new StampedLock());
    }

    /** The key of a new run's first block. Those of its other blocks follow. */
    long newKeys() {
        return (long) runs.incrementAndGet() << Integer.SIZE;
    }

    /** Only a hint, which counts as no use. */
    boolean has(long key) {
        var slots = slotsOf(key);
        return slots != null && slots.find(key) < SLOTS;
    }

    /** Returns whether it gave the block. If not, it may have written anything in its place. */
    boolean get(long key, byte[] into, int at, int length) {
        var slots = slotsOf(key);
        if (slots == null) {
            return false;
        }
        long stamp = slots.lock.tryOptimisticRead();
        int slot = slots.find(key);
        if (slot == SLOTS) {
            return false;
        }
        MemorySegment.copy(slots.chunk, JAVA_BYTE, slots.block(slot), into, at, length);
        slots.count(slot, 1);
        return slots.lock.validate(stamp);
    }

    void put(long key, byte[] from, int at, int length) {
        var slots = slotsOf(key);
        if (slots == null) {
            return;
        }
        long stamp = slots.lock.writeLock();
        try {
            if (slots.find(key) == SLOTS) {
                int free = slots.find(FREE);
                int slot = free < SLOTS ? free : slots.victim();
                slots.assign(slot, key);
                MemorySegment.copy(from, at, slots.chunk, JAVA_BYTE, slots.block(slot), length);
            }
        } finally {
            slots.lock.unlockWrite(stamp);
        }
    }

    /** Frees the blocks of a run that is out of use. */
    void forget(long firstKey) {
        for (var chunk : chunks) {
            for (long set = 0; set < chunk.byteSize() / SET_BYTES; set++) {
                var slots = slotsAt(chunk, set);
                for (int slot = 0; slot < SLOTS; slot++) {
                    if ((slots.key(slot) ^ firstKey) >>> Integer.SIZE == 0) {
                        long stamp = slots.lock.writeLock();
                        slots.assign(slot, FREE);
                        slots.lock.unlockWrite(stamp);
                    }
                }
            }
        }
    }

    /** Comes as near to a size as it can from below. It grows only with a quarter of a chunk to spare, so that it does not waver. */
    void resize(long bytes, long chunkBytes) {
        long added = Math.max(1, chunkBytes / SET_BYTES) * SET_BYTES;
        // Each chunk gets as many keys, so those from a time of far less memory would keep none of theirs.
        shrinkTo(Stream.of(chunks).anyMatch(chunk -> chunk.byteSize() < added / 2) ? 0 : bytes);
        var next = new ArrayList<>(List.of(chunks));
        long held = bytes();
        for (; bytes - held >= added + added / 4 && next.size() < MOST_CHUNKS; held += added) {
            next.add(memory.allocate(added).fill((byte) 0)); // So that no reader meets a page fault.
        }
        chunks = next.toArray(MemorySegment[]::new);
    }

    void shrinkTo(long bytes) {
        while (chunks.length > 0 && bytes() > bytes) {
            memory.onUnused(chunks[chunks.length - 1].byteSize());
            chunks = Arrays.copyOf(chunks, chunks.length - 1);
        }
    }

    long bytes() {
        return Stream.of(chunks).mapToLong(MemorySegment::byteSize).sum();
    }

    void onDiskRead() {
        diskReads.increment();
    }

    long diskReads() {
        return diskReads.sum();
    }

    /** A key draws numbers of chunks until one of them exists. The generator is Knuth's, which passes through every value. */
    private @Nullable Slots slotsOf(long key) {
        var all = chunks;
        if (all.length == 0) {
            return null;
        }
        long hash = HashCommon.murmurHash3(key);
        long draw = hash;
        do {
            draw = draw * 6364136223846793005L + 1442695040888963407L;
        } while (Math.unsignedMultiplyHigh(draw, MOST_CHUNKS) >= all.length);
        var chunk = all[(int) Math.unsignedMultiplyHigh(draw, MOST_CHUNKS)];
        return slotsAt(chunk, Math.unsignedMultiplyHigh(hash, chunk.byteSize() / SET_BYTES));
    }

    private Slots slotsAt(MemorySegment chunk, long set) {
        return new Slots(chunk, set * SET_BYTES, locks[(int) (set % LOCKS)]);
    }
}
