package ringwatch.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.ledger.BatchId;
import ringwatch.ledger.Change;
import ringwatch.ledger.Proposal;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;
import ringwatch.model.Chunk;
import ringwatch.model.Event;
import ringwatch.model.Invariant;
import ringwatch.model.Saved;

/**
 * Gets this node's batches into the log exactly once and in order, by sending them until it sees them there.
 *
 * <p>An empty batch is a barrier: when it comes back, this node has seen all that was committed before it left. That
 * makes reads current, and tells a node that it is cut off. Owned by the front loop.
 */
public final class Outbox {
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** A quiet node sends a barrier this often, to know that it is still in touch. */
    private static final long PROBE_NANOS = Nanos.millis(400);

    public static final long IN_TOUCH_NANOS = Nanos.millis(1500);

    /** Chunks queue at the leader for long. Sending them again meanwhile would fill the log with repeats. */
    private static final long CHUNK_GRACE_NANOS = Nanos.millis(300);

    /** A longer trip was a stall, and says little about the next. */
    private static final long LONGEST_TRIP_NANOS = Nanos.millis(50);

    private record Sent(
            BatchId id,
            byte[] bytes,
            long deadlineNanos,
            long firstSentNanos,
            Resend resend,
            Consumer<List<Saved>> then) {}

    private final Loop loop;
    private final Uplink uplink;
    private final long sender;
    private final List<Runnable> sources = new ArrayList<>();
    private final ArrayDeque<Sent> unsaved = new ArrayDeque<>();
    private final ArrayDeque<Sent> unsent = new ArrayDeque<>();
    private List<Runnable> barriers = new ArrayList<>();
    private long sequence;
    private long unsavedBytes;
    private long tripNanos;
    private volatile long confirmedNanos;
    private volatile boolean confirmed;

    public Outbox(Loop loop, Uplink uplink, long sender) {
        this.loop = loop;
        this.uplink = uplink;
        this.sender = sender;
        uplink.addSource(this::offer);
    }

    /** Adds something that is called just before batches leave, to {@link #send} what it has gathered. */
    public void addSource(Runnable source) {
        sources.add(source);
    }

    public void wake() {
        uplink.wake();
    }

    /** {@code then} gets the events as they were saved. The deadline is when live transfers among them time out. */
    public void send(@Nullable Chunk chunk, List<Event> events, long deadlineNanos, Consumer<List<Saved>> then) {
        var id = new BatchId(sender, ++sequence);
        long now = loop.nowNanos();
        var bytes = Proposal.CODEC.encode(new Proposal.Batch(id, chunk, events));
        var sent = new Sent(
                id,
                bytes,
                deadlineNanos,
                now,
                new Resend(now + (chunk == null ? 0 : CHUNK_GRACE_NANOS), uplink.leader()),
                then);
        unsaved.add(sent);
        unsent.add(sent);
        unsavedBytes += bytes.length;
        uplink.wake();
    }

    /** Runs a task once the ledger has all that was committed before this call. */
    public void barrier(Runnable then) {
        barriers.add(then);
        uplink.wake();
    }

    /** How long ago a batch first left, if it is this node's and has not come back yet. */
    public OptionalLong ageNanos(BatchId id) {
        return id.sender() != sender
                ? OptionalLong.empty()
                : unsaved.stream()
                        .filter(sent -> sent.id.equals(id))
                        .mapToLong(sent -> loop.nowNanos() - sent.firstSentNanos)
                        .findFirst();
    }

    public void onAccepted(Change.Accepted accepted) {
        if (accepted.id().sender() != sender) {
            return;
        }
        var sent = unsaved.remove();
        Invariant.check(sent.id.equals(accepted.id()), "batches come back in order", sent.id.sequence());
        unsavedBytes -= sent.bytes.length;
        confirmedNanos = sent.firstSentNanos;
        confirmed = true;
        tripNanos += (Math.min(loop.nowNanos() - confirmedNanos, LONGEST_TRIP_NANOS) - tripNanos) / 4;
        sent.then.accept(accepted.events());
    }

    public void tick() {
        long now = loop.nowNanos();
        if (unsaved.isEmpty()) {
            if (!confirmed || now - confirmedNanos >= PROBE_NANOS) {
                barrier(() -> {});
            }
        } else if (unsaved.stream().anyMatch(sent -> sent.resend.isDue(now, uplink.leader()))) {
            // The log takes no batch out of turn, so all behind a lost one go again too.
            unsaved.forEach(sent -> sent.resend.onResent(now, uplink.leader()));
            unsent.clear();
            unsent.addAll(unsaved);
            uplink.wake();
        }
    }

    /** From any thread: whether the ledger has all that was committed a moment ago. A change of leader is over before this notices. */
    public boolean isInTouch() {
        return confirmed && loop.nowNanos() - confirmedNanos < IN_TOUCH_NANOS;
    }

    /** How long a batch has lately taken to come back. */
    public long usualTripNanos() {
        return tripNanos;
    }

    public long unsavedBytes() {
        return unsavedBytes;
    }

    private void offer() {
        sources.forEach(Runnable::run);
        if (!barriers.isEmpty()) {
            var waiting = barriers;
            barriers = new ArrayList<>();
            send(null, List.of(), NO_DEADLINE, _ -> waiting.forEach(Runnable::run));
        }
        long now = loop.nowNanos();
        for (var sent = unsent.poll(); sent != null; sent = unsent.poll()) {
            uplink.offer(sent.bytes);
            if (sent.deadlineNanos != NO_DEADLINE) {
                uplink.offer(new Uplink.Budget(sent.id, Math.max(0, sent.deadlineNanos - now)));
            }
        }
    }
}
