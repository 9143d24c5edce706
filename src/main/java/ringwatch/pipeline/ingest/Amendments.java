package ringwatch.pipeline.ingest;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.parcel.Packer;
import ringwatch.cluster.uplink.Misfit;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.cluster.uplink.Waking;
import ringwatch.pipeline.check.mule.ComingFlags;

/**
 * Gets each {@link Amendment} into the log soon or never, so that a late copy cannot undo a newer change.
 *
 * <p>An offer has a life, which the ledger measures on the leader's monotonic clock from an entry that came before the offer.
 * Its fate is called unknown only when that life is over. So whatever anyone sends after that answer lies above it in the log,
 * or it has lapsed.
 *
 * <p>A sender who does not wait for that answer is covered by her {@link Precondition}. Owned by the front loop.
 */
public final class Amendments {
    /** No offer is made later than this, not counting the wait for {@link ComingFlags}. */
    static final long PATIENCE_NANOS = Nanos.seconds(5);

    private static final long LIFE_NANOS = Nanos.seconds(3);

    /** Chunks queue at the leader for long. */
    private static final long CHUNK_LIFE_NANOS = Nanos.seconds(10);

    /** For clocks that run at different rates. */
    private static final long MARGIN_NANOS = Nanos.seconds(1);

    private static final Receipt UNREACHABLE = new Receipt.Refused("This node is behind, or cannot reach the log");

    private final Loop loop;
    private final Ledger ledger;
    private final Outbox outbox;
    private final ComingFlags flags;
    private final Packer packer;
    private final Supplier<String> folderTokenHash;
    private final Set<Pending> open = new LinkedHashSet<>();
    private final Waking waking;

    /** The token of the cluster's folder is the one that the ledger does not know. */
    public Amendments(
            Loop loop,
            Ledger ledger,
            Outbox outbox,
            ComingFlags flags,
            Packer packer,
            Supplier<String> folderTokenHash) {
        this.loop = loop;
        this.ledger = ledger;
        this.outbox = outbox;
        this.flags = flags;
        this.packer = packer;
        this.folderTokenHash = folderTokenHash;
        waking = new Waking(loop.nowNanos(), outbox.deadline());
    }

    /** A barrier goes first, unless one just has. Meanwhile a sender that has hung up is noticed, and a node that is cut off offers nothing. */
    void save(Amendment amendment, Consumer<Receipt> then) {
        var pending = new Pending(amendment, null, saved -> then.accept(receiptFor(saved)), then);
        open.add(pending);
        if (amendment.followsBarrier() && outbox.isInTouch()) {
            pending.prepare();
        } else {
            outbox.barrier(pending::prepare);
        }
    }

    /** For a chunk, before {@link #load}. */
    void prepare(Amendment rows, Runnable then) {
        flags.prepare(rows.events(), then);
    }

    /** It gives a chunk of history the handle that {@link #load} can take in its place. */
    Packer packer() {
        return packer;
    }

    /** {@code onSaved} gets no events if the chunk was saved before. */
    void load(Chunk chunk, Amendment rows, Consumer<List<Saved>> onSaved, Consumer<Receipt> onFailed) {
        var pending = new Pending(rows, chunk, onSaved, onFailed);
        open.add(pending);
        pending.offer();
    }

    void tick() {
        long now = nowNanos();
        open.stream()
                .filter(pending -> now - pending.dueNanos >= 0)
                .toList()
                .forEach(pending -> pending.fail(pending.isOffered ? new Receipt.Unknown() : UNREACHABLE));
    }

    private static Receipt receiptFor(List<Saved> saved) {
        long first = saved.isEmpty() ? 0 : saved.getFirst().position();
        var requests = saved.stream()
                .flatMap(each ->
                        each.event() instanceof Event.Requested(var request) ? Stream.of(request) : Stream.empty())
                .toList();
        return requests.isEmpty() ? new Receipt.Stored(first) : new Receipt.Requested(first, requests);
    }

    private static Receipt receiptFor(Misfit misfit) {
        return switch (misfit) {
            case TOO_LARGE -> new Receipt.TooLarge();
            case TOO_NEW -> new Receipt.Objected("this can be saved only after `upgrade --finish`");
        };
    }

    /** Also notices that this node has stood still. */
    private long nowNanos() {
        long now = loop.nowNanos();
        waking.onRunning(now);
        return now;
    }

    private final class Pending {
        private final Amendment amendment;
        private final Precondition precondition;
        private final @Nullable Chunk chunk;
        private final Consumer<List<Saved>> onSaved;
        private final Consumer<Receipt> onFailed;
        private long lastOfferNanos = loop.nowNanos() + outbox.deadline().stretch(PATIENCE_NANOS);
        private long dueNanos = lastOfferNanos;

        /** An offer is on its way, and may yet be saved. */
        private boolean isOffered;

        Pending(Amendment amendment, @Nullable Chunk chunk, Consumer<List<Saved>> onSaved, Consumer<Receipt> onFailed) {
            this.amendment = amendment;
            this.chunk = chunk;
            this.onSaved = onSaved;
            this.onFailed = onFailed;
            var given = amendment.precondition();
            precondition = new Precondition(Math.min(given.readAt(), ledger.lastPosition()), given.reads());
        }

        void prepare() {
            if (open.contains(this)) {
                long beganNanos = loop.nowNanos();
                dueNanos += ComingFlags.MOST_WAIT_NANOS;
                flags.prepare(amendment.events(), () -> {
                    lastOfferNanos += loop.nowNanos() - beganNanos;
                    offer();
                });
            }
        }

        /** At first, and whenever an offer has lapsed. So it is certainly not saved yet. */
        void offer() {
            if (!open.contains(this)) {
                return;
            }
            isOffered = false;
            dueNanos = lastOfferNanos;
            long now = nowNanos();
            var tokenHash = amendment.author().tokenHash();
            var loggedToken =
                    tokenHash.equals(folderTokenHash.get()) || tokenHash.equals(Author.NODE) ? null : tokenHash;
            obstacle(loggedToken, now).ifPresentOrElse(this::fail, () -> send(loggedToken, now));
        }

        private Optional<Receipt> obstacle(@Nullable String loggedToken, long now) {
            if (loggedToken != null && ledger.grant(loggedToken).isEmpty()) {
                return Optional.of(new Receipt.Revoked());
            } else if (now - lastOfferNanos >= 0) {
                return Optional.of(UNREACHABLE);
            } else if (waking.mayBeStale(amendment.author().arrivedNanos())) {
                return Optional.of(new Receipt.Refused("This node was paused, so the request may be out of date"));
            } else if (!amendment.author().isWaiting().getAsBoolean()) {
                return Optional.of(new Receipt.Refused("Its sender has hung up"));
            } else if (!ledger.holds(precondition, Events.of(amendment.events()), chunk)) {
                return Optional.of(new Receipt.Outdated());
            }
            return ledger.amendments()
                    .objectionTo(Events.of(amendment.events()), chunk, loggedToken, precondition)
                    .map(Receipt.Objected::new);
        }

        private void send(@Nullable String loggedToken, long now) {
            long lifeNanos = outbox.deadline().stretch(chunk == null ? LIFE_NANOS : CHUNK_LIFE_NANOS);
            isOffered = true;
            dueNanos = now + lifeNanos + MARGIN_NANOS;
            var permit = ledger.permit(NANOSECONDS.toMicros(lifeNanos), loggedToken);
            outbox.send(
                            chunk,
                            amendment.events(),
                            permit.naming(folderTokenHash.get()),
                            precondition,
                            this::succeed,
                            this::offer)
                    .map(Amendments::receiptFor)
                    .ifPresent(this::fail);
        }

        private void succeed(List<Saved> saved) {
            if (open.remove(this)) {
                onSaved.accept(saved);
            }
        }

        void fail(Receipt receipt) {
            if (open.remove(this)) {
                onFailed.accept(receipt);
            }
        }
    }
}
