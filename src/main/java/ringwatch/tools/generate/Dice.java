package ringwatch.tools.generate;

/** The random numbers of one row. SplitMix64, written out so that no change of Java version can change a data set. */
final class Dice {
    /** What the numbers are for. Rows of different streams are independent even at one index. */
    enum Stream {
        NAMES,
        HISTORY,
        HUB_HISTORY,
        MULE_HISTORY,
        LIVE,
        USUAL_AMOUNT,
        SALARY,
        IDENTIFIER,
        RING,
        NEAR_MISS,
        CHAIN,
        MULE_PAYMENT,
        EVASIVE_RING,
        DECOY,
        SPLIT_MONEY
    }

    private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

    private long state;

    Dice(long seed, Stream stream, long index) {
        state = mix(mix(seed * GOLDEN_GAMMA + stream.ordinal()) + index * GOLDEN_GAMMA);
    }

    static long mix(long bits) {
        long z = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
        return z ^ (z >>> 31);
    }

    long bits() {
        state += GOLDEN_GAMMA;
        return mix(state);
    }

    /** From 0 up to, but without, 1. */
    double fraction() {
        return (bits() >>> 11) * 0x1p-53;
    }

    boolean chance(double probability) {
        return fraction() < probability;
    }

    long below(long bound) {
        return Math.unsignedMultiplyHigh(bits(), bound);
    }

    int below(int bound) {
        return (int) below((long) bound);
    }

    /** Close to a standard normal: the sum of eight uniform numbers, centred and scaled. */
    double normal() {
        long a = bits();
        long b = bits();
        long sum = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 16) {
            sum += ((a >>> shift) & 0xffff) + ((b >>> shift) & 0xffff);
        }
        return (sum / 65536.0 - 4) * 1.2247;
    }
}
