package ringwatch.serve.metrics;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Transfer;
import ringwatch.cluster.ledger.Alerted;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Rows;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.EarlierReadings;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.pipeline.sink.StoredTransfer;

/** Counts and times what passes through a node. Owned by the front loop. */
public final class Traffic {
    private enum Answer {
        DECIDED,
        UNDECIDED,
        CONFLICT,
        REFUSED,
        UNKNOWN
    }

    private final Loop loop;
    private final Stages stages;
    private final Tally<Decision> decisions;
    private final Tally<Reason> reasons;
    private final Tally<Answer> answers;
    private final Counter refusals;
    private final Counter alerts;
    private final LongAdder openRequests = new LongAdder();
    private final Map<Reason, CounterDataPoint> weakAlerts = new EnumMap<>(Reason.class);
    private final Map<Reason, CounterDataPoint> strongAlerts = new EnumMap<>(Reason.class);

    public Traffic(PrometheusRegistry registry, Loop loop, Stages stages) {
        this.loop = loop;
        this.stages = stages;
        var meters = new Meters(registry);
        decisions = new Tally<>(
                meters, "ringwatch_decisions_total", "Rows of the whole cluster", "decision", Decision.values());
        reasons = new Tally<>(
                meters,
                "ringwatch_reasons_total",
                "Strong reasons in the rows of the whole cluster, timeouts among them",
                "reason",
                Reason.values());
        answers = new Tally<>(
                meters,
                "ringwatch_answers_total",
                "Transfers sent to this node, by what they were told",
                "outcome",
                Answer.values());
        refusals = meters.counter("ringwatch_refusals_total", "Transfers that this node refused", "cause");
        alerts = meters.counter("ringwatch_alerts_total", "Alerts of the whole cluster", "kind", "strength");
        meters.gauge(
                "ringwatch_open_transfer_requests",
                "Requests of transfers that this node has read and not yet answered",
                openRequests::doubleValue);
    }

    /** Not for a replay, which would count the past again. */
    public void onChanges(List<Change> changes) {
        changes.forEach(this::onChange);
    }

    private void onChange(Change change) {
        switch (change) {
            case Rows rows -> count(rows);
            case Alerted alerted ->
                (alerted.isWeak() ? weakAlerts : strongAlerts)
                        .computeIfAbsent(
                                alerted.kind(),
                                kind -> alerts.labelValues(kind.label(), Evidence.strength(alerted.isWeak())))
                        .inc();
            default -> {}
        }
    }

    /** The same way in, with its answers counted. */
    public Intake watch(Intake intake) {
        return new Intake() {
            @Override
            public @Nullable String refusal(String sender, int fingerprint) {
                var cause = intake.refusal(sender, fingerprint);
                if (cause != null) {
                    answers.add(Answer.REFUSED);
                    refusals.labelValues(cause).inc();
                }
                return cause;
            }

            @Override
            public CompletableFuture<List<Outcome>> submit(String sender, List<Transfer> transfers, long arrivedNanos) {
                openRequests.increment();
                return intake.submit(sender, transfers, arrivedNanos)
                        .thenApply(outcomes -> count(outcomes, arrivedNanos));
            }

            @Override
            public CompletableFuture<Receipt> save(Amendment amendment) {
                return intake.save(amendment);
            }

            @Override
            public CompletableFuture<Outcome> answerResend(EarlierReadings again, StoredTransfer first) {
                return intake.answerResend(again, first);
            }

            @Override
            public CompletableFuture<Receipt> load(Chunk chunk, Amendment rows) {
                return intake.load(chunk, rows);
            }
        };
    }

    private void count(Rows rows) {
        int approved = 0;
        for (int i = 0; i < rows.size(); i++) {
            var decision = rows.decision(i);
            if (decision == Decision.APPROVE) {
                approved++;
            } else {
                decisions.add(decision);
                rows.reasons(i).forEach(reasons::add);
            }
        }
        decisions.add(Decision.APPROVE, approved);
    }

    /** On any thread. A paced request waits its turn on purpose, and a refused one does no work, so neither is timed. */
    private List<Outcome> count(List<Outcome> outcomes, long arrivedNanos) {
        openRequests.decrement();
        for (var outcome : outcomes) {
            answers.add(
                    switch (outcome) {
                        case Outcome.Decided _ -> Answer.DECIDED;
                        case Outcome.Undecided _ -> Answer.UNDECIDED;
                        case Outcome.Conflict _,
                                Outcome.PossibleDuplicate _,
                                Outcome.NameTaken _,
                                Outcome.BankUnknown _ -> Answer.CONFLICT;
                        case Outcome.Unknown _ -> Answer.UNKNOWN;
                        case Outcome.Refused(String cause) -> {
                            refusals.labelValues(cause).inc();
                            yield Answer.REFUSED;
                        }
                    });
        }
        if (!outcomes.isEmpty()
                && outcomes.size() <= Intake.MAX_UNPACED
                && !(outcomes.getFirst() instanceof Outcome.Refused)) {
            stages.onAnswered(loop.nowNanos() - arrivedNanos);
        }
        return outcomes;
    }
}
