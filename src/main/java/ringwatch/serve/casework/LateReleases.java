package ringwatch.serve.casework;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Nanos;
import ringwatch.base.memory.HeapAccount;
import ringwatch.base.model.Event;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.SignedChange;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.OwedChecks;
import ringwatch.cluster.ledger.Rows;
import ringwatch.serve.casework.Timeouts.Timeout;
import ringwatch.serve.query.Read;

/**
 * Releases each timeout whose checks have ended and would have approved it. One copy of each shard follows that shard's index of
 * timeouts, and reads it only when the ledger has a new one there. So the work is spread over the nodes, and there is none without timeouts.
 *
 * <p>It stores nothing. A node that takes a shard over begins with the last half minute, and goes through all that is older at a slow
 * pace. Owned by the front loop.
 */
public final class LateReleases {
    private static final Logger LOG = LoggerFactory.getLogger(LateReleases.class);

    private static final int SLOW_BATCH = 200;
    private static final long SLOW_PAUSE_NANOS = Nanos.millis(100);
    private static final long OVERLAP_MICROS = 30_000_000;
    private static final long SHARE_OUT_NANOS = Nanos.millis(100);
    private static final long FIRST_REST_NANOS = Nanos.millis(20);
    private static final long LONGEST_REST_NANOS = Nanos.seconds(1);

    /** Those that something speaks against are looked at again so often, a batch at a time. */
    private static final long DISPUTED_PAUSE_NANOS = Nanos.seconds(2);

    private final Casework casework;
    private final OwnResolutions.Host host;
    private final int self;
    private final IntPredicate canCheck;
    private final LongSupplier nowMicros;
    private final LongSupplier writerLagNanos;
    private final BooleanSupplier transfersWait;
    private final HeapAccount heap;
    private final LatelyCited cited;
    private @Nullable Work work;

    public LateReleases(
            Casework casework,
            OwnResolutions.Host host,
            int self,
            IntPredicate canCheck,
            LongSupplier nowMicros,
            LongSupplier writerLagNanos,
            BooleanSupplier transfersWait,
            HeapAccount heap) {
        this.heap = heap;
        this.transfersWait = transfersWait;
        this.writerLagNanos = writerLagNanos;
        this.casework = casework;
        this.host = host;
        this.self = self;
        this.canCheck = canCheck;
        this.nowMicros = nowMicros;
        this.cited = new LatelyCited(casework.keys());
    }

    /** It is given the changes of every entry above this position. */
    public void beginAfter(long position) {
        cited.beginAfter(position);
    }

    public void onChanges(List<Change> changes) {
        for (var change : changes) {
            cited.note(change, host.ledger().lastPosition());
            if (work != null && change instanceof Rows rows) {
                work.onRows(rows);
            } else if (work != null && change instanceof Change.Signed signed) {
                signed.changes().forEach(work::onSaved);
            }
        }
    }

    public void tick() {
        if (!host.ledger().policy().rules().releasesCleanTimeouts()) {
            if (work != null) {
                work.disputes.close();
            }
            work = null;
        } else if (canCheck.test(self)) {
            work = work != null ? work : new Work();
            work.tick();
        }
    }

    /** All since the rule was set. */
    private final class Work {
        private final OwedChecks owed = host.ledger().owed();
        private final int shards = host.ledger().placement().copies().size();
        private final BitSet own = new BitSet();
        private final ReleasePace pace = new ReleasePace();

        /** For each shard, by the numbers of rows: what is left lies above the first, and from the second through the third. */
        private final long[] newAfter = new long[shards];

        private final long[] oldAfter = new long[shards];
        private final long[] oldThrough = new long[shards];

        private final Queue<Timeout> found = new ArrayDeque<>();
        private final Queue<Timeout> foundOld = new ArrayDeque<>();
        private final Disputes disputes =
                new Disputes(SLOW_BATCH, read -> host.ledger().holds(read, Events.of(List.of()), null), heap);
        private final List<Chore> chores = List.of(
                new Chore(0, this::findNew),
                new Chore(0, () -> release(found, pace.next(), pace::onBegun)),
                new Chore(SLOW_PAUSE_NANOS / 2, () -> foundOld.isEmpty() ? findOld() : releaseSlowly(foundOld)),
                new Chore(DISPUTED_PAUSE_NANOS, () -> releaseSlowly(disputes.due())));

        /** For each shard: no later row is one of its timeouts. */
        private final long[] lastTimeout =
                LongStream.generate(owed::rows).limit(shards).toArray();

        private long sharedOutNanos = host.front().nowNanos() - SHARE_OUT_NANOS;

        void onRows(Rows rows) {
            var keys = casework.keys();
            for (int i = 0; i < rows.size(); i++) {
                if (rows.timedOut(i)) {
                    lastTimeout[keys.shard(rows.idKey(i, keys))] = owed.rows();
                }
            }
        }

        /** A transfer waits again if the return that had ended its wait is taken back. It may be a timeout. */
        void onSaved(SignedChange change) {
            if (change.event() instanceof Event.OutcomeTold(var outcome)
                    && outcome.kind() == PaymentOutcome.Kind.RETURN_REJECTED) {
                var again = new Timeout(casework.keys().shard(outcome.transfer()), outcome.transferPosition());
                if (own.get(again.shard()) && !casework.expiryPause().brought(again.position())) {
                    foundOld.add(again);
                }
            }
        }

        void tick() {
            if (host.front().nowNanos() - sharedOutNanos >= SHARE_OUT_NANOS) {
                sharedOutNanos = host.front().nowNanos();
                shareOut();
            }
            pace.observe(
                    host.front().nowNanos(),
                    writerLagNanos.getAsLong(),
                    transfersWait.getAsBoolean(),
                    !found.isEmpty(),
                    (double) owed.rows() * own.cardinality() / shards);
            chores.forEach(Chore::runIfDue);
        }

        private void shareOut() {
            long recent = host.ledger().aging().progressAtAge(OVERLAP_MICROS).rows();
            for (int shard = 0; shard < shards; shard++) {
                boolean isOwn = isFirstInLine(shard);
                if (isOwn && !own.get(shard) && newAfter[shard] < recent) {
                    oldAfter[shard] = oldAfter[shard] < oldThrough[shard] ? oldAfter[shard] : newAfter[shard];
                    oldThrough[shard] = recent;
                    newAfter[shard] = recent;
                }
                own.set(shard, isOwn);
            }
        }

        /** The line begins at a different copy from shard to shard. */
        private boolean isFirstInLine(int shard) {
            var copies = host.ledger().placement().copies().get(shard);
            for (int i = 0; i < copies.size(); i++) {
                int node = copies.get(Math.floorMod(HashCommon.mix(shard) + (long) i, copies.size()));
                if (canCheck.test(node)) {
                    return node == self;
                }
            }
            return false;
        }

        private @Nullable CompletionStage<Boolean> findNew() {
            return find(newAfter, shard -> lastTimeout[shard], 4 * ReleasePace.LARGEST, found);
        }

        private @Nullable CompletionStage<Boolean> findOld() {
            return find(oldAfter, shard -> oldThrough[shard], SLOW_BATCH, foundOld);
        }

        private @Nullable CompletionStage<Boolean> find(
                long[] after, IntToLongFunction through, int most, Queue<Timeout> into) {
            var behind = own.stream()
                    .filter(shard -> after[shard] < through.applyAsLong(shard))
                    .boxed()
                    .toList();
            if (behind.isEmpty()) {
                return null;
            }
            var scans = behind.stream()
                    .collect(Collectors.toMap(
                            shard -> shard,
                            shard -> new Timeouts.Scan(
                                    after[shard], through.applyAsLong(shard), Math.ceilDiv(most, behind.size()))));
            return casework.timeoutsOf(behind, shard -> Objects.requireNonNull(scans.get(shard)))
                    .thenApplyAsync(
                            read -> {
                                if (!(read instanceof Read.Found<List<Timeouts.Part>>(var parts))) {
                                    return false;
                                }
                                for (int i = 0; i < parts.size(); i++) {
                                    int shard = behind.get(i);
                                    after[shard] =
                                            Math.max(after[shard], parts.get(i).through());
                                    parts.get(i).items().stream()
                                            .filter(each ->
                                                    !casework.expiryPause().brought(each.position()))
                                            .forEach(each -> (owed.contains(each.position()) ? found : into).add(each));
                                }
                                return true;
                            },
                            host.front());
        }

        /** Most of these have ended already, or stay. */
        private @Nullable CompletionStage<Boolean> releaseSlowly(Queue<Timeout> from) {
            return release(from, pace.isCalm() ? SLOW_BATCH : pace.next(), pace::charge);
        }

        /** Takes the first whose checks have ended. A shard that was taken over twice may have given one of them twice. */
        private @Nullable CompletionStage<Boolean> release(Queue<Timeout> from, int most, IntConsumer onBegun) {
            var taken = new LinkedHashSet<Timeout>();
            for (int left = from.size(); left > 0 && taken.size() < most; left--) {
                var next = from.remove();
                (owed.contains(next.position()) ? from : taken).add(next);
            }
            var batch = List.copyOf(taken);
            if (batch.isEmpty()) {
                return null;
            }
            onBegun.accept(batch.size());
            var rules = host.ledger().policy().rules();
            long atMicros = nowMicros.getAsLong();
            var round = new OwnResolutions<>(
                    host,
                    rules,
                    Timeout::position,
                    some -> casework.standingsOfLate(some, cited),
                    standing -> Objects.requireNonNull(standing.file().stored().row())
                                    .timedOut()
                            ? ResolutionRules.forLateCheck(rules, atMicros, standing)
                            : new Ruling.Spared(Ruling.Cause.NOT_WAITING));
            return round.resolve(batch)
                    .whenCompleteAsync(
                            (isDone, failure) -> {
                                if (failure != null || !isDone) {
                                    from.addAll(batch);
                                } else {
                                    disputes.add(
                                            batch.stream().filter(round::stays).toList(), round.stayWhile());
                                }
                            },
                            host.front());
        }

        /** Does one step at a time, and rests for longer after each that fails. */
        private final class Chore {
            private final long pauseNanos;
            private final Supplier<@Nullable CompletionStage<Boolean>> step;
            private long restNanos = FIRST_REST_NANOS;
            private long dueNanos = host.front().nowNanos();
            private boolean isBusy;

            /** @param step gives null if there is nothing to do, and else whether it succeeded */
            Chore(long pauseNanos, Supplier<@Nullable CompletionStage<Boolean>> step) {
                this.pauseNanos = pauseNanos;
                this.step = step;
            }

            void runIfDue() {
                if (isBusy || host.front().nowNanos() - dueNanos < 0) {
                    return;
                }
                dueNanos = host.front().nowNanos() + pauseNanos;
                var begun = step.get();
                if (begun != null) {
                    isBusy = true;
                    var _ = begun.whenComplete(this::onEnded);
                }
            }

            private void onEnded(@Nullable Boolean isDone, @Nullable Throwable failure) {
                if (failure != null) {
                    LOG.error("Clean timeouts could not be released. It will be tried again", failure);
                }
                boolean succeeded = Boolean.TRUE.equals(isDone);
                isBusy = false;
                dueNanos = host.front().nowNanos() + (succeeded ? pauseNanos : Math.max(pauseNanos, restNanos));
                restNanos = succeeded ? FIRST_REST_NANOS : Math.min(2 * restNanos, LONGEST_REST_NANOS);
                LateReleases.this.tick();
            }
        }
    }
}
