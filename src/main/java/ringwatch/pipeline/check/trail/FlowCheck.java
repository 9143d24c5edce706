package ringwatch.pipeline.check.trail;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Iban;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Check;
import ringwatch.store.Edges;
import ringwatch.store.Facts;

/** Tells whether a transfer ends a chain at a payee in a high-risk country. */
public final class FlowCheck implements Check {
    private final Keys keys;
    private final ShardQuestions shards;
    private final HardSearches hard;
    private final Predicate<Subject> rowMayBeHighRisk;

    /** The stores are this node's, for answering. A search reaches every shard through its {@link Reads}. */
    public FlowCheck(Keys keys, Edges edges, Facts facts, HardSearches hard) {
        this(keys, edges, facts, hard, _ -> true);
    }

    /** The payee's row is read only if {@code rowMayBeHighRisk} says yes, which it may do wrongly. */
    public FlowCheck(Keys keys, Edges edges, Facts facts, HardSearches hard, Predicate<Subject> rowMayBeHighRisk) {
        this.rowMayBeHighRisk = rowMayBeHighRisk;
        this.keys = keys;
        this.shards = new ShardQuestions(keys, edges, facts);
        this.hard = hard;
    }

    @Override
    public void serve(Answers answers) {
        shards.serve(answers);
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        var transfer = subject.transfer();
        if (!transfer.isLeg() || subject.policy().highRiskCountries().isEmpty()) {
            done.accept(Optional.empty());
        } else if (isHighRisk(subject, transfer.payeeCountry())
                || isHighRisk(subject, Iban.country(transfer.payee()).orElse(null))) {
            trace(subject, new Reader(keys, subject, reads), done);
        } else if (!rowMayBeHighRisk.test(subject)) {
            done.accept(Optional.empty());
        } else {
            var reader = new Reader(keys, subject, reads);
            reader.describe(List.of(transfer.payee()), payee -> {
                if (isHighRisk(subject, payee.getFirst().country())) {
                    trace(subject, reader, done);
                } else {
                    done.accept(Optional.empty());
                }
            });
        }
    }

    private static boolean isHighRisk(Subject subject, @Nullable String country) {
        return country != null && subject.policy().highRiskCountries().contains(country);
    }

    private void trace(Subject subject, Reader reader, Consumer<Optional<Evidence>> done) {
        var rules = subject.policy().rules();
        new Pursuit(
                        keys,
                        subject,
                        Reason.HIGH_RISK_FLOW,
                        reader,
                        hard,
                        graph -> new ChainSearch(
                                Scope.of(subject, rules.flowWindowMicros(), List.of(), graph),
                                rules.flowMinLegs(),
                                hard.limits.maxTrails()),
                        found -> done.accept(found.map(Witness::asFlow)))
                .start(false);
    }
}
