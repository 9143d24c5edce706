package ringwatch.pipeline.check.party;

import java.util.Optional;
import java.util.function.Consumer;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Subject;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.Agenda;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.check.Turns;
import ringwatch.pipeline.check.mule.filter.AccountTable;
import ringwatch.pipeline.check.mule.filter.Filters;
import ringwatch.store.Facts;

/** The reason {@code reported}. Only a payee that was ever reported, and is not known to be exempt, takes a {@link ReportSearch}. */
public record ReportCheck(Keys keys, Facts facts, Filters filters, Turns.Giver turns) implements Check {

    @Override
    public void serve(Answers answers) {
        ReportSearch.serve(answers, keys, facts);
    }

    @Override
    public void judge(Subject subject, Reads reads, Consumer<Optional<Evidence>> done) {
        if (!subject.policy().rules().checks(Reason.REPORTED, subject.transfer().id()) || isClear(subject)) {
            done.accept(Optional.empty());
        } else {
            var task = new Agenda.Task(agenda -> new ReportSearch(keys, subject, agenda).begin(), () -> true);
            new Agenda(turns, subject, task).start(reads, found -> done.accept(found.map(subject::floored)));
        }
    }

    private boolean isClear(Subject subject) {
        var payee = subject.transfer().payee();
        long key = keys.key(payee);
        return filters.hasFlags(subject.position())
                && (!filters.table().mayBeReported(key)
                        || filters.table().isExempt(payee, key, subject.position()) == AccountTable.Known.YES);
    }
}
