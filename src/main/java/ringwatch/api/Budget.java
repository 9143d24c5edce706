package ringwatch.api;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares out the memory that open requests and their replies may hold. Nobody gets more than is then left free, so one
 * holder alone gets half and a newcomer always finds room: the dynamic threshold of Choudhury and Hahne. Any thread may call.
 */
final class Budget {
    /** A token's name counts as three holders, so that its stuck downloads or uploads leave its transfers alone. */
    enum Lane {
        SMALL_WRITES,
        LARGE_WRITES,
        READS
    }

    private record Holder(String name, Lane lane) {}

    private final Map<Holder, Long> held = new HashMap<>();
    private long freeBytes;

    Budget(long bytes) {
        this.freeBytes = bytes;
    }

    Lease lease(String name, Lane lane) {
        return new Lease(new Holder(name, lane));
    }

    synchronized long freeBytes() {
        return freeBytes;
    }

    /** What one request holds. */
    final class Lease {
        private final Holder holder;
        private long bytes;

        private Lease(Holder holder) {
            this.holder = holder;
        }

        boolean tryGrow(long more) {
            synchronized (Budget.this) {
                boolean fits = held.getOrDefault(holder, 0L) + more <= freeBytes - more;
                if (fits) {
                    resize(bytes + more);
                }
                return fits;
            }
        }

        /** Never refuses: for what has to be held in any case. Zero gives all back. */
        void resize(long newBytes) {
            synchronized (Budget.this) {
                long change = newBytes - bytes;
                if (held.merge(holder, change, Long::sum) == 0) {
                    held.remove(holder);
                }
                freeBytes -= change;
                bytes = newBytes;
            }
        }
    }
}
