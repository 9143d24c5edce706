package ringwatch.pipeline.ingest;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.RecentChanges.Finding;
import ringwatch.cluster.uplink.Outbox;

/**
 * Gets each {@link Amendment} into the log soon or never, so that a late copy cannot undo a newer change.
 *
 * <p>An offer has a life, which the ledger measures on the leader's monotonic clock from an entry that came before the offer.
 * Its fate is called unknown only when that life is over. So whatever anyone sends after that answer lies above it in the log,
 * or it has lapsed.
 *
 * <p>A sender who does not wait for that answer is covered by position. No offer is saved above a change that contradicts it and
 * came after the sender's bound, or, if she gave none and is gone, after the first offer. Owned by the front loop.
 */
public final class Amendments {
    /** No offer is made later than this. */
    private static final long PATIENCE_NANOS = Nanos.seconds(5);

    private static final long LIFE_NANOS = Nanos.seconds(3);

    /** Chunks queue at the leader for long. */
    private static final long CHUNK_LIFE_NANOS = Nanos.seconds(10);

    /** For clocks that run at different rates. */
    private static final long MARGIN_NANOS = Nanos.seconds(1);

    /** For so long after a pause, a request may be one that lay in its socket throughout. */
    private static final long WAKING_NANOS = Nanos.seconds(1);

    /** One counts for so long, so that many who change one thing at once all get their turn. */
    private static final long SIGN_OF_LIFE_NANOS = Nanos.seconds(1);

    private static final Receipt UNREACHABLE = new Receipt.Refused("This node is behind, or cannot reach the log");

    private final Loop loop;
    private final Ledger ledger;
    private final Outbox outbox;
    private final Supplier<String> folderTokenHash;
    private final Set<Pending> open = new LinkedHashSet<>();
    private long ranNanos;
    private long awakeNanos;

    /** The token of the cluster's folder is the one that the ledger does not know. */
    public Amendments(Loop loop, Ledger ledger, Outbox outbox, Supplier<String> folderTokenHash) {
        this.loop = loop;
        this.ledger = ledger;
        this.outbox = outbox;
        this.folderTokenHash = folderTokenHash;
        ranNanos = loop.nowNanos();
        awakeNanos = ranNanos;
    }

    /** A barrier goes first. Meanwhile a sender that has hung up is noticed, and a node that is cut off offers nothing. */
    void save(Amendment amendment, Consumer<Receipt> then) {
        var pending = new Pending(
                amendment,
                null,
                saved -> then.accept(new Receipt.Stored(
                        saved.isEmpty() ? 0 : saved.getFirst().position())),
                then);
        open.add(pending);
        outbox.barrier(pending::offer);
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

    /** Also notices that this node has stood still. */
    private long nowNanos() {
        long now = loop.nowNanos();
        if (now - ranNanos > Outbox.IN_TOUCH_NANOS) {
            awakeNanos = now + WAKING_NANOS;
        }
        ranNanos = now;
        return now;
    }

    private final class Pending {
        private final Amendment amendment;
        private final @Nullable Chunk chunk;
        private final Consumer<List<Saved>> onSaved;
        private final Consumer<Receipt> onFailed;
        private final long cameNanos = loop.nowNanos();
        private final long lastOfferNanos = cameNanos + PATIENCE_NANOS;
        private long dueNanos = lastOfferNanos;
        private long signOfLifeNanos = cameNanos - SIGN_OF_LIFE_NANOS;
        private boolean isOffered;

        /** The last position when it came, or was last offered. */
        private long clearThrough = ledger.lastPosition();

        Pending(Amendment amendment, @Nullable Chunk chunk, Consumer<List<Saved>> onSaved, Consumer<Receipt> onFailed) {
            this.amendment = amendment;
            this.chunk = chunk;
            this.onSaved = onSaved;
            this.onFailed = onFailed;
        }

        /** At first, and whenever an offer has lapsed. So it is certainly not saved yet. */
        void offer() {
            if (!open.contains(this)) {
                return;
            }
            long now = nowNanos();
            var tokenHash = amendment.author().tokenHash();
            var loggedToken = tokenHash.equals(folderTokenHash.get()) ? null : tokenHash;
            var obstacle = obstacle(loggedToken, now);
            if (obstacle.isPresent()) {
                fail(obstacle.get());
            } else if (needsSignOfLife(now)) {
                var _ = amendment.author().signOfLife().get().thenAcceptAsync(this::onSignOfLife, loop);
            } else {
                send(loggedToken, now);
            }
        }

        private Optional<Receipt> obstacle(@Nullable String loggedToken, long now) {
            if (loggedToken != null && ledger.grant(loggedToken).isEmpty()) {
                return Optional.of(new Receipt.Revoked());
            } else if (now - lastOfferNanos >= 0) {
                return Optional.of(UNREACHABLE);
            } else if (amendment.author().arrivedNanos() - awakeNanos < 0) {
                return Optional.of(new Receipt.Refused("This node was paused, so the request may be out of date"));
            } else if (!amendment.author().isWaiting().getAsBoolean()) {
                return Optional.of(new Receipt.Refused("Its sender has hung up"));
            } else if (!ledger.holds(amendment.premise())) {
                return Optional.of(new Receipt.Outdated());
            }
            var bound = amendment.author().bound();
            return bound != null && isOvertaken(bound) ? Optional.of(new Receipt.Overtaken()) : Optional.empty();
        }

        /** After a barrier, which a chunk does not have, a position beyond the log is from before a restore, and guards nothing. */
        private boolean isOvertaken(Author.Bound bound) {
            return (chunk == null && bound.position() > ledger.lastPosition())
                    || find(isOffered ? clearThrough : bound.position(), bound.ownParts()) != Finding.CLEAR;
        }

        /**
         * With no bound, it may go above a change that contradicts it only if its sender still waits. What a flood of changes hides
         * does not count.
         */
        private boolean needsSignOfLife(long now) {
            return amendment.author().bound() == null
                    && now - signOfLifeNanos >= SIGN_OF_LIFE_NANOS
                    && find(clearThrough, Set.of()) == Finding.CONTRADICTED;
        }

        private void onSignOfLife(boolean isThere) {
            if (isThere) {
                signOfLifeNanos = loop.nowNanos();
                offer();
            } else {
                fail(new Receipt.Refused("Another request changed the same thing meanwhile"));
            }
        }

        private Finding find(long since, Set<Long> own) {
            return ledger.recent().against(new Events.Plain(amendment.events()), chunk, since, own);
        }

        private void send(@Nullable String loggedToken, long now) {
            long lifeNanos = chunk == null ? LIFE_NANOS : CHUNK_LIFE_NANOS;
            isOffered = true;
            clearThrough = ledger.lastPosition();
            dueNanos = now + lifeNanos + MARGIN_NANOS;
            var proviso = ledger.proviso(NANOSECONDS.toMicros(lifeNanos), loggedToken, amendment.premise());
            outbox.send(chunk, amendment.events(), proviso, this::succeed, this::offer);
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
