package ringwatch.cluster.uplink;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.BatchId;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Permit;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.ledger.Stamps;

/**
 * Gets this node's batches into the log exactly once and in order.
 *
 * <p>It sends them all again only when they are known to be lost: the route has changed, or the log shows a later one out
 * of turn. Silence may only mean a stall, so then it repeats just the newest batch, as TCP's tail loss probe does.
 *
 * <p>An empty batch is a barrier: when it comes back, this node has seen all that was committed before it left. That
 * makes reads current, and tells a node that it is cut off. Owned by the front loop.
 */
public final class Outbox {
    /** A quiet node sends a barrier this often, to know that it is still in touch. */
    private static final long PROBE_NANOS = Nanos.millis(400);

    public static final long IN_TOUCH_NANOS = Nanos.millis(1500);

    /** Chunks queue at the leader for long. Sending them again meanwhile would fill the log with repeats. */
    private static final long CHUNK_GRACE_NANOS = Nanos.millis(300);

    private static final long LONGEST_TRIP_NANOS = Nanos.seconds(1);

    /**
     * So long after their deadline, transfers leave no more. Their senders have had 504, and may have sent them again
     * elsewhere. A copy that came after a retention had forgotten those would be saved a second time.
     */
    private static final long TRANSFERS_LIFE_NANOS = Nanos.seconds(5);

    /** Hears of each batch of live transfers that this start of the node sends, and so will own. */
    public interface Owner {
        Consumer<Fate> onSent(List<Transfer> transfers, long deadlineNanos);
    }

    /**
     * What the log made of a batch: so many of these events are its own, from an index on. None are if it was given up.
     *
     * @param unstamped why its transfers without a time were left out, if they were
     */
    public record Fate(SavedEvents events, int from, int size, Stamps.@Nullable Refusal unstamped) {
        /** There must be one. */
        public long firstPosition() {
            return events.firstPosition() + from;
        }
    }

    /** It has a deadline only if it has live transfers. */
    private record Sent(
            BatchId id,
            byte[] bytes,
            boolean isChunk,
            long sentNanos,
            @Nullable Long deadlineNanos,
            Consumer<Fate> then,
            Runnable onLapsed) {}

    private final Loop loop;
    private final Uplink uplink;
    private final long sender;
    private final IntSupplier formatInForce;
    private final Deadline deadline;
    private final Resend resend;
    private final List<Runnable> sources = new ArrayList<>();
    private final ArrayDeque<Sent> unsaved = new ArrayDeque<>();
    private final ArrayDeque<Sent> unsent = new ArrayDeque<>();
    private Owner owner = (_, _) -> _ -> {};
    private List<Runnable> barriers = new ArrayList<>();
    private boolean isGathering;
    private long sequence;

    /** A batch through this one that comes out of turn left before all were sent again, and proves no new loss. */
    private long resentThrough;

    /** The transfers in batches through this one are given up. */
    private long lapsedThrough;

    private long unsavedBytes;
    private long tripNanos;
    private long shownNanos;
    private volatile long confirmedNanos;
    private volatile boolean confirmed;

    public Outbox(Loop loop, Uplink uplink, long sender, IntSupplier formatInForce, Deadline deadline) {
        this.deadline = deadline;
        this.formatInForce = formatInForce;
        this.loop = loop;
        this.uplink = uplink;
        this.sender = sender;
        this.shownNanos = loop.nowNanos();
        this.resend = new Resend(loop.nowNanos(), uplink.route());
        uplink.addSource(this::offer);
    }

    /** Adds something that is called just before batches leave, to {@link #send} what it has gathered. */
    public void addSource(Runnable source) {
        sources.add(source);
    }

    /** The cluster's, by which all who wait for the log give up. */
    public Deadline deadline() {
        return deadline;
    }

    public void setOwner(Owner newOwner) {
        owner = newOwner;
    }

    public void wake() {
        uplink.wake();
    }

    /** They time out at the deadline. They are given up if the log cannot tell what has come since their ids were looked up. */
    public void sendTransfers(List<Transfer> transfers, long deadlineNanos, long lookedUpAt, Consumer<Fate> then) {
        var id = new BatchId(sender, ++sequence);
        var onFate = owner.onSent(transfers, deadlineNanos).andThen(then);
        var bytes = Proposal.CODEC.encode(new Proposal.Transfers(id, transfers, lookedUpAt));
        send(new Sent(id, bytes, false, loop.nowNanos(), deadlineNanos, onFate, () -> {}));
    }

    /** For any events but live transfers. {@code then} gets them as they were saved. After a misfit, nothing is sent or called. */
    public Optional<Misfit> send(
            @Nullable Chunk chunk,
            List<Event> events,
            Permit permit,
            Precondition precondition,
            Consumer<List<Saved>> then,
            Runnable onLapsed) {
        var id = new BatchId(sender, sequence + 1);
        var bytes = Proposal.CODEC.encode(
                new Proposal.Amended(new Proposal.Batch(id, chunk, events), permit, precondition));
        var misfit = Misfit.of(bytes, formatInForce.getAsInt());
        if (misfit.isEmpty()) {
            sequence++;
            send(new Sent(id, bytes, chunk != null, loop.nowNanos(), null, fate -> then.accept(fate.events), onLapsed));
        }
        return misfit;
    }

    private static byte[] empty(BatchId id) {
        return Proposal.CODEC.encode(new Proposal.Transfers(id, List.of()));
    }

    private void send(Sent sent) {
        if (unsaved.isEmpty()) {
            resend.restart(sent.sentNanos, uplink.route());
        }
        unsaved.add(sent);
        unsent.add(sent);
        unsavedBytes += sent.bytes.length;
        if (!isGathering) {
            uplink.wake();
        }
    }

    /** Runs a task once the ledger has all that was committed before this call. */
    public void barrier(Runnable then) {
        barriers.add(then);
        uplink.wake();
    }

    public void onAccepted(Change.Accepted accepted) {
        for (int i = 0, from = 0; i < accepted.sizes().length; from += accepted.sizes()[i++]) {
            if (accepted.senders()[i] == sender) {
                takeBack(accepted.sequences()[i])
                        .then
                        .accept(new Fate(accepted.events(), from, accepted.sizes()[i], accepted.unstamped()));
            }
        }
    }

    public void onLapsed(BatchId id) {
        if (id.sender() == sender) {
            takeBack(id.sequence()).onLapsed.run();
        }
    }

    private Sent takeBack(long savedSequence) {
        var sent = unsaved.remove();
        Invariant.check(sent.id.sequence() == savedSequence, "batches come back in order", savedSequence);
        long now = loop.nowNanos();
        unsavedBytes -= sent.bytes.length;
        confirmedNanos = sent.sentNanos;
        confirmed = true;
        shownNanos = now;
        resend.onProgress(now);
        if (!sent.isChunk) {
            tripNanos += (Math.min(now - sent.sentNanos, LONGEST_TRIP_NANOS) - tripNanos) / 4;
        }
        return sent;
    }

    public void onOutOfTurn(BatchId id) {
        if (id.sender() == sender && id.sequence() > resentThrough) {
            sendAllAgain();
        }
    }

    public void tick() {
        long now = loop.nowNanos();
        if (!unsaved.isEmpty()) {
            uplink.onSilence(Math.min(now - unsaved.element().sentNanos, now - shownNanos));
        }
        if (unsaved.isEmpty()) {
            if (!confirmed || now - confirmedNanos >= PROBE_NANOS) {
                barrier(() -> {});
            }
        } else if (resend.isNew(uplink.route())) {
            sendAllAgain();
        } else if (resend.isDue(now - (unsaved.getLast().isChunk ? CHUNK_GRACE_NANOS : 0), uplink.route())) {
            resend.onResent(now, uplink.route());
            resentThrough = Math.min(resentThrough, sequence - 1);
            if (unsent.isEmpty()) {
                unsent.add(unsaved.getLast());
                uplink.wake();
            }
        }
    }

    /** From any thread: whether the ledger has all that was committed a moment ago. A change of leader is over before this notices. */
    public boolean isInTouch() {
        return confirmed && loop.nowNanos() - confirmedNanos < deadline.stretch(IN_TOUCH_NANOS);
    }

    /** How long batches have lately taken to come back, or the oldest has been out if that is longer. Chunks do not count. */
    public long tripNanos() {
        var oldest = unsaved.peek();
        return oldest == null || oldest.isChunk ? tripNanos : Math.max(tripNanos, loop.nowNanos() - oldest.sentNanos);
    }

    /** Whether batches reach the leader only through another member. */
    public boolean takesDetour() {
        return uplink.route().isDetour();
    }

    public long unsavedBytes() {
        return unsavedBytes;
    }

    private void sendAllAgain() {
        resend.restart(loop.nowNanos(), uplink.route());
        resentThrough = sequence;
        unsent.clear();
        unsent.addAll(unsaved);
        uplink.wake();
    }

    private void offer() {
        isGathering = true;
        sources.forEach(Runnable::run);
        if (!barriers.isEmpty()) {
            var waiting = barriers;
            barriers = new ArrayList<>();
            var id = new BatchId(sender, ++sequence);
            Consumer<Fate> then = _ -> waiting.forEach(Runnable::run);
            send(new Sent(id, empty(id), false, loop.nowNanos(), null, then, () -> {}));
        }
        isGathering = false;
        for (var sent = unsent.poll(); sent != null; sent = unsent.poll()) {
            // An empty batch keeps its place in the order. The log takes whichever of the two it gets first.
            uplink.offer(hasLapsed(sent) ? empty(sent.id) : sent.bytes);
        }
    }

    /** All that are out lapse with the first, so that no later line of a request is saved without the earlier ones. */
    private boolean hasLapsed(Sent sent) {
        if (sent.deadlineNanos == null) {
            return false;
        } else if (sent.id.sequence() > lapsedThrough && loop.nowNanos() - sent.deadlineNanos >= TRANSFERS_LIFE_NANOS) {
            lapsedThrough = sequence;
        }
        return sent.id.sequence() <= lapsedThrough;
    }
}
