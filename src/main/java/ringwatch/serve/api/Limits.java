package ringwatch.serve.api;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import ringwatch.base.memory.HeapBudget;

/**
 * What a server spends on its clients.
 *
 * @param memoryBytes for all open requests and unsent replies, as far as the heap's account has room
 * @param patience how long a client may take to send a body, and again to take a reply
 * @param idle how long a connection may stay silent
 */
record Limits(long memoryBytes, int connections, Duration patience, Duration idle) {
    static final Limits DEFAULT = new Limits(
            Math.clamp(HeapBudget.HEAP_BYTES / 4, 128L << 20, 512L << 20),
            (int) Math.min(20_000, maxOpenFiles() / 2),
            Duration.ofSeconds(30),
            Duration.ofMinutes(5));

    /** About what a connection with TLS and an unfinished header takes. */
    private static final int CONNECTION_BYTES = 64 << 10;

    /** How many of the connections may be without a request that had a good token. */
    int strangers() {
        return (int) (memoryBytes / CONNECTION_BYTES);
    }

    /** The part of the memory that is for the {@link Overflow}. */
    long overflowBytes() {
        return memoryBytes / 4;
    }

    /** Connections must leave some for the stores and the log, or the node would stop. */
    private static long maxOpenFiles() {
        return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
    }
}
