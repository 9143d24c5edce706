package ringwatch.cluster.reads;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Invariant;
import ringwatch.store.Damaged;

/**
 * Counts and logs the exceptions that cost only one piece of work. Stopping would not help: the next node would take
 * that work over and stop too. Any thread may call.
 */
public final class FailureLog {
    private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
    private static final long LOG_EVERY_NANOS = Nanos.seconds(1);

    public enum Work {
        CHECK,
        READ,
        /** Answering a question of a check or read, or sending one. */
        QUESTION
    }

    private final LongSupplier nowNanos;
    private final Map<Work, Long> counts = new EnumMap<>(Work.class);
    private final Map<Work, Long> loggedNanos = new EnumMap<>(Work.class);

    public FailureLog(LongSupplier nowNanos) {
        this.nowNanos = nowNanos;
    }

    public synchronized long count(Work work) {
        return counts.getOrDefault(work, 0L);
    }

    long nowNanos() {
        return nowNanos.getAsLong();
    }

    /** Throws the failure on if it shows that this node's own state is unsound. */
    synchronized void survive(Work work, Throwable failure) {
        if (failure instanceof Damaged || failure instanceof Invariant.Broken) {
            throw (RuntimeException) failure;
        }
        long count = counts.merge(work, 1L, Long::sum);
        long now = nowNanos.getAsLong();
        if (now - loggedNanos.getOrDefault(work, now - LOG_EVERY_NANOS) >= LOG_EVERY_NANOS) {
            loggedNanos.put(work, now);
            LOG.error(
                    "A {} failed ({} so far). The node goes on.", work.name().toLowerCase(Locale.ROOT), count, failure);
        }
    }
}
