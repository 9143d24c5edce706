package ringwatch.serve.api;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import ringwatch.base.memory.HeapAccount;

/**
 * Shares out the memory that open requests and their replies may hold. Nobody gets more than is then left free, so one
 * holder alone gets half and a newcomer always finds room: the dynamic threshold of Choudhury and Hahne. Free is the less of what its
 * own bound and the heap's account leave. Any thread may call.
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
    private final HeapAccount heap;

    Budget(long bytes, HeapAccount heap) {
        this.freeBytes = new AtomicLong(bytes);
        this.heap = heap;
    }

    Lease lease(String name, Lane lane) {
        return new Lease(held.computeIfAbsent(new Holder(name, lane), _ -> new AtomicLong()));
    }

    long freeBytes() {
        return Math.min(freeBytes.get(), heap.freeBytes());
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

        /** It looks before it takes, so that no cache gives way in vain, and after, so that threads which race cannot both pass. */
        boolean tryGrow(long more) {
            if (holderBytes.get() + more > freeBytes() - more) {
                return false;
            }
            resize(bytes + more);
            boolean fits = holderBytes.get() <= freeBytes();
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
                var _ = heap.take(newBytes - bytes);
                bytes = newBytes;
            }
        }
    }
}
