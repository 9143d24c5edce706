package ringwatch.serve.casework;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Name;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.serve.query.Inquiries.Moment;
import ringwatch.store.reference.Reports;

/** The one way to the {@link Warnings} of any transfer, case or account. Owned by the query loop. */
record WarningSearch(Archive archive, CaseIndexes indexes) {
    /** It holds no more alerts than these at a time, however large the cases are. */
    private static final int ALERTS_PER_ROUND = 512;

    private static final int CASES_PER_ROUND = 128;

    /** If any report is news to somebody, so is one of the newest. */
    private static final int NEWEST_REPORTS = 16;

    /**
     * What something's warnings are about.
     *
     * @param subjects those next to it. What is said of an account includes the reports against it
     * @param cases those that it is part of
     * @param judgesCases it is about those as a whole, and not about one of their payments
     */
    record Scope(List<Thing.Actions> subjects, List<String> cases, boolean judgesCases) {}

    /** Nodes know it from format 7 on. Before, only the reports in a scope's cases are found. */
    @WireId(782)
    record AboutAccount(Name account, long position) implements Question.Query<Said> {}

    /** @param reports the newest against an account */
    record Said(History history, List<Reports.Filed> reports) {}

    void serve(Answers answers) {
        var reports = new Reports(archive.keys, archive.facts);
        answers.serve(
                AboutAccount.class,
                Said.class,
                (_, ask) -> new Said(
                        archive.history(Action.Target.ACCOUNT, ask.account),
                        reports.newest(ask.account, ask.position, NEWEST_REPORTS)));
    }

    /** Gives one for each scope. A case that has no alert is left out. */
    void read(Reads reads, List<Scope> scopes, Requests asked, Moment moment, Consumer<List<Warnings>> done) {
        new Reading(reads, scopes, asked, moment, done).begin();
    }

    private final class Reading {
        private final Reads reads;
        private final Asking asking;
        private final List<Scope> scopes;
        private final Requests asked;
        private final Moment moment;
        private final Consumer<List<Warnings>> done;
        private final Queue<String> behind = new ArrayDeque<>();
        private final Map<String, CaseIndex> indexed = new LinkedHashMap<>();
        private final Map<String, CaseState> states = new HashMap<>();
        private final Map<String, CaseIndex.Found> found = new LinkedHashMap<>();
        private final Map<String, CaseWarnings> cases = new HashMap<>();
        private final Map<Thing.Actions, Said> said = new HashMap<>();

        Reading(Reads reads, List<Scope> scopes, Requests asked, Moment moment, Consumer<List<Warnings>> done) {
            this.reads = reads;
            this.asking = new Asking(archive.keys, reads);
            this.scopes = scopes;
            this.asked = asked;
            this.moment = moment;
            this.done = done;
        }

        void begin() {
            scopes.forEach(scope ->
                    scope.cases.forEach(id -> indexed.computeIfAbsent(id, _ -> indexes.of(id, moment))));
            behind.addAll(indexed.keySet());
            readAlerts();
        }

        /** Those that the indexes lack, a round at a time. */
        private void readAlerts() {
            if (behind.isEmpty()) {
                readRemarks();
                return;
            }
            var ids = Stream.generate(behind::remove)
                    .limit(Math.min(behind.size(), CASES_PER_ROUND))
                    .toList();
            reads.<String, CaseFile.Page>askAll(
                    ids,
                    id -> AlertSink.shardOf(archive.keys, id),
                    id -> new CaseFile.PageOf(id, index(id).through(), moment.alerts(), ALERTS_PER_ROUND / ids.size()),
                    pages -> Exhibits.askCited(
                            archive,
                            reads,
                            pages.stream()
                                    .flatMap(page -> page.alerts().stream())
                                    .toList(),
                            kept -> readAccounts(pages, kept)));
        }

        private void readAccounts(List<CaseFile.Page> pages, Exhibits.Kept kept) {
            var ofAccounts = new HashMap<Thing.Actions, Said>();
            var flags = new HashMap<Thing.Actions, Standing.Flags>();
            var accounts =
                    pages.stream().flatMap(page -> accountsIn(page, kept)).toList();
            var afterBoth = Asking.afterBoth(() -> {
                pages.forEach(page -> enter(page, kept, ofAccounts, flags));
                readAlerts();
            });
            ask(accounts.stream(), ofAccounts, afterBoth);
            asking.each(
                    accounts.stream(),
                    Thing.Actions::subject,
                    each -> new Archive.FlagsOf(each.subject(), moment.lastPosition()),
                    flags,
                    afterBoth);
        }

        private void enter(
                CaseFile.Page page,
                Exhibits.Kept kept,
                Map<Thing.Actions, Said> ofAccounts,
                Map<Thing.Actions, Standing.Flags> flags) {
            var id = page.state().id();
            var index = index(id);
            page.alerts()
                    .forEach(alert -> index.add(alert, filesOf(alert, kept), moment.lastPosition(), asked.format()));
            accountsIn(page, kept).forEach(account -> {
                var each = requireNonNull(ofAccounts.get(account));
                index.add(requireNonNull(flags.get(account)), each.history);
                each.reports.forEach(filed -> index.enter(Deed.against(filed.report(), filed.position())));
            });
            if (!indexes.catchUp(index, moment)) {
                indexed.put(id, new CaseIndex(moment.lastPosition()));
                behind.add(id);
                return;
            }
            indexes.keep(id, index, page.more());
            if (page.more()) {
                behind.add(id);
            } else if (page.state().alerts() > 0) {
                states.put(id, page.state());
                found.put(id, index.found(moment.cutoff().alerts()));
            }
        }

        private void readRemarks() {
            var ofCases = found.values().stream()
                    .flatMap(each -> each.remarked().stream())
                    .map(CaseIndex.Member::subject);
            var around = scopes.stream().flatMap(scope -> Stream.concat(scope.subjects.stream(), resolvedIn(scope)));
            ask(Stream.concat(around, ofCases), said, this::readVerdicts);
        }

        private void readVerdicts() {
            ask(scopes.stream().flatMap(this::reportsOf).flatMap(filed -> casesOf(filed.report())), said, this::sumUp);
        }

        private void ask(Stream<Thing.Actions> subjects, Map<Thing.Actions, Said> into, Runnable then) {
            var further = subjects.distinct()
                    .filter(each -> !into.containsKey(each))
                    .collect(partitioningBy(each -> each.target() == Action.Target.ACCOUNT && asked.format() >= 7));
            var histories = new HashMap<Thing.Actions, History>();
            var afterBoth = Asking.afterBoth(() -> {
                histories.forEach((subject, history) -> into.put(subject, new Said(history, List.of())));
                then.run();
            });
            asking.histories(requireNonNull(further.get(false)).stream(), histories, afterBoth);
            asking.each(
                    requireNonNull(further.get(true)).stream(),
                    Thing.Actions::subject,
                    each -> new AboutAccount(each.subject(), moment.lastPosition()),
                    into,
                    afterBoth);
        }

        private void sumUp() {
            found.forEach((id, some) -> cases.put(
                    id,
                    CaseWarnings.of(
                            requireNonNull(states.get(id)),
                            index(id),
                            some,
                            some.remarked().stream()
                                    .map(member -> history(member.subject()))
                                    .toList())));
            done.accept(scopes.stream().map(this::warningsOf).toList());
        }

        private Warnings warningsOf(Scope scope) {
            var own = scope.cases.stream().filter(cases::containsKey).toList();
            var against = reportsOf(scope).toList();
            var standing = against.stream()
                    .filter(filed -> casesOf(filed.report())
                            .allMatch(inCase -> history(inCase).falseAlarmAt() < filed.judgedFrom()))
                    .toList();
            // What was said in the case of a report is said of the account.
            var subjects = Stream.concat(
                            scope.subjects.stream(),
                            standing.stream()
                                    .map(filed -> filed.report().caseId())
                                    .filter(id -> !own.contains(id))
                                    .map(WarningSearch::onCase))
                    .distinct()
                    .toList();
            var things = new ArrayList<Thing>(subjects);
            against.stream()
                    .flatMap(filed -> casesOf(filed.report()))
                    .distinct()
                    .forEach(things::add);
            own.stream()
                    .filter(_ -> asked.format() >= 7)
                    .forEach(id -> things.addAll(List.of(onCase(id), index(id).remarks())));
            return new Warnings(
                    subjects.stream().map(this::history).toList(),
                    asked.on(subjects),
                    own.stream().map(id -> requireNonNull(cases.get(id))).toList(),
                    standing.stream()
                            .map(filed -> new History.Entry(filed.position(), filed.action(), true))
                            .toList(),
                    resolvedIn(scope)
                            .flatMap(each -> history(each).resolution().stream())
                            .toList(),
                    things);
        }

        private Stream<Reports.Filed> reportsOf(Scope scope) {
            var ofCases =
                    judged(scope).flatMap(each -> each.remarked().stream()).map(CaseIndex.Member::subject);
            return Stream.concat(scope.subjects.stream(), ofCases)
                    .distinct()
                    .flatMap(subject -> requireNonNull(said.get(subject)).reports.stream());
        }

        /** Only a case's own page lists them. */
        private Stream<Thing.Actions> resolvedIn(Scope scope) {
            return judged(scope).filter(_ -> scope.subjects.isEmpty()).flatMap(each -> each.resolved().stream());
        }

        private Stream<CaseIndex.Found> judged(Scope scope) {
            return scope.cases.stream().filter(_ -> scope.judgesCases).flatMap(id -> Stream.ofNullable(found.get(id)));
        }

        private CaseIndex index(String id) {
            return requireNonNull(indexed.get(id));
        }

        private History history(Thing.Actions subject) {
            return requireNonNull(said.get(subject)).history;
        }
    }

    private static Stream<Thing.Actions> accountsIn(CaseFile.Page page, Exhibits.Kept kept) {
        return page.alerts().stream()
                .flatMap(alert -> CaseIndex.subjectsOf(alert, filesOf(alert, kept)).stream())
                .filter(subject -> subject.target() == Action.Target.ACCOUNT)
                .distinct();
    }

    private static List<TransferFile> filesOf(Alert alert, Exhibits.Kept kept) {
        return kept.of(alert, alert.cited()).toList();
    }

    /** Those whose false alarms end it. */
    static Stream<Thing.Actions> casesOf(Action.Report report) {
        return Stream.of(report.caseId(), Alert.caseOfReportsAgainst(report.payee()))
                .map(WarningSearch::onCase);
    }

    static Thing.Actions onCase(String id) {
        return new Thing.Actions(Action.Target.CASE, Name.of(id));
    }
}
