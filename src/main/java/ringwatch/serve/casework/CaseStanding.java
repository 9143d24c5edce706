package ringwatch.serve.casework;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Ground;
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
                        Requests.among(requests, on -> index.has(on) || on.equals(WarningSearch.onCase(id))),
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
                        refusals(),
                        around.flags().filter(_ -> verb.loosens()),
                        around.cases().stream()
                                .flatMap(own -> own.resolutions().stream())
                                .flatMap(deed -> deed.asResolutionBefore(verb)))
                .flatMap(Function.identity());
    }

    /** The requests for its own verdicts. A no to one stands until a second name has said yes to a false alarm. */
    private Stream<Bearing> refusals() {
        long answeredAt = state.history().falseAlarmAt();
        return Requests.among(around.requests(), WarningSearch.onCase(state.id())::equals).stream()
                .filter(entry -> entry.endedAt() > answeredAt)
                .flatMap(entry -> Requests.bearingsOf(entry, Warning.LOOSENING));
    }

    /** A reopening names the confirmation that it undoes, so that the ledger can tell whether it needs a second name. */
    public Action asRecorded(Action action) {
        var undone = state.history().closings().reversed().stream()
                .limit(action.verb() == Action.Verb.REOPEN ? 1 : 0)
                .filter(last -> last.action().verb() == Action.Verb.CONFIRM)
                .map(last -> new Action.Overruled(Ground.CONFIRMED_FRAUD, state.id(), last.position()));
        return action.despite("", undone.toList());
    }

    /** Why a verdict that was asked for may not be approved now. The second name ends no report that the first has not seen. */
    public Optional<String> barToApproval(ApprovalRequest request, Action verdict, Viewpoint view) {
        var reports = bearings(verdict.verb()).filter(each -> each.warning() == Warning.REPORT);
        return reports.filter(each -> each.position() > request.position())
                .findFirst()
                .map(report -> report.text() + ", since it was asked for. Have it asked for anew")
                .or(() -> state.history()
                        .changeByColleague(view.author(), view.seen().position())
                        .map(History.Entry::asCause))
                .or(() -> view.missed(bearings(verdict.verb()), verdict.verb()));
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
