package ringwatch.serve.casework;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.SignedChange;

/**
 * Tells callers when their transfers wait no longer, from the log and with no read. It remembers the last ends, since one may come just
 * before its caller asks. Owned by the front loop.
 */
public final class Waits {
    /** Longer than any read that a caller makes first. */
    private static final long KEPT_NANOS = Nanos.seconds(15);

    private static final int MAX_KEPT = 1 << 17;

    /** A resolution, or with none an outcome. A batch's resolutions share one action, whose subject is therefore any of theirs. */
    private record End(long position, @Nullable Action resolution, long atNanos) {}

    private final Loop loop;

    /** Both are by the transfer's position. */
    private final Long2ObjectLinkedOpenHashMap<End> ends = new Long2ObjectLinkedOpenHashMap<>();

    private final Long2ObjectOpenHashMap<List<Caller>> callers = new Long2ObjectOpenHashMap<>();
    private volatile long knownAfter = Long.MAX_VALUE;
    private long firstReopened = Long.MAX_VALUE;

    Waits(Loop loop) {
        this.loop = loop;
    }

    public void beginAfter(long position) {
        knownAfter = position;
    }

    /** Whether it would know of an end that the transfer at a position has had. If not, read its file first. Any thread may ask. */
    public boolean knowsAllOf(long transferPosition) {
        return transferPosition > knownAfter;
    }

    /** False only if the transfer has neither a resolution nor an outcome, as far as this node has followed the log. */
    boolean mayHaveEnded(long transferPosition) {
        return !knowsAllOf(transferPosition) || ends.containsKey(transferPosition);
    }

    /** Completes once none of these transfers waits or the time is up, with their resolutions by their positions. Any thread may call. */
    public CompletableFuture<Map<Long, History.Entry>> await(List<Long> positions, long nanos) {
        var caller = new Caller(positions.stream().distinct().toList());
        loop.execute(() -> caller.begin(nanos));
        return caller.answer;
    }

    public void onSaved(List<SignedChange> changes) {
        Action shared = null;
        for (var change : changes) {
            if (change.event() instanceof Event.Acted(var action)
                    && action.verb().resolvesTransfer()) {
                shared = shared != null && isOfOneBatch(action, shared) ? shared : action;
                end(action.transferPosition(), new End(change.position(), shared, loop.nowNanos()));
            } else if (change.event() instanceof Event.OutcomeTold(var outcome)
                    && outcome.kind() == PaymentOutcome.Kind.RETURN_REJECTED) {
                // It may wait again. Only its file can tell, and so for all before it.
                ends.remove(outcome.transferPosition());
                knownAfter = Math.max(knownAfter, outcome.transferPosition());
                firstReopened = Math.min(firstReopened, outcome.transferPosition());
            } else if (change.event() instanceof Event.OutcomeTold(var outcome)) {
                end(outcome.transferPosition(), new End(change.position(), null, loop.nowNanos()));
            }
        }
    }

    /** The position of the first transfer that has had a return taken back since the last call, or the greatest number. */
    long takeFirstReopened() {
        long first = firstReopened;
        firstReopened = Long.MAX_VALUE;
        return first;
    }

    public void tick() {
        while (!ends.isEmpty() && loop.nowNanos() - ends.get(ends.firstLongKey()).atNanos > KEPT_NANOS) {
            forgetOldest();
            if (ends.isEmpty()) {
                ends.trim();
            }
        }
    }

    private static boolean isOfOneBatch(Action one, Action other) {
        return one.verb() == other.verb()
                && one.atMicros() == other.atMicros()
                && one.by().equals(other.by())
                && one.explanation().equals(other.explanation());
    }

    private void end(long transferPosition, End end) {
        if (ends.putIfAbsent(transferPosition, end) == null) {
            var waiting = callers.remove(transferPosition);
            if (waiting != null) {
                waiting.forEach(caller -> caller.onEnd(transferPosition, end));
            }
            if (ends.size() > MAX_KEPT) {
                forgetOldest();
            }
        }
    }

    private void forgetOldest() {
        knownAfter = Math.max(knownAfter, ends.firstLongKey());
        ends.removeFirst();
    }

    private final class Caller {
        private final CompletableFuture<Map<Long, History.Entry>> answer = new CompletableFuture<>();
        private final Map<Long, History.Entry> resolutions = new HashMap<>();
        private final List<Long> positions;
        private int left;

        Caller(List<Long> positions) {
            this.positions = positions;
            this.left = positions.size();
        }

        void begin(long nanos) {
            for (long position : positions) {
                var end = ends.get(position);
                if (end != null) {
                    onEnd(position, end);
                } else {
                    callers.computeIfAbsent(position, _ -> new ArrayList<>(1)).add(this);
                }
            }
            if (left > 0) {
                loop.after(nanos, this::giveUp);
            } else {
                answer.complete(resolutions);
            }
        }

        void onEnd(long position, End end) {
            if (end.resolution != null) {
                resolutions.put(position, new History.Entry(end.position, end.resolution, true));
            }
            if (--left == 0) {
                answer.complete(resolutions);
            }
        }

        private void giveUp() {
            for (long position : positions) {
                var waiting = callers.get(position);
                if (waiting != null && waiting.remove(this) && waiting.isEmpty()) {
                    callers.remove(position);
                }
            }
            answer.complete(resolutions);
        }
    }
}
