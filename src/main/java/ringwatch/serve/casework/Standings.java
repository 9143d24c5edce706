package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Ground;
import ringwatch.base.model.Name;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Reason;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.Citations.Citation;
import ringwatch.pipeline.sink.Citations.Cited;
import ringwatch.pipeline.sink.Indexes.Finding;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.serve.casework.Standing.Flags;
import ringwatch.serve.casework.Standing.InCase;
import ringwatch.serve.casework.Standing.Objection;
import ringwatch.serve.query.Inquiries.Moment;

/** Gathers the {@link Standing} of transfers. This alone knows what speaks against paying one. Owned by the query loop. */
record Standings(Archive archive, CitingCases citingCases, WarningSearch warnings) {
    /** Of the cases that only cite a transfer, so many are read as a whole, and fewer for each of many. Each is an objection while it is open. */
    private static final int CITING_CASES_READ = 32;

    private static final int LEAST_CITING_CASES_READ = 4;

    /**
     * What the standings are read for.
     *
     * @param cases those that a person resolves as a whole
     * @param paysFindings false for the cluster itself, which has no use for the warnings in the case of what its checks have stopped
     */
    record Purpose(List<String> cases, boolean paysFindings) {
        static final Purpose PERSON = new Purpose(List.of(), true);
        static final Purpose EXPIRY = new Purpose(List.of(), false);
    }

    /** The files were read after {@code checked} was. */
    void read(Reads reads, List<TransferFile> files, Checked checked, Moment moment, Consumer<List<Standing>> done) {
        read(reads, files, _ -> true, checked, moment, done);
    }

    /** The same for a caller who knows that no case cites some of them. */
    void read(
            Reads reads,
            List<TransferFile> files,
            Predicate<Cited> mayBeCited,
            Checked checked,
            Moment moment,
            Consumer<List<Standing>> done) {
        citingCases.find(
                reads,
                asCited(files).stream().filter(mayBeCited).toList(),
                moment.alerts(),
                found -> new Reading(reads, files, checked, moment, Purpose.PERSON).finish(found, done));
    }

    /** The same for the first of them, as many as bounded work allows. */
    void readFirst(
            Reads reads,
            List<TransferFile> files,
            Checked checked,
            Moment moment,
            Purpose purpose,
            Consumer<List<Standing>> done) {
        citingCases.findFirst(
                reads,
                asCited(files),
                moment.alerts(),
                (found, count) ->
                        new Reading(reads, files.subList(0, count), checked, moment, purpose).finish(found, done));
    }

    private static List<Cited> asCited(List<TransferFile> files) {
        return files.stream().map(TransferFile::asCited).toList();
    }

    /** What the shards have said so far about some transfers. */
    private final class Reading {
        private final Asking asking;
        private final Purpose purpose;
        private final Moment moment;
        private final List<TransferFile> files;
        private final Checked checked;
        private final ReadMark mark;
        private final Cutoff cutoff;
        private final Map<Cited, List<Citation>> citations = new HashMap<>();
        private final Set<Cited> crowded = new HashSet<>();
        private final Map<String, CaseStatus> cases = new HashMap<>();
        private final Map<Archive.AlertOf, Alert> alerts = new HashMap<>();
        private final Map<Long, Warnings> around = new HashMap<>();
        private final Map<Name, Flags> flags = new HashMap<>();

        Reading(Reads reads, List<TransferFile> files, Checked checked, Moment moment, Purpose purpose) {
            this.asking = new Asking(archive.keys, reads);
            this.purpose = purpose;
            this.moment = moment;
            this.files = files;
            this.checked = checked;
            this.mark = ReadMark.of(moment);
            this.cutoff = moment.cutoff();
        }

        void finish(CitingCases.Found found, Consumer<List<Standing>> done) {
            Runnable sumUp =
                    () -> done.accept(files.stream().map(this::standingOf).toList());
            readCases(found, () -> readAlerts(() -> readAround(sumUp)));
        }

        private void readCases(CitingCases.Found found, Runnable then) {
            crowded.addAll(found.crowded());
            found.citations()
                    .forEach(citation -> citations
                            .computeIfAbsent(citation.transfer(), _ -> new ArrayList<>())
                            .add(citation));
            var ids = Stream.concat(
                    files.stream().flatMap(file -> file.findings().stream()).map(Finding::caseId),
                    found.citations().stream().map(Citation::caseId));
            asking.each(ids, Name::of, id -> new CaseStatus.Of(id, mark.alerts()), cases, then);
        }

        private void readAlerts(Runnable then) {
            asking.each(waiting().flatMap(this::alertsOf), ask -> Name.of(ask.caseId()), ask -> ask, alerts, then);
        }

        private void readAround(Runnable then) {
            var afterBoth = Asking.afterBoth(then);
            asking.each(
                    waiting().flatMap(this::accountsOf),
                    account -> account,
                    account -> new Archive.FlagsOf(account, mark.position()),
                    flags,
                    afterBoth);
            var waiting = waiting().toList();
            warnings.read(asking.reads(), waiting().map(this::scopeOf).toList(), checked.requests(), moment, found -> {
                IntStream.range(0, found.size())
                        .forEach(i -> around.put(waiting.get(i).position(), found.get(i)));
                afterBoth.run();
            });
        }

        private WarningSearch.Scope scopeOf(TransferFile file) {
            int most = Math.max(LEAST_CITING_CASES_READ, CITING_CASES_READ / files.size());
            var ids = Stream.concat(
                    file.findings().stream().map(Finding::caseId),
                    citationsOf(file).stream().limit(most).map(Citation::caseId));
            return new WarningSearch.Scope(
                    subjectsAround(file),
                    Stream.concat(
                                    purpose.cases.stream(),
                                    ids.filter(_ -> purpose.paysFindings || !file.hasStoppingFinding()))
                            .distinct()
                            .toList(),
                    false);
        }

        private Stream<TransferFile> waiting() {
            return files.stream().filter(TransferFile::isWaiting);
        }

        /** Its own strong ones, and in each case that cites it the first, as far as they are kept. */
        private Stream<Archive.AlertOf> alertsOf(TransferFile file) {
            return Stream.concat(
                    file.strongFindings().stream().map(own -> new Archive.AlertOf(own.caseId(), own.number())),
                    citationsOf(file).stream()
                            .filter(other -> other.number() > cutoff.alerts())
                            .map(other -> new Archive.AlertOf(other.caseId(), other.number())));
        }

        /** Its accounts, and its fellow legs: a note on one leg of a ring is about them all. Others' reported payments are no such legs. */
        private List<Thing.Actions> subjectsAround(TransferFile file) {
            var legs = Stream.concat(alertsOf(file).map(ask -> get(alerts, ask)), file.weakAlerts().stream())
                    .filter(alert -> alert.evidence().kind() != Reason.REPORTED)
                    .flatMap(alert -> alert.cited().stream())
                    .filter(id -> !id.equals(file.transfer().id()));
            return Stream.concat(
                            accountsOf(file).map(account -> new Thing.Actions(Action.Target.ACCOUNT, account)),
                            legs.map(id -> new Thing.Actions(Action.Target.TRANSFER, id)))
                    .distinct()
                    .toList();
        }

        private Standing standingOf(TransferFile file) {
            var citing = citationsOf(file);
            var inCases = Stream.concat(
                            file.findings().stream().map(own -> inOwnCase(file, own)),
                            citing.stream().map(this::inCaseOf))
                    .toList();
            var asked = checked.requests();
            var requests = asked.on(file);
            if (!file.isWaiting()) {
                return new Standing(file, inCases, requests, List.of(), Warnings.NONE, List.of(), mark);
            }
            return new Standing(
                    file,
                    inCases,
                    requests,
                    accountsOf(file)
                            .distinct()
                            .map(account -> get(flags, account))
                            .toList(),
                    get(around, file.position()),
                    objectionsTo(file, inCases, requests),
                    mark);
        }

        private InCase inOwnCase(TransferFile file, Finding own) {
            boolean watched = own.watched()
                    && citations.getOrDefault(file.asCited(), List.of()).stream()
                            .allMatch(
                                    other -> other.watched() || !other.caseId().equals(own.caseId()));
            return new InCase(get(cases, own.caseId()), own.number(), true, watched);
        }

        private InCase inCaseOf(Citation other) {
            return new InCase(get(cases, other.caseId()), other.number(), false, other.watched());
        }

        private List<Objection> objectionsTo(TransferFile file, List<InCase> inCases, List<Approvals.Entry> requests) {
            var citing = citationsOf(file);
            var objections = new ArrayList<Objection>();
            inCases.forEach(inCase -> addFraud(inCase, objections));
            // An alert that cites it may have been confirmed before its own came to the same case.
            for (var other : citations.getOrDefault(file.asCited(), List.of())) {
                if (file.hasAlertIn(other.caseId())
                        && objections.stream().noneMatch(each -> other.caseId().equals(each.subject()))) {
                    addFraud(inCaseOf(other), objections);
                }
            }
            var objecting = objections.stream().map(Objection::subject).collect(Collectors.toCollection(HashSet::new));
            for (var citation : citing) {
                if (objecting.add(citation.caseId())) {
                    addOpenCase(citation, objections);
                }
            }
            if (crowded.contains(file.asCited())) {
                long latest = citing.getLast().announcedThrough();
                objections.add(new Objection(Ground.OPEN_CASE, "", latest, "more cases cite it than can be read"));
            }
            // No forgotten case could speak against it more than confirmed fraud does.
            if (mayHaveLostACase(file)
                    && objections.stream().noneMatch(each -> each.ground() == Ground.CONFIRMED_FRAUD)) {
                objections.add(new Objection(
                        Ground.OPEN_CASE, "", 0, "the retention may have forgotten a case that cites it"));
            }
            addFlags(file, objections);
            requests.forEach(entry -> addWaitingUndoing(file, entry, objections));
            if (checked.mayGainAlerts(file)) {
                objections.add(
                        new Objection(Ground.STILL_CHECKING, "", file.position(), "its check has not ended yet"));
            }
            addDecline(file, requests, objections);
            return objections;
        }

        /**
         * A cutoff of format 4 does not say which transfers its alerts are about, but their citations are stored as long as those.
         * A shard may know a later cutoff than this reader. Only a case from a weak alert can be gone for another reason.
         */
        private boolean mayHaveLostACase(TransferFile file) {
            return file.position() <= cutoff.alertsAbout()
                    || citations.getOrDefault(file.asCited(), List.of()).stream()
                            .anyMatch(citation -> citation.number() <= cutoff.alerts()
                                    || (get(cases, citation.caseId()).isGone()
                                            && !OpenedCases.isId(citation.caseId())));
        }

        /** By cases other than its own, oldest first. */
        private List<Citation> citationsOf(TransferFile file) {
            return citations.getOrDefault(file.asCited(), List.of()).stream()
                    .filter(citation -> !file.hasAlertIn(citation.caseId())
                            && !get(cases, citation.caseId()).isGone())
                    .sorted(Comparator.comparingLong(Citation::number))
                    .toList();
        }

        /** Its two ends, and those of its alerts, strong or weak. */
        private Stream<Name> accountsOf(TransferFile file) {
            var strong = file.strongFindings().stream()
                    .map(own -> get(alerts, new Archive.AlertOf(own.caseId(), own.number())));
            return Stream.concat(
                    Stream.of(file.transfer().payer(), file.transfer().payee()),
                    Stream.concat(strong, file.weakAlerts().stream())
                            .flatMap(alert -> alert.evidence().accounts().stream()));
        }

        /** A transfer's own open case is none: releasing it is how that case is worked. */
        private void addOpenCase(Citation citation, List<Objection> objections) {
            var status = get(cases, citation.caseId());
            if (inCaseOf(citation).isOpenAgainstIt()) {
                objections.add(new Objection(
                        Ground.OPEN_CASE,
                        status.id(),
                        Math.max(
                                Math.max(status.openSince(), status.history().closedAt()), citation.announcedThrough()),
                        "the open case " + status.id() + " cites this transfer"));
            }
        }

        private void addFlags(TransferFile file, List<Objection> objections) {
            var payee = get(flags, file.transfer().payee());
            if (file.isOutdatedBy(payee)) {
                var text = "the payee " + payee.account() + " has been flagged as a mule since it was checked";
                objections.add(new Objection(
                        Ground.PAYEE_FLAGGED,
                        payee.account().toString(),
                        payee.mule().since(),
                        text));
            }
            var payer = get(flags, file.transfer().payer());
            if (payer.mule().set()) {
                var text = "the payer " + payer.account() + " is flagged as a mule";
                objections.add(new Objection(
                        Ground.PAYER_FLAGGED,
                        payer.account().toString(),
                        payer.mule().since(),
                        text));
            }
        }
    }

    /** Once it is approved, the transfer waits no longer. */
    private static void addWaitingUndoing(TransferFile file, Approvals.Entry entry, List<Objection> objections) {
        if (entry.status() == Approvals.Status.WAITING
                && entry.request().change().event() instanceof Event.OutcomeTold(var outcome)
                && file.wouldBeUndoneBy(outcome)) {
            var how = outcome.kind() == PaymentOutcome.Kind.REJECTED ? "rejected" : "returned in full";
            var text = outcome.by() + " has reported it as " + how + ", which waits for a second approval";
            objections.add(new Objection(
                    Ground.UNDONE, entry.request().id(), entry.request().position(), text));
        }
    }

    /** The last one. It is on the transfer's record, just below its answer. Only the ledger has one of format 5. */
    private static void addDecline(TransferFile file, List<Approvals.Entry> requests, List<Objection> objections) {
        Stream.concat(
                        file.history().entries().stream()
                                .filter(entry -> entry.action().verb() == Action.Verb.DECLINE)
                                .map(entry -> declined(entry.action().by(), entry.position() + 1)),
                        requests.stream()
                                .filter(entry ->
                                        entry.status() == Approvals.Status.DECLINED && Standing.isForRelease(entry))
                                .map(entry -> declined(entry.endedBy(), entry.endedAt())))
                .max(Comparator.comparingLong(Objection::position))
                .ifPresent(objections::add);
    }

    private static Objection declined(String by, long answeredAt) {
        return new Objection(Ground.DECLINED, "", answeredAt, by + " has declined its release");
    }

    private static void addFraud(InCase inCase, List<Objection> objections) {
        var id = inCase.status().id();
        var how = inCase.isOwn() ? "" : ", which cites this transfer";
        inCase.status()
                .history()
                .confirmation()
                .filter(entry -> inCase.number() <= entry.action().alertsThrough())
                .ifPresent(entry -> objections.add(new Objection(
                        Ground.CONFIRMED_FRAUD,
                        id,
                        entry.position(),
                        entry.action().by() + " confirmed fraud in case " + id + how)));
    }

    private static <K, V> V get(Map<K, V> answers, K asked) {
        return Objects.requireNonNull(answers.get(asked));
    }
}
