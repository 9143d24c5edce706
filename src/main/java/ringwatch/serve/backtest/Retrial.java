package ringwatch.serve.backtest;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Job;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Check;
import ringwatch.serve.backtest.Backtests.Judged;
import ringwatch.serve.backtest.Backtests.Outcome;

/** The checks of one saved transfer under two sets of rules. It ends once, in bounded time. Owned by the background loop. */
final class Retrial {
    static final long LIMIT_NANOS = Nanos.seconds(5);

    private static final class Search<T> {
        boolean ended;
        Optional<T> found = Optional.empty();
    }

    /** What is asked under one set of rules. The findings are in the order of their reasons. */
    private record Trial(List<Search<Evidence>> findings, List<Search<Name>> busy, List<Search<Name>> busyAtAmount) {
        Trial() {
            this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        }

        Outcome outcome() {
            boolean finished = Stream.of(findings, busy, busyAtAmount)
                    .flatMap(List::stream)
                    .allMatch(search -> search.ended);
            return new Outcome(finished, found(findings), found(busy), found(busyAtAmount));
        }

        private static <T> List<T> found(List<Search<T>> searches) {
            return searches.stream().flatMap(search -> search.found.stream()).toList();
        }
    }

    private final Workbench bench;
    private final SavedTransfers.Entry entry;
    private final boolean settlementsStand;
    private final Consumer<Judged> done;
    private final Job job;
    private final Trial underInForce = new Trial();
    private final Trial underTried = new Trial();
    private int unended;

    Retrial(Workbench bench, SavedTransfers.Entry entry, boolean settlementsStand, Consumer<Judged> done) {
        this.bench = bench;
        this.entry = entry;
        this.settlementsStand = settlementsStand;
        this.done = done;
        this.job = bench.newJob(this::report);
    }

    /** A check whose own settings are the same in both runs only once. */
    void start(Loop loop, Rules inForce, Rules tried) {
        bench.checks.byReason().forEach((reason, check) -> {
            var search = judge(check, inForce);
            underInForce.findings.add(search);
            underTried.findings.add(
                    inForce.agreeOn(reason, entry.transfer().id(), tried) ? search : judge(check, tried));
        });
        findBusy(underInForce, inForce);
        findBusy(underTried, tried);
        loop.after(LIMIT_NANOS, this::end);
    }

    private Search<Evidence> judge(Check check, Rules rules) {
        return begin((reads, then) -> check.judge(subject(rules), reads, then));
    }

    private void findBusy(Trial trial, Rules rules) {
        var transfer = entry.transfer();
        Stream.of(transfer.payer(), transfer.payee()).distinct().forEach(account -> {
            trial.busy.add(ifBusy(account, rules, 0));
            trial.busyAtAmount.add(ifBusy(account, rules, transfer.amountMinor()));
        });
    }

    private Search<Name> ifBusy(Name account, Rules rules, long amountMinor) {
        return begin((reads, then) -> bench.askIfBusy(
                reads,
                subject(rules),
                account,
                amountMinor,
                busy -> then.accept(busy ? Optional.of(account) : Optional.empty())));
    }

    private Subject subject(Rules rules) {
        return new Subject(
                entry.position(),
                entry.transfer(),
                new Policy(rules, entry.highRiskCountries(), entry.cutoff(), settlementsStand));
    }

    private <T> Search<T> begin(BiConsumer<Reads, Consumer<Optional<T>>> work) {
        var search = new Search<T>();
        unended++;
        bench.run(
                job,
                entry.position(),
                reads -> work.accept(reads, found -> {
                    search.ended = true;
                    search.found = found;
                    if (--unended == 0) {
                        end();
                    }
                }));
        return search;
    }

    private void end() {
        if (!job.isCalledOff()) {
            job.callOff();
            report();
        }
    }

    private void report() {
        done.accept(new Judged(entry.transfer(), entry.position(), underInForce.outcome(), underTried.outcome()));
    }
}
