package ringwatch.serve.backtest;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Job;
import ringwatch.pipeline.check.Check;
import ringwatch.serve.backtest.Backtests.Judged;
import ringwatch.serve.backtest.Backtests.Outcome;

/** The checks of one saved transfer under two sets of rules. It ends once, in bounded time. Owned by the background loop. */
final class Retrial {
    static final long LIMIT_NANOS = Nanos.seconds(5);

    private static final class Search {
        boolean ended;
        Optional<Evidence> found = Optional.empty();
    }

    private final Workbench bench;
    private final SavedTransfers.Entry entry;
    private final Consumer<Judged> done;
    private final Job job;
    /** Both in the order of their reasons. */
    private final List<Search> underInForce = new ArrayList<>();

    private final List<Search> underTried = new ArrayList<>();
    private int unended;

    Retrial(Workbench bench, SavedTransfers.Entry entry, Consumer<Judged> done) {
        this.bench = bench;
        this.entry = entry;
        this.done = done;
        this.job = bench.newJob(this::report);
    }

    /** A check whose own settings are the same in both runs only once. */
    void start(Loop loop, Rules inForce, Rules tried) {
        bench.checks.byReason().forEach((reason, check) -> {
            var search = begin(check, inForce);
            underInForce.add(search);
            underTried.add(inForce.agreeOn(reason, tried) ? search : begin(check, tried));
        });
        loop.after(LIMIT_NANOS, this::end);
    }

    private Search begin(Check check, Rules rules) {
        var search = new Search();
        var subject = new Subject(
                entry.position(), entry.transfer(), new Policy(rules, entry.highRiskCountries(), entry.cutoff()));
        unended++;
        bench.run(
                job,
                entry.position(),
                reads -> check.judge(subject, reads, found -> {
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
        done.accept(new Judged(entry.transfer().id(), entry.position(), outcome(underInForce), outcome(underTried)));
    }

    private static Outcome outcome(List<Search> searches) {
        return new Outcome(
                searches.stream().allMatch(search -> search.ended),
                searches.stream().flatMap(search -> search.found.stream()).toList());
    }
}
