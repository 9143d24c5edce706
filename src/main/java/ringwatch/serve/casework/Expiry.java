package ringwatch.serve.casework;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Rules;
import ringwatch.cluster.ledger.Aging;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Stamps;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.query.Read;

/**
 * Resolves the transfers that have waited for longer than {@code hold_for}. It runs on the leader, by the time that the members agree
 * on, and saves ordinary actions under their preconditions. So a second leader, or an analyst at the same moment, does no harm.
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

    /** The node's parts that it works through. */
    public record Host(
            Loop front, Ledger ledger, Intake intake, BooleanSupplier leads, Supplier<String> folderTokenHash) {}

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

    private final Host host;
    private final Casework casework;
    private @Nullable Sweep fresh;
    private @Nullable Sweep backlog;
    private long decidedThrough;
    private long announcedBefore;
    private boolean isBusy;

    public Expiry(Casework casework, Host host) {
        this.casework = casework;
        this.host = host;
    }

    public void tick() {
        var rules = host.ledger.policy().rules();

        if (rules.onExpiry().isEmpty()
                || !host.leads.getAsBoolean()
                || casework.expiryPause().lasts(host.ledger)) {
            fresh = null;
            return;
        } else if (fresh == null || backlog == null || fresh.rules.version() != rules.version()) {
            fresh = new Sweep(rules, host.ledger.aging().progressAtAge(rules.holdForMicros() + OVERLAP_MICROS), false);
            backlog = new Sweep(rules, new Aging.Progress(0, 0, 0), true);
        }
        if (!host.ledger.owed().hasUndecidedThrough(announcedBefore)) {
            decidedThrough = announcedBefore;
            announcedBefore = host.ledger.announcedThrough();
        }
        var next = fresh.dueNanos - backlog.dueNanos <= 0 ? fresh : backlog;
        var clocks = host.ledger.stamps().standing();
        boolean isAgreed = clocks.refusal() == null || clocks.refusal() == Stamps.Refusal.AHEAD;
        if (!isBusy && isAgreed && host.front.nowNanos() - next.dueNanos >= 0) {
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
                            host.front);
        }
    }

    private final class Sweep {
        private final Rules rules;
        private final Action.Verb verb;
        private final boolean goesBack;
        private final List<Cursor> cursors = new ArrayList<>();
        private long dueNanos = host.front.nowNanos();
        private long beganNanos = dueNanos;
        private boolean goesByDates = true;

        Sweep(Rules rules, Aging.Progress from, boolean goesBack) {
            this.rules = rules;
            this.verb = rules.onExpiry().orElseThrow();
            this.goesBack = goesBack;
            for (int shard = 0; shard < host.ledger.placement().copies().size(); shard++) {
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
                            : host.ledger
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
                        var step = new Step(nowMicros);
                        return new Halving<>(
                                        step::tryOnce, (DueTransfers.Due item) -> step.staying.add(item.position()))
                                .save(due)
                                .thenApply(_ -> step.hasFailed || moveOn(parts, step.staying));
                    },
                    () -> true);
        }

        /** Resolves what one scan has found. */
        private final class Step {
            private final long nowMicros;
            private final Set<Long> staying = new HashSet<>();
            private boolean hasFailed;

            Step(long nowMicros) {
                this.nowMicros = nowMicros;
            }

            /** Gives those that must be judged again. */
            CompletionStage<List<DueTransfers.Due>> tryOnce(List<DueTransfers.Due> due) {
                var ids = due.stream().map(DueTransfers.Due::id).distinct().toList();
                return hasFailed
                        ? completedFuture(List.of())
                        : ifFound(
                                casework.standings(ids),
                                standings -> {
                                    var unread = Set.copyOf(Standing.unread(ids, standings));
                                    return resolve(due, standings)
                                            .thenApply(left -> Stream.concat(
                                                            left.stream(),
                                                            due.stream().filter(item -> unread.contains(item.id())))
                                                    .toList());
                                },
                                this::fail);
            }

            private CompletionStage<List<DueTransfers.Due>> resolve(
                    List<DueTransfers.Due> due, List<Standing> standings) {
                if (host.ledger.policy().rules().version() != rules.version()) {
                    return completedFuture(fail());
                }
                var byPosition = due.stream().collect(Collectors.toMap(DueTransfers.Due::position, item -> item));
                var offered = new ArrayList<DueTransfers.Due>();
                var events = new ArrayList<Event>();
                var preconditions = new ArrayList<>(
                        List.of(Precondition.at(host.ledger.lastPosition(), new Precondition.Thing.AllRules())));
                for (var standing : standings) {
                    var item = byPosition.get(standing.file().position());
                    if (item == null) {
                        continue; // Its id has gone to a later transfer.
                    }
                    if (ResolutionRules.forExpiry(rules, nowMicros, standing) instanceof Ruling.Allowed(var action)) {
                        offered.add(item);
                        events.add(new Event.Acted(action));
                        preconditions.add(standing.precondition(verb));
                    } else if (standing.file().isWaiting()) {
                        staying.add(item.position());
                    }
                }
                return events.isEmpty()
                        ? completedFuture(List.of())
                        : save(offered, events, Precondition.allOf(preconditions));
            }

            /** No alert speaks against a rejection. */
            private CompletionStage<List<DueTransfers.Due>> save(
                    List<DueTransfers.Due> offered, List<Event> events, Precondition read) {
                var author = new Author(host.folderTokenHash.get(), host.front.nowNanos(), () -> true);
                return host.intake
                        .save(new Amendment(
                                events,
                                author,
                                verb == Action.Verb.RELEASE ? read : read.without(Precondition.Thing.Alerts.class)))
                        .thenApplyAsync(
                                receipt -> switch (receipt) {
                                    case Receipt.Stored _ -> List.of();
                                    case Receipt.Outdated _, Receipt.TooLarge _ -> offered;
                                    default -> fail();
                                },
                                host.front);
            }

            private List<DueTransfers.Due> fail() {
                hasFailed = true;
                return List.of();
            }
        }

        private boolean moveOn(List<DueTransfers.Part> parts, Set<Long> staying) {
            for (int i = 0; i < parts.size(); i++) {
                var cursor = cursors.get(i);
                cursor.after = parts.get(i).through();
                parts.get(i).items().stream()
                        .filter(item -> staying.contains(item.position()))
                        .forEach(item -> cursor.againAfter = Math.min(cursor.againAfter, item.key() - 1));
            }
            return parts.stream().anyMatch(DueTransfers.Part::hasMore);
        }

        /** To halt would not help, since the next leader would do the same. */
        void onFailed(Throwable cause) {
            LOG.error("Holds could not be expired. It will be tried again", cause);
            dueNanos = host.front.nowNanos() + BACKLOG_PAUSE_NANOS;
        }

        void onStepped(boolean hasMore) {
            long now = host.front.nowNanos();
            boolean goesOn = hasMore || goesByDates;
            if (!hasMore) {
                goesByDates = !goesByDates;
            }
            if (goesOn || !goesBack) {
                dueNanos = now + (goesOn ? STEP_PAUSE_NANOS : FRESH_PAUSE_NANOS);
                return;
            }
            for (var cursor : cursors) {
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
                    host.front);
        }
    }
}
