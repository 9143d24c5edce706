package ringwatch.serve.api;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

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

    /** Only an admin can add names, so none is ever removed. */
    private final Map<Holder, AtomicLong> held = new ConcurrentHashMap<>();

    private final AtomicLong freeBytes;

    Budget(long bytes) {
        this.freeBytes = new AtomicLong(bytes);
    }

    Lease lease(String name, Lane lane) {
        return new Lease(held.computeIfAbsent(new Holder(name, lane), _ -> new AtomicLong()));
    }

    long freeBytes() {
        return freeBytes.get();
    }

    /** What one request holds. One thread at a time uses it. */
    final class Lease {
        private final AtomicLong holderBytes;
        private long bytes;

        private Lease(AtomicLong holderBytes) {
            this.holderBytes = holderBytes;
        }

        long bytes() {
            return bytes;
        }

        /** It takes first and looks then, so that threads which race cannot both pass the bound. */
        boolean tryGrow(long more) {
            bytes += more;
            boolean fits = holderBytes.addAndGet(more) <= freeBytes.addAndGet(-more);
            if (!fits) {
                resize(bytes - more);
            }
            return fits;
        }

        /** Never refuses: for what has to be held in any case. Zero gives all back. */
        void resize(long newBytes) {
            if (newBytes != bytes) {
                holderBytes.addAndGet(newBytes - bytes);
                freeBytes.addAndGet(bytes - newBytes);
                bytes = newBytes;
            }
        }
    }
}
