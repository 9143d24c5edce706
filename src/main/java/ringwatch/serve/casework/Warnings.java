package ringwatch.serve.casework;

import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.serve.casework.Bearing.Warning;

/**
 * What people have done, said and asked around a transfer, case or account, as {@link WarningSearch} finds it. Its page shows this,
 * {@code seen} names it, and nothing is let go if it has grown since.
 *
 * @param histories of the transfers, accounts and cases next to it
 * @param cases those that it is part of, each as a whole
 * @param reports the newest that stand against each of its accounts
 * @param resolutions the latest that people made in a case, which are only shown
 * @param reads while none of these is written, it has not grown
 */
public record Warnings(
        List<History> histories,
        List<Approvals.Entry> requests,
        List<CaseWarnings> cases,
        List<History.Entry> reports,
        List<History.Entry> resolutions,
        List<Thing> reads) {
    static final Warnings NONE = new Warnings(List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

    /** Each once. A case's list of a report has its reason too. */
    public List<History.Entry> actions() {
        var known = new HashSet<Long>();
        return Stream.concat(
                        Stream.concat(histories.stream(), cases.stream().flatMap(each -> each.histories().stream()))
                                .flatMap(history -> history.entries().stream()),
                        Stream.concat(reports.stream(), resolutions.stream()))
                .filter(entry -> known.add(entry.position()))
                .toList();
    }

    /** Without the history of its first subject, and with what was done to the cases themselves, which the standings of transfers and cases have apart. */
    Warnings aroundFirst() {
        var all = Stream.concat(
                histories.stream().skip(1),
                cases.stream().map(each -> each.state().history()));
        return new Warnings(all.distinct().toList(), List.of(), cases, reports, resolutions, reads);
    }

    /** In words, the flags that rows have changed in its cases. */
    public List<String> flagChanges() {
        return flags().map(Bearing::text).distinct().toList();
    }

    Stream<Bearing> flags() {
        return cases.stream().flatMap(each -> each.flags().stream());
    }

    /** False if a case has earlier remarks than those that are listed. */
    public boolean isWhole() {
        return cases.stream().allMatch(CaseWarnings::isWhole);
    }

    /** Of all that may be a warning in some transfer's standing. */
    LongStream positions() {
        return Stream.of(
                        actions().stream()
                                .filter(entry -> !entry.action().verb().resolvesTransfer())
                                .map(History.Entry::position),
                        requests.stream().map(Approvals.Entry::endedAt),
                        cases.stream().flatMap(CaseWarnings::bearings).map(Bearing::position))
                .flatMapToLong(some -> some.mapToLong(each -> each))
                .filter(position -> position > 0);
    }

    /** On a verdict or a flag. */
    Stream<Bearing> bearings() {
        return with(Long.MAX_VALUE, cases.stream().flatMap(CaseWarnings::bearings));
    }

    /** On the transfer at a position. A report from before it did not stop it, or is what it waits for. */
    Stream<Bearing> bearingsOn(long transfer) {
        return with(transfer, cases.stream().flatMap(CaseWarnings::bearingsOnItsTransfers))
                .filter(each -> each.warning() != Warning.REPORT || each.position() > transfer);
    }

    /** Its payee's shard lacks the reason. In the same words, a refusal names it once. */
    private History.Entry withReason(History.Entry report) {
        return Stream.concat(histories.stream(), cases.stream().flatMap(each -> each.histories().stream()))
                .flatMap(history -> history.entries().stream())
                .filter(entry -> entry.position() == report.position())
                .findFirst()
                .orElse(report);
    }

    private Stream<Bearing> with(long since, Stream<Bearing> ofCases) {
        return Stream.of(
                        histories.stream().flatMap(history -> Bearing.allOf(history, since)),
                        requests.stream().flatMap(entry -> Requests.bearingsOf(entry, Warning.NONE)),
                        reports.stream().map(report -> Bearing.of(withReason(report), Warning.REPORT)),
                        ofCases)
                .flatMap(Function.identity());
    }
}
