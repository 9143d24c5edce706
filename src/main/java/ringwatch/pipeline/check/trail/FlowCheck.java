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
import ringwatch.pipeline.check.HeadStart;
import ringwatch.pipeline.check.RecentLegs;
import ringwatch.pipeline.check.grade.Exemptions;
import ringwatch.pipeline.check.grade.Grading;
import ringwatch.pipeline.check.lists.ListCache;
import ringwatch.store.Edges;
import ringwatch.store.Facts;

/** Tells whether a transfer ends a chain at a payee in a high-risk country. */
public final class FlowCheck implements Check {
    private final Keys keys;
    private final ShardQuestions shards;
    private final HardSearches hard;
    private final ListCache lists;
    private final Predicate<Subject> rowMayBeHighRisk;

    /** The stores are this node's, for answering. The payee's row is read only if {@code rowMayBeHighRisk} says yes, which it may do wrongly. */
    public FlowCheck(
            Keys keys,
            Edges edges,
            Facts facts,
            HardSearches hard,
            ListCache lists,
            Predicate<Subject> rowMayBeHighRisk) {
        this.lists = lists;
        this.rowMayBeHighRisk = rowMayBeHighRisk;
        this.keys = keys;
        this.shards = new ShardQuestions(keys, edges, facts, Exemptions.UNKNOWN);
        this.hard = hard;
    }

    @Override
    public void serve(Answers answers) {
        shards.serve(answers);
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        ifHighRisk(subject, reads, done, () -> trace(subject, new Reader(keys, subject, reads).withCache(lists), done));
    }

    /** It guesses from the base whether the payee is in a high-risk country, and makes sure at the notice. */
    @Override
    public @Nullable HeadStart headStart(Subject atBase, Reads asOfBase) {
        if (!mayFlow(atBase) || !(saysHighRisk(atBase) || rowMayBeHighRisk.test(atBase))) {
            return null;
        }
        var reader = Reader.ahead(keys, atBase, asOfBase).withCache(lists);
        var early = new EarlySearch(reader);
        trace(atBase, reader, early::onEnded);
        return new HeadStart() {
            @Override
            public void onSaved(long position, RecentLegs recent, Reads reads) {
                early.onSaved(position, recent, reads);
            }

            @Override
            public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
                if (early.hasFoundNothing()) {
                    done.accept(Optional.empty());
                } else {
                    ifHighRisk(subject, reads, done, () -> early.judge(subject, reads, done));
                }
            }
        };
    }

    /** Tells whether the payee is in a high-risk country, by the transfer or by its account's row. */
    public static void judgeCountry(Keys keys, Subject subject, Reads reads, Consumer<Boolean> then) {
        if (saysHighRisk(subject)) {
            then.accept(true);
        } else {
            new Reader(keys, subject, reads)
                    .describe(
                            List.of(subject.transfer().payee()),
                            payee -> then.accept(
                                    isHighRisk(subject, payee.getFirst().country())));
        }
    }

    /** The same, given the country in the payee's row. */
    public static boolean paysHighRisk(Subject subject, @Nullable String rowsCountry) {
        return saysHighRisk(subject) || isHighRisk(subject, rowsCountry);
    }

    private void ifHighRisk(Subject subject, Reads reads, Consumer<Optional<Evidence>> done, Runnable then) {
        if (!mayFlow(subject) || !(saysHighRisk(subject) || rowMayBeHighRisk.test(subject))) {
            done.accept(Optional.empty());
            return;
        }
        judgeCountry(keys, subject, reads, isHighRisk -> {
            if (isHighRisk) {
                then.run();
            } else {
                done.accept(Optional.empty());
            }
        });
    }

    private static boolean mayFlow(Subject subject) {
        return subject.transfer().isLeg()
                && !subject.policy().highRiskCountries().isEmpty();
    }

    /** By the transfer alone. */
    private static boolean saysHighRisk(Subject subject) {
        var transfer = subject.transfer();
        return isHighRisk(subject, transfer.payeeCountry())
                || isHighRisk(subject, Iban.country(transfer.payee()).orElse(null));
    }

    private static boolean isHighRisk(Subject subject, @Nullable String country) {
        return country != null && subject.policy().highRiskCountries().contains(country);
    }

    private void trace(Subject subject, Reader reader, Consumer<Optional<Evidence>> done) {
        var rules = subject.policy().rules();
        var grading = new Grading(
                subject,
                Reason.HIGH_RISK_FLOW,
                hard,
                (judged, agenda) -> new StrongChainSearch(keys, judged, agenda, hard.limits.maxTrails()).begin(),
                done);
        reader.gradeBy(new GradingCues(keys, grading, 1, Weighing::asChain));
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
                        found -> grading.onOrdinarySearchEnded(found.map(Witness::asFlow)))
                .startIn(new KeyedGraph(keys, reader, Ends.of(keys, subject), false));
    }
}
