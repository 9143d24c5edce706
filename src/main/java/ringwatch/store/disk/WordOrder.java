package ringwatch.store.disk;

import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Sorts words without sign, each with a companion. It is a radix sort whose digit begins at the highest bit in which they differ,
 * and has about as many values as there are words. So hashes take one pass. For one thread.
 */
final class WordOrder {
    private static final int FEW = 24;
    private static final int MOST_DIGIT_BITS = 14;

    private long[] spareWords = LongArrays.EMPTY_ARRAY;
    private long[] spareCompanions = LongArrays.EMPTY_ARRAY;

    void sort(long[] words, long[] companions, int from, int to) {
        spread(words, companions, from, to);
        for (int i = from + 1; i < to; i++) {
            long word = words[i];
            long companion = companions[i];
            int at = i;
            for (; at > from && Long.compareUnsigned(words[at - 1], word) > 0; at--) {
                words[at] = words[at - 1];
                companions[at] = companions[at - 1];
            }
            words[at] = word;
            companions[at] = companion;
        }
    }

    /** Brings each word within a few of its place. */
    private void spread(long[] words, long[] companions, int from, int to) {
        int count = to - from;
        long differing = 0;
        for (int i = from; count > FEW && i < to; i++) {
            differing |= words[i] ^ words[from];
        }
        if (differing == 0) {
            return;
        }
        int bits = Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(differing) - bits);
        int mask = (1 << bits) - 1;
        // A digit's count stands at the next index, then its start at its own, and in the end its end.
        var ends = new int[mask + 2];
        for (int i = from; i < to; i++) {
            ends[((int) (words[i] >>> shift) & mask) + 1]++;
        }
        ends[0] = from;
        for (int digit = 1; digit <= mask; digit++) {
            ends[digit] += ends[digit - 1];
        }
        spareWords = LongArrays.grow(spareWords, count, 0);
        spareCompanions = LongArrays.grow(spareCompanions, count, 0);
        System.arraycopy(words, from, spareWords, 0, count);
        System.arraycopy(companions, from, spareCompanions, 0, count);
        for (int i = 0; i < count; i++) {
            int at = ends[(int) (spareWords[i] >>> shift) & mask]++;
            words[at] = spareWords[i];
            companions[at] = spareCompanions[i];
        }
        for (int digit = 0, start = from; digit <= mask; start = ends[digit++]) {
            if (ends[digit] - start > FEW) {
                spread(words, companions, start, ends[digit]);
            }
        }
    }
}
