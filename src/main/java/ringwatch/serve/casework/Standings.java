package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.casework.Standing.Ground;
import ringwatch.serve.casework.Standing.Objection;

/** Gathers the {@link Standing} of transfers. This alone knows what speaks against paying one. Owned by the query loop. */
final class Standings {
    private final Archive archive;
    private final ConfirmedLegs confirmedLegs;

    Standings(Archive archive, ConfirmedLegs confirmedLegs) {
        this.archive = archive;
        this.confirmedLegs = confirmedLegs;
    }

    /** The files were read after {@code checked} was. */
    void read(Reads reads, List<TransferFile> files, Checked checked, long readAt, Consumer<List<Standing>> done) {
        var waiting = files.stream().filter(TransferFile::isWaiting).toList();
        var cases = files.stream().flatMap(file -> file.findings().stream()).map(finding -> Name.of(finding.caseId()));
        var accounts = waiting.stream()
                .flatMap(file ->
                        Stream.of(file.transfer().payer(), file.transfer().payee()));
        askEach(
                reads,
                cases,
                id -> new Archive.HistoryOf(Action.Target.CASE, id),
                histories -> askEach(
                        reads,
                        accounts,
                        account -> new Archive.MuleFlagOf(account, readAt),
                        flags -> confirmedLegs.find(
                                reads,
                                waiting,
                                readAt,
                                citations -> done.accept(files.stream()
                                        .map(new Findings(histories, flags, citations, checked, readAt)::standingOf)
                                        .toList()))));
    }

    private <A> void askEach(
            Reads reads, Stream<Name> all, Function<Name, Question<A>> question, Consumer<Map<Name, A>> then) {
        var names = all.distinct().toList();
        reads.askAll(names, archive.keys::shard, question, answers -> {
            var byName = new HashMap<Name, A>();
            IntStream.range(0, names.size()).forEach(i -> byName.put(names.get(i), answers.get(i)));
            then.accept(byName);
        });
    }

    private record Findings(
            Map<Name, History> histories,
            Map<Name, Archive.MuleFlag> muleFlags,
            Map<Long, ConfirmedLegs.Citation> citations,
            Checked checked,
            long readAt) {
        Standing standingOf(TransferFile file) {
            var cases = file.findings().stream()
                    .map(finding -> Objects.requireNonNull(histories.get(Name.of(finding.caseId()))))
                    .toList();
            var objections = new ArrayList<Objection>();
            if (file.isWaiting()) {
                addFraud(file, cases, objections);
                addFlags(file, objections);
                if (checked.mayGainAlerts(file)) {
                    objections.add(
                            new Objection(Ground.STILL_CHECKING, file.position(), "its check has not ended yet"));
                }
            }
            return new Standing(file, cases, objections, readAt);
        }

        private void addFraud(TransferFile file, List<History> cases, List<Objection> objections) {
            for (int i = 0; i < cases.size(); i++) {
                var finding = file.findings().get(i);
                cases.get(i)
                        .confirmation()
                        .filter(entry -> finding.number() <= entry.action().alertsThrough())
                        .ifPresent(entry -> objections.add(new Objection(
                                Ground.CONFIRMED_FRAUD,
                                entry.position(),
                                entry.action().by() + " confirmed fraud in case " + finding.caseId())));
            }
            var cited = citations.get(file.position());
            if (cited != null && objections.stream().noneMatch(own -> own.position() == cited.confirmedAt())) {
                objections.add(new Objection(
                        Ground.CONFIRMED_FRAUD,
                        cited.confirmedAt(),
                        cited.by() + " confirmed fraud in case " + cited.caseId() + ", which cites this transfer"));
            }
        }

        private void addFlags(TransferFile file, List<Objection> objections) {
            var transfer = file.transfer();
            var payee = Objects.requireNonNull(muleFlags.get(transfer.payee()));
            if (file.isOutdatedBy(payee)) {
                objections.add(new Objection(
                        Ground.PAYEE_FLAGGED,
                        payee.state().since(),
                        "the payee " + transfer.payee() + " has been flagged as a mule since it was checked"));
            }
            var payer = Objects.requireNonNull(muleFlags.get(transfer.payer())).state();
            if (payer.set()) {
                objections.add(new Objection(
                        Ground.PAYER_FLAGGED,
                        payer.since(),
                        "the payer " + transfer.payer() + " is flagged as a mule"));
            }
        }
    }
}
