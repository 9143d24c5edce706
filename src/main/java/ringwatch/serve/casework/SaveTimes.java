package ringwatch.serve.casework;

/** When the latest stretches of positions were saved. It has one item for each, and so stays in the processor's cache. */
final class SaveTimes {
    static final long UNKNOWN = -1;

    /** A power of two, and over ten seconds' entries. */
    private static final int KEPT = 4096;

    private final long[] firstPositions = new long[KEPT];
    private final long[] micros = new long[KEPT];
    private long count;

    /** The stretch that was found last. Decisions come in about the order of their positions. */
    private long at;

    /** The stretch reaches up to the next. */
    void add(long firstPosition, long atMicros) {
        firstPositions[slotOf(count)] = firstPosition;
        micros[slotOf(count++)] = atMicros;
    }

    long microsOf(long position) {
        long oldest = Math.max(0, count - KEPT);
        if (count == 0 || position < firstPositions[slotOf(oldest)]) {
            return UNKNOWN;
        }
        at = Math.max(at, oldest);
        while (position < firstPositions[slotOf(at)]) {
            at--;
        }
        while (at + 1 < count && position >= firstPositions[slotOf(at + 1)]) {
            at++;
        }
        return micros[slotOf(at)];
    }

    private static int slotOf(long stretch) {
        return (int) stretch & (KEPT - 1);
    }
}
