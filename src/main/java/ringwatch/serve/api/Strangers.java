package ringwatch.serve.api;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Paces what one listener does for requests without a good token, so that they take a small part of the thread that also
 * serves the banks. They wait rather than fail, in a fair queue: connections share the pace
 * evenly, and one that asks for little, such as a health check or a browser, passes those that ask for much. The
 * {@link Overflow} bounds how many wait. Owned by the listener's thread.
 */
final class Strangers {
    private static final long BYTES_PER_SECOND = 8 << 20;
    private static final long BURST_BYTES = 2 << 20;

    /** One connection may fetch the whole console about twenty times at once, and then once a second. */
    private static final long FILE_BYTES_PER_SECOND = 1 << 20;

    private static final long FILE_BURST_BYTES = 16 << 20;
    private static final long PAUSE_MILLIS = 5;
    private static final AttributeKey<Visitor> VISITOR = AttributeKey.valueOf(Visitor.class.getName());

    private static final class Visitor {
        final Allowance files = new Allowance(FILE_BYTES_PER_SECOND, FILE_BURST_BYTES);
        long lastFinish;
    }

    private record Turn(long finish, long bytes, BooleanSupplier isWanted, Runnable work) {}

    /** A token bucket that may be overdrawn once, so that nothing is too large for it. */
    private static final class Allowance {
        private final double bytesPerNano;
        private final long burstBytes;
        private double bytes;
        private long filledNanos = System.nanoTime();

        Allowance(long bytesPerSecond, long burstBytes) {
            this.bytesPerNano = (double) bytesPerSecond / (double) TimeUnit.SECONDS.toNanos(1);
            this.burstBytes = burstBytes;
            this.bytes = (double) burstBytes;
        }

        boolean tryTake(long wanted) {
            long now = System.nanoTime();
            bytes = Math.min((double) burstBytes, bytes + (double) (now - filledNanos) * bytesPerNano);
            filledNanos = now;
            boolean hasAny = bytes > 0;
            bytes -= hasAny ? (double) wanted : 0;
            return hasAny;
        }
    }

    private final Allowance pace = new Allowance(BYTES_PER_SECOND, BURST_BYTES);
    private final PriorityQueue<Turn> turns = new PriorityQueue<>(Comparator.comparingLong(Turn::finish));
    private final ScheduledExecutorService loop;
    private long servedThrough;
    private boolean isServing;

    Strangers(ScheduledExecutorService loop) {
        this.loop = loop;
    }

    /** Whether this connection may have another file, which bounds how long it can make its own calls wait. */
    static boolean mayFetch(Channel connection, long bytes) {
        return visitor(connection).files.tryTake(bytes);
    }

    /** Runs the work now, or when its turn has come if it is still wanted then. */
    void inTurn(Channel connection, long bytes, BooleanSupplier isWanted, Runnable work) {
        var visitor = visitor(connection);
        visitor.lastFinish = Math.max(visitor.lastFinish, servedThrough) + bytes;
        turns.add(new Turn(visitor.lastFinish, bytes, isWanted, work));
        if (!isServing) {
            serve();
        }
    }

    /** What nobody waits for any more must not be kept until its turn, since nothing counts its memory. */
    private void serveAfterPause() {
        turns.removeIf(turn -> !turn.isWanted.getAsBoolean());
        serve();
    }

    private void serve() {
        isServing = true;
        try {
            while (!turns.isEmpty() && pace.tryTake(turns.element().bytes)) {
                var turn = turns.remove();
                // Not its finish, or a small newcomer would wait for all that finish with it.
                servedThrough = Math.max(turn.finish - turn.bytes, servedThrough + turn.bytes / (turns.size() + 1));
                turn.work.run();
            }
        } finally {
            isServing = !turns.isEmpty();
            if (isServing) {
                var _ = loop.schedule(this::serveAfterPause, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    private static Visitor visitor(Channel connection) {
        var attribute = connection.attr(VISITOR);
        if (attribute.get() == null) {
            attribute.set(new Visitor());
        }
        return attribute.get();
    }
}
