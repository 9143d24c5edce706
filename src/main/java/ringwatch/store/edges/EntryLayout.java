package ringwatch.store.edges;

import ringwatch.base.model.Invariant;

/**
 * The fixed-width entry of one run: the far account's key, then amount, time and ref in as few bits as the run's bounds
 * allow. Each field is read with one load, so eight bytes must follow the last entry.
 */
final class EntryLayout {
    /** A field that starts in the middle of a byte must still end within one word. */
    static final int MAX_REF_BITS = Long.SIZE - Byte.SIZE;

    private final long minTime;
    private final long minRef;
    private final int amountBits;
    private final int timeBits;
    private final int refBits;
    private final int entryBytes;

    EntryLayout(EdgeBounds bounds) {
        minTime = bounds.minTime();
        minRef = bounds.minRef();
        amountBits = bitsFor(bounds.maxAmount());
        timeBits = bitsFor(bounds.maxTime() - minTime);
        refBits = bitsFor(bounds.maxRef() - minRef);
        entryBytes = Long.BYTES + Math.ceilDiv(amountBits + timeBits + refBits, Byte.SIZE);
    }

    void write(CheckedOutput out, long other, long amount, long time, long ref) {
        long timeField = time - minTime;
        long refField = ref - minRef;
        Invariant.check(
                (amount >>> amountBits | timeField >>> timeBits | refField >>> refBits) == 0,
                "an edge lies within its run's bounds",
                ref);
        int refStart = amountBits + timeBits;
        out.write(other);
        out.write(amount, amountBits >>> 3);
        out.write(after(amount, amountBits, amountBits & 7, timeField), (refStart >>> 3) - (amountBits >>> 3));
        out.write(after(timeField, timeBits, refStart & 7, refField), entryBytes - Long.BYTES - (refStart >>> 3));
    }

    long offset(int index) {
        return (long) index * entryBytes;
    }

    long other(Words bytes, int index) {
        return bytes.word(offset(index));
    }

    long amount(Words bytes, int index) {
        return field(bytes, index, 0, amountBits);
    }

    long time(Words bytes, int index) {
        return minTime + field(bytes, index, amountBits, timeBits);
    }

    long ref(Words bytes, int index) {
        return minRef + field(bytes, index, amountBits + timeBits, refBits);
    }

    private long field(Words bytes, int index, int start, int bits) {
        long word = bytes.word(offset(index) + Long.BYTES + (start >>> 3));
        return (word >>> (start & 7)) & ((1L << bits) - 1);
    }

    /** A field above the top bits of the one before it, which did not fill a byte. */
    private static long after(long previous, int previousBits, int leftOver, long field) {
        return previous >>> (previousBits - leftOver) | field << leftOver;
    }

    private static int bitsFor(long span) {
        return Math.max(Byte.SIZE, Long.SIZE - Long.numberOfLeadingZeros(Math.max(span, 0)));
    }
}
