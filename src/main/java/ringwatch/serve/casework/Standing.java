package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.store.reference.FlagState;

/**
 * A transfer with all that bears on releasing or rejecting it, which lies on other shards.
 *
 * @param cases the history of the case of each of its alerts, in their order
 * @param readAt a position through which all of this is up to date
 */
public record Standing(TransferFile file, List<History> cases, List<Objection> objections, long readAt) {
    /** Why a transfer should not be paid. */
    public enum Ground {
        CONFIRMED_FRAUD,
        PAYEE_FLAGGED,
        STILL_CHECKING
    }

    /** One reason not to release it, and the position of the event that gave rise to it. */
    public record Objection(Ground ground, long position, String text) {}

    /** Goes before an action in the log, so that the action is saved only while this still stands. */
    public Event.Condition condition() {
        var cases = file.findings().stream().map(finding -> Name.of(finding.caseId()));
        return new Event.Condition(
                readAt, Stream.concat(Stream.of(file.transfer().payee()), cases).toList(), 1);
    }

    /** The checks of all transfers through {@code checkedThrough} have ended, and their alerts are stored. */
    static void read(
            Archive archive,
            Reads reads,
            List<Name> ids,
            long checkedThrough,
            long position,
            Consumer<List<Standing>> done) {
        archive.askTransfers(
                reads,
                ids,
                files -> historiesOfCases(
                        archive,
                        reads,
                        files,
                        histories -> archive.askPayeeFlags(
                                reads,
                                files,
                                position,
                                flags -> done.accept(IntStream.range(0, files.size())
                                        .mapToObj(i ->
                                                of(files.get(i), histories, flags.get(i), checkedThrough, position))
                                        .toList()))));
    }

    private static void historiesOfCases(
            Archive archive, Reads reads, List<TransferFile> files, Consumer<Map<String, History>> then) {
        var ids = files.stream()
                .flatMap(file -> file.findings().stream())
                .map(Indexes.Finding::caseId)
                .distinct()
                .toList();
        archive.askHistories(
                reads, Action.Target.CASE, ids.stream().map(Name::of).toList(), histories -> {
                    var byId = new HashMap<String, History>();
                    IntStream.range(0, ids.size()).forEach(i -> byId.put(ids.get(i), histories.get(i)));
                    then.accept(byId);
                });
    }

    private static Standing of(
            TransferFile file, Map<String, History> histories, FlagState payee, long checkedThrough, long position) {
        var cases = new ArrayList<History>();
        var objections = new ArrayList<Objection>();
        for (var finding : file.findings()) {
            cases.add(Objects.requireNonNull(histories.get(finding.caseId())));
            cases.getLast()
                    .confirmation()
                    .filter(entry -> finding.number() <= entry.action().alertsThrough())
                    .ifPresent(entry -> objections.add(new Objection(
                            Ground.CONFIRMED_FRAUD,
                            entry.position(),
                            entry.action().by() + " confirmed fraud in case " + finding.caseId())));
        }
        if (file.isOutdatedBy(payee)) {
            objections.add(new Objection(
                    Ground.PAYEE_FLAGGED,
                    payee.since(),
                    "the payee " + file.transfer().payee() + " has been flagged as a mule since it was checked"));
        }
        if (file.isBeingChecked(checkedThrough)) {
            objections.add(
                    new Objection(Ground.STILL_CHECKING, file.stored().position(), "its check has not ended yet"));
        }
        return new Standing(file, cases, objections, position);
    }
}
