package ringwatch.pipeline.check.mule.filter;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Name;

/**
 * An append-only multimap in chunks of bytes, so that the collector sees few objects and a full chunk is stored once. An
 * entry has a kind, a key, a number and some names, and is known by its address. Addresses rise. One thread at a time
 * appends, and any may read with no lock.
 */
public final class EntryLog {
    /** All entries at one moment. It costs a copy of the tail alone. */
    record Image(int chunkBits, List<byte[]> chunks, byte[] tail) {
        static Image empty(int chunkBits) {
            return new Image(chunkBits, List.of(), new byte[0]);
        }

        long bytes() {
            return ((long) chunks.size() << chunkBits) + tail.length;
        }
    }

    public static final int NONE = -1;

    // Where an entry's fields lie. Each name is a length of two bytes, and then its bytes.
    private static final int OLDER = 0;
    private static final int KEY = 4;
    private static final int NUMBER = 12;
    private static final int KIND = 20;
    private static final int NAME_COUNT = 21;
    private static final int NAMES = 22;

    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int chunkBits;
    private final KeyIndex[] indexes;
    /** The last is the tail. Each change of a chunk's array makes a new one of these. */
    private volatile byte[][] chunks;

    private volatile int end;

    public EntryLog(int kinds, int chunkBits) {
        this(kinds, Image.empty(chunkBits));
    }

    EntryLog(int kinds, Image image) {
        chunkBits = image.chunkBits;
        indexes = Stream.generate(KeyIndex::new).limit(kinds).toArray(KeyIndex[]::new);
        chunks = Stream.concat(image.chunks.stream(), Stream.of(image.tail)).toArray(byte[][]::new);
        end = (image.chunks.size() << chunkBits) + image.tail.length;
        for (int entry = 0; entry < end; entry = after(entry)) {
            indexes[kind(entry)].put(key(entry), entry);
        }
    }

    public int add(int kind, long key, long number, Name... names) {
        int entry = end;
        int at = offsetOf(entry);
        int stop = at + NAMES;
        for (var name : names) {
            Invariant.check(name.packed().length <= Character.MAX_VALUE, "a name is short");
            stop += Character.BYTES + name.packed().length;
        }
        byte[] tail = tailWithRoom(stop);
        INT.set(tail, at + OLDER, indexes[kind].get(key));
        LONG.set(tail, at + KEY, key);
        LONG.set(tail, at + NUMBER, number);
        tail[at + KIND] = (byte) kind;
        tail[at + NAME_COUNT] = (byte) names.length;
        at += NAMES;
        for (var name : names) {
            CHAR.set(tail, at, (char) name.packed().length);
            System.arraycopy(name.packed(), 0, tail, at + Character.BYTES, name.packed().length);
            at += Character.BYTES + name.packed().length;
        }
        indexes[kind].put(key, entry);
        end = after(entry);
        return entry;
    }

    /** The address that the next entry gets. Every entry below it can be found by its key. */
    public int end() {
        return end;
    }

    /** The entry that was added next, or {@link #end}. */
    public int after(int entry) {
        int stop = nameAt(entry, nameCount(entry));
        int chunk = entry >> chunkBits;
        return stop < 1 << chunkBits ? (chunk << chunkBits) + stop : Math.multiplyExact(chunk + 1, 1 << chunkBits);
    }

    public int newest(int kind, long key) {
        return withKey(indexes[kind].get(key), key);
    }

    /** The entry before this one that has its kind and key. */
    public int older(int entry) {
        return withKey(chained(entry), key(entry));
    }

    /** The same among the entries whose first name is this one. */
    public int newest(int kind, long key, Name name) {
        return withName(newest(kind, key), name);
    }

    public int older(int entry, Name name) {
        return withName(older(entry), name);
    }

    public int kind(int entry) {
        return chunkOf(entry)[offsetOf(entry) + KIND];
    }

    public long key(int entry) {
        return (long) LONG.get(chunkOf(entry), offsetOf(entry) + KEY);
    }

    public long number(int entry) {
        return (long) LONG.get(chunkOf(entry), offsetOf(entry) + NUMBER);
    }

    public int nameCount(int entry) {
        return chunkOf(entry)[offsetOf(entry) + NAME_COUNT];
    }

    public Name name(int entry, int index) {
        return new Name(
                Arrays.copyOfRange(chunkOf(entry), nameAt(entry, index) + Character.BYTES, nameAt(entry, index + 1)));
    }

    boolean hasName(int entry, int index, Name name) {
        return index < nameCount(entry)
                && Arrays.equals(
                        chunkOf(entry),
                        nameAt(entry, index) + Character.BYTES,
                        nameAt(entry, index + 1),
                        name.packed(),
                        0,
                        name.packed().length);
    }

    /** Passes over up to so many entries, visits the keys of those of some kinds, and returns the address that it has reached. */
    int visitKeys(int from, int most, IntPredicate kinds, LongConsumer visitor) {
        int entry = from;
        for (int left = most; left > 0 && entry < end; left--, entry = after(entry)) {
            if (kinds.test(kind(entry))) {
                visitor.accept(key(entry));
            }
        }
        return entry;
    }

    /** With the indexes. */
    public long bytes() {
        long bytes = end;
        for (var index : indexes) {
            bytes += index.bytes();
        }
        return bytes;
    }

    /** Only while nothing is being added. */
    Image image() {
        int full = end >> chunkBits;
        var tail = full < chunks.length ? Arrays.copyOf(chunks[full], offsetOf(end)) : new byte[0];
        return new Image(chunkBits, List.of(Arrays.copyOf(chunks, full)), tail);
    }

    /** A chunk ends with the entry that reaches its size, and its array is then exactly that long. */
    private byte[] tailWithRoom(int length) {
        int last = end >> chunkBits;
        byte[] tail = last < chunks.length ? chunks[last] : new byte[0];
        if (tail.length < length) {
            var grown = Arrays.copyOf(chunks, last + 1);
            tail = Arrays.copyOf(tail, Math.max(length, Math.min(2 * length, 1 << chunkBits)));
            grown[last] = tail;
            chunks = grown;
        }
        return tail;
    }

    private int withKey(int from, long key) {
        int entry = from;
        while (entry != NONE && key(entry) != key) {
            entry = chained(entry);
        }
        return entry;
    }

    private int withName(int from, Name name) {
        int entry = from;
        while (entry != NONE && !hasName(entry, 0, name)) {
            entry = older(entry);
        }
        return entry;
    }

    private int chained(int entry) {
        return (int) INT.get(chunkOf(entry), offsetOf(entry) + OLDER);
    }

    private int nameAt(int entry, int index) {
        byte[] chunk = chunkOf(entry);
        int at = offsetOf(entry) + NAMES;
        for (int i = 0; i < index; i++) {
            at += Character.BYTES + (char) CHAR.get(chunk, at);
        }
        return at;
    }

    private byte[] chunkOf(int entry) {
        return chunks[entry >> chunkBits];
    }

    private int offsetOf(int entry) {
        return entry & ((1 << chunkBits) - 1);
    }
}
