package ringwatch.serve.casework;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.casework.Bearing.Warning;
import ringwatch.serve.query.Inquiries.Moment;

/**
 * All that bears on closing or reopening a case. A later alert does not: it stays open, or a busy mule's case could never be closed.
 *
 * @param around on all its transfers and accounts
 * @param namesAccount whether one of its alerts names the account that was asked about
 * @param lastReport the alert of the last report against its payee
 */
public record CaseStanding(
        CaseState state,
        Warnings around,
        boolean namesAccount,
        Optional<CaseIndex.LastReport> lastReport,
        ReadMark read) {

    static void read(
            WarningSearch search,
            Reads reads,
            String id,
            Optional<Name> account,
            List<Approvals.Entry> requests,
            int format,
            Moment moment,
            Consumer<Optional<CaseStanding>> done) {
        var scope = new WarningSearch.Scope(List.of(), List.of(id), true);
        search.read(reads, List.of(scope), Requests.of(List.of(), format), moment, one -> {
            var found = one.getFirst();
            done.accept(found.cases().stream().findFirst().map(own -> {
                var index = own.index();
                var around = new Warnings(
                        found.histories(),
                        Requests.among(requests, index::has),
                        found.cases(),
                        found.reports(),
                        found.resolutions(),
                        Stream.concat(found.reads().stream(), index.named().stream())
                                .toList());
                return new CaseStanding(
                        own.state(),
                        around,
                        account.filter(index::names).isPresent(),
                        index.lastReport(),
                        ReadMark.of(moment));
            }));
        });
    }

    /** The positions of all that the case's file shows of what people have said and asked. */
    public LongStream remarks() {
        return LongStream.concat(state.remarks(), around.positions());
    }

    /** On a verdict, or on resolving all its transfers. The report that began a case is no warning against judging it. Any is news to a reopening, which may undo a confirmation. */
    public Stream<Bearing> bearings(Action.Verb verb) {
        long firstReport = around.cases().stream()
                .flatMap(own -> own.histories().stream())
                .flatMap(history -> history.entries().stream())
                .filter(entry -> entry.action().verb() == Action.Verb.REPORT && CaseWarnings.isOfReports(state))
                .mapToLong(History.Entry::position)
                .min()
                .orElse(0);
        return Stream.of(
                        state.bearings(),
                        around.bearings()
                                .map(each -> each.position() == firstReport
                                                || (verb == Action.Verb.REOPEN && each.warning() == Warning.REPORT)
                                        ? each.as(Warning.NONE)
                                        : each),
                        around.cases().stream()
                                .flatMap(own -> own.resolutions().stream())
                                .flatMap(deed -> deed.asResolutionBefore(verb)))
                .flatMap(Function.identity());
    }

    /** A false alarm ends every report before it, so it must not leave one open. Gives that report's transfer. */
    public Optional<Name> reportLeftOpenBy(Action closing) {
        return lastReport
                .filter(last -> closing.verb() == Action.Verb.FALSE_ALARM && last.number() > closing.alertsThrough())
                .map(CaseIndex.LastReport::transfer);
    }

    /** With it, an action is saved only while this still stands. What lets nothing go rests only on the case itself. */
    public Precondition precondition(Action.Verb verb) {
        var id = Name.of(state.id());
        var own = Precondition.at(read.position(), new Thing.CaseWork(id), new Thing.Actions(Action.Target.CASE, id));
        return verb.loosens() || verb == Action.Verb.REOPEN
                ? Precondition.allOf(List.of(own, new Precondition(read.position(), around.reads())))
                : own;
    }
}
