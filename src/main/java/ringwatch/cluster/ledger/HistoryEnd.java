package ringwatch.cluster.ledger;

import java.time.Duration;

/**
 * The latest time of any imported transfer. A live one that is dated later cannot be in the history too, which spares nearly all of
 * them a look-up. It is 0 until format 6 is in force.
 */
final class HistoryEnd {
    /** History is past. One wrong date must not cost every transfer a look-up for years. */
    private static final long MAX_LEAD_MICROS = Duration.ofDays(1).toNanos() / 1000;

    private static final long NO_HISTORY = 1;

    private long micros;
    private long wallMicros;

    HistoryEnd(long micros) {
        this.micros = micros;
    }

    /** Earlier formats kept no such time, so their history may reach up to now. */
    void onEntry(Envelope.Opened entry, long lastPosition) {
        wallMicros = entry.wallMicros();
        if (micros == 0 && entry.format() >= 6) {
            micros = lastPosition > 0 ? Math.max(wallMicros, NO_HISTORY) : NO_HISTORY;
        }
    }

    void onChunk(long newestMicros) {
        if (micros > 0) {
            micros = Math.max(micros, Math.min(newestMicros, wallMicros + MAX_LEAD_MICROS));
        }
    }

    boolean covers(long timeMicros) {
        return micros > NO_HISTORY && timeMicros <= micros;
    }

    long micros() {
        return micros;
    }
}
