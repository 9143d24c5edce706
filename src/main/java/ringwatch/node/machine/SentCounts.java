package ringwatch.node.machine;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** What a transport has sent, by the kind of message. A packet is one write to a socket, which the kernel may cut up. */
final class SentCounts {
    /** Why a packet left when it did. */
    enum Cause {
        AT_ONCE,
        TICK,
        /** A frame found no packet to go along with. */
        ALONE
    }

    @SuppressWarnings("EnumOrdinal") // It indexes an array in memory.
    static final class Kind {
        final LongAdder frames = new LongAdder();
        final LongAdder bytes = new LongAdder();
        private final AtomicLongArray packets = new AtomicLongArray(Cause.values().length);

        /** Those that left for the sake of a frame of this kind. */
        long packets(Cause cause) {
            return packets.get(cause.ordinal());
        }

        private void onPacket(Cause cause) {
            packets.incrementAndGet(cause.ordinal());
        }
    }

    private final Function<byte[], String> kindOf;
    private final Map<String, Kind> kinds = new ConcurrentHashMap<>();

    SentCounts(Function<byte[], String> kindOf) {
        this.kindOf = kindOf;
    }

    void onPacket(Cause cause, byte[] causingFrame) {
        of(causingFrame).onPacket(cause);
    }

    void onFrame(byte[] frame) {
        var kind = of(frame);
        kind.frames.increment();
        kind.bytes.add(Integer.BYTES + frame.length);
    }

    Map<String, Kind> byKind() {
        return kinds;
    }

    long packets() {
        long sum = 0;
        for (var cause : Cause.values()) {
            sum += kinds.values().stream()
                    .mapToLong(kind -> kind.packets(cause))
                    .sum();
        }
        return sum;
    }

    private Kind of(byte[] frame) {
        return kinds.computeIfAbsent(kindOf.apply(frame), _ -> new Kind());
    }
}
