package ringwatch.serve.casework;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.Rules;
import ringwatch.cluster.ledger.Aging;
import ringwatch.cluster.ledger.Stamps;
import ringwatch.serve.query.Read;

/**
 * Resolves the transfers that have waited for longer than {@code hold_for}. It runs on the leader, by the time that the members agree
 * on, and saves them as {@link OwnResolutions}.
 *
 * <p>It stores nothing. One sweep follows what falls due, and a slower one goes over all that is older, again and again for as long as
 * any stays behind. Each pass goes as far as the decisions' dates are due, and then as far as the cluster's running time says
 * they are. So one that wrong clocks have dated ahead only stays behind. Owned by the front loop.
 */
public final class Expiry {
    private static final Logger LOG = LoggerFactory.getLogger(Expiry.class);

    private static final long STEP_PAUSE_NANOS = Nanos.millis(50);
    private static final long FRESH_PAUSE_NANOS = Nanos.millis(400);
    private static final long BACKLOG_PAUSE_NANOS = Nanos.seconds(2);
    private static final long LONGEST_REST_NANOS = Nanos.seconds(60);

    /** Between two passes over the backlog it rests this many times as long as the last took. */
    private static final int REST_FACTOR = 10;

    /** A new leader's sweep begins so far before what is due, to take up where the last one's ended. */
    private static final long OVERLAP_MICROS = 30_000_000;

    private static final int MAX_PER_BATCH = 1000;

    /** A place in one shard's part of a list. */
    static final class Cursor {
        final int shard;
        final DueTransfers.Source source;
        long after;

        /** Just before the first transfer that has stayed in this pass. */
        private long againAfter = Long.MAX_VALUE;

        Cursor(int shard, DueTransfers.Source source, long after) {
            this.shard = shard;
            this.source = source;
            this.after = after;
        }
    }

    private final OwnResolutions.Host host;
    private final BooleanSupplier leads;
    private final Casework casework;
    private @Nullable Sweep fresh;
    private @Nullable Sweep backlog;
    private long decidedThrough;
    private long announcedBefore;
    private boolean isBusy;

    public Expiry(Casework casework, OwnResolutions.Host host, BooleanSupplier leads) {
        this.leads = leads;
        this.casework = casework;
        this.host = host;
    }

    public void tick() {
        var rules = host.ledger().policy().rules();

        if (rules.onExpiry().isEmpty()
                || !leads.getAsBoolean()
                || casework.expiryPause().lasts(host.ledger())) {
            fresh = null;
            return;
        } else if (fresh == null || backlog == null || fresh.rules.version() != rules.version()) {
            fresh = new Sweep(
                    rules, host.ledger().aging().progressAtAge(rules.holdForMicros() + OVERLAP_MICROS), false);
            backlog = new Sweep(rules, new Aging.Progress(0, 0, 0), true);
        }
        if (!host.ledger().owed().hasUndecidedThrough(announcedBefore)) {
            decidedThrough = announcedBefore;
            announcedBefore = host.ledger().announcedThrough();
        }
        var next = fresh.dueNanos - backlog.dueNanos <= 0 ? fresh : backlog;
        var clocks = host.ledger().stamps().standing();
        boolean isAgreed = clocks.refusal() == null || clocks.refusal() == Stamps.Refusal.AHEAD;
        if (!isBusy && isAgreed && host.front().nowNanos() - next.dueNanos >= 0) {
            isBusy = true;
            var _ = next.step(clocks.timeMicros())
                    .whenCompleteAsync(
                            (hasMore, failure) -> {
                                isBusy = false;
                                if (failure == null) {
                                    next.onStepped(hasMore);
                                } else {
                                    next.onFailed(failure);
                                }
                            },
                            host.front());
        }
    }

    private final class Sweep {
        private final Rules rules;
        private final Action.Verb verb;
        private final boolean goesBack;
        private final List<Cursor> cursors = new ArrayList<>();
        private long dueNanos = host.front().nowNanos();
        private long beganNanos = dueNanos;
        private boolean goesByDates = true;

        Sweep(Rules rules, Aging.Progress from, boolean goesBack) {
            this.rules = rules;
            this.verb = rules.onExpiry().orElseThrow();
            this.goesBack = goesBack;
            for (int shard = 0; shard < host.ledger().placement().copies().size(); shard++) {
                cursors.add(new Cursor(shard, DueTransfers.Source.TIMEOUTS, from.rows()));
                if (verb == Action.Verb.REJECT) {
                    cursors.add(new Cursor(shard, DueTransfers.Source.ALERTED, from.position()));
                }
            }
        }

        /** Tells whether more is left. A step that fails moves no cursor. */
        CompletableFuture<Boolean> step(long nowMicros) {
            var wanted = new DueTransfers.Wanted(
                    goesByDates ? nowMicros - rules.holdForMicros() : Long.MAX_VALUE,
                    goesByDates
                            ? decidedThrough
                            : host.ledger()
                                    .aging()
                                    .progressAtAge(rules.holdForMicros())
                                    .position(),
                    verb == Action.Verb.RELEASE,
                    Math.max(1, MAX_PER_BATCH / cursors.size()));
            return ifFound(
                    casework.due(cursors, wanted),
                    parts -> {
                        var due = parts.stream()
                                .flatMap(part -> part.items().stream())
                                .toList();
                        var round = new OwnResolutions<>(
                                host,
                                rules,
                                DueTransfers.Due::position,
                                casework::standingsOfDue,
                                standing ->
                                        ResolutionRules.forExpiry(rules, casework.expiryPause(), nowMicros, standing));
                        return round.resolve(due).thenApply(isDone -> !isDone || moveOn(parts, round::stays));
                    },
                    () -> true);
        }

        private boolean moveOn(List<DueTransfers.Part> parts, Predicate<DueTransfers.Due> stays) {
            for (int i = 0; i < parts.size(); i++) {
                var cursor = cursors.get(i);
                cursor.after = parts.get(i).through();
                parts.get(i).items().stream()
                        .filter(stays)
                        .forEach(item -> cursor.againAfter = Math.min(cursor.againAfter, item.key() - 1));
            }
            return parts.stream().anyMatch(DueTransfers.Part::hasMore);
        }

        /** To halt would not help, since the next leader would do the same. */
        void onFailed(Throwable cause) {
            LOG.error("Holds could not be expired. It will be tried again", cause);
            dueNanos = host.front().nowNanos() + BACKLOG_PAUSE_NANOS;
        }

        void onStepped(boolean hasMore) {
            long now = host.front().nowNanos();
            boolean goesOn = hasMore || goesByDates;
            if (!hasMore) {
                goesByDates = !goesByDates;
            }
            if (goesOn || !goesBack) {
                dueNanos = now + (goesOn ? STEP_PAUSE_NANOS : FRESH_PAUSE_NANOS);
                return;
            }
            long reopened = casework.waits().takeFirstReopened();
            for (var cursor : cursors) {
                if (reopened != Long.MAX_VALUE) {
                    // The number of its row is not known.
                    cursor.after =
                            Math.min(cursor.after, cursor.source == DueTransfers.Source.ALERTED ? reopened - 1 : 0);
                }
                cursor.after = Math.min(cursor.after, cursor.againAfter);
                cursor.againAfter = Long.MAX_VALUE;
            }
            dueNanos = now + Math.clamp(REST_FACTOR * (now - beganNanos), BACKLOG_PAUSE_NANOS, LONGEST_REST_NANOS);
            beganNanos = dueNanos;
        }

        private <T, R> CompletableFuture<R> ifFound(
                CompletableFuture<Read<T>> query, Function<T, CompletionStage<R>> next, Supplier<R> otherwise) {
            return query.thenComposeAsync(
                    read -> read instanceof Read.Found<T>(T value)
                            ? next.apply(value)
                            : completedFuture(otherwise.get()),
                    host.front());
        }
    }
}
