package ringwatch.serve.casework;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.base.model.Action;

/**
 * What the author of a release or rejection had seen. Those are final, so each is refused if something that bears on it has
 * happened since. All methods give that as the cause of a refusal.
 *
 * @param authors with a second approval there are two
 * @param seen either part is {@link Long#MAX_VALUE} if she claims no view of it
 * @param isBlind she resolves with no position as her view, and so vouches for nothing that came after the transfer
 */
public record Viewpoint(List<String> authors, ReadMark seen, boolean isBlind) {
    public Viewpoint(String author, ReadMark seen) {
        this(List.of(author), seen, false);
    }

    /** That of a call which resolves. */
    public static Viewpoint asSent(String author, ReadMark seen) {
        return new Viewpoint(List.of(author), seen, seen.position() == Long.MAX_VALUE);
    }

    String author() {
        return authors.getFirst();
    }

    /** A colleague's action or note on the transfer or on one of its cases, a case opened from a weak alert, or a flag that speaks against the verb. */
    Optional<String> missedChange(Standing standing, Action.Verb verb) {
        return isBlind
                ? new Viewpoint(authors, new ReadMark(standing.file().position(), seen.alerts()), false)
                        .missedChange(standing, verb, other -> speaksAgainst(other, verb))
                        .map(missed -> missed + ". Read the transfer's file, and send its read_at as seen")
                : missedChange(standing, verb, _ -> true);
    }

    /** A confirmation is an objection to a release, which can be overruled at once. */
    private static boolean speaksAgainst(Action.Verb ofColleague, Action.Verb verb) {
        return switch (ofColleague) {
            case NOTE, TAKE, REOPEN -> true;
            case FALSE_ALARM -> verb == Action.Verb.REJECT;
            case OPEN_CASE, REPORT -> verb == Action.Verb.RELEASE;
            default -> false;
        };
    }

    private Optional<String> missedChange(Standing standing, Action.Verb verb, Predicate<Action.Verb> counts) {
        return Stream.concat(
                        standing.cases().stream().map(inCase -> inCase.status().history()),
                        Stream.of(standing.file().history()))
                .flatMap(history -> missedIn(history, counts).stream())
                .findFirst()
                .or(() -> standing.cases().stream()
                        .map(Standing.InCase::status)
                        .filter(status -> status.wasOpenedAfter(seen.position())
                                && !standing.file().hasAlertIn(status.id()))
                        .map(status -> "the case " + status.id() + " has cited the transfer since")
                        .findFirst())
                .or(() -> standing.flags().stream()
                        .flatMap(flags -> missedFlag(standing.file(), flags, verb).stream())
                        .findFirst());
    }

    Optional<String> missedIn(History history) {
        return missedIn(history, _ -> true);
    }

    private Optional<String> missedIn(History history, Predicate<Action.Verb> counts) {
        return Stream.of(
                        history.changeByOthers(authors, seen.position()),
                        history.verdictByOthers(authors, seen.position()))
                .flatMap(Optional::stream)
                .filter(entry -> counts.test(entry.action().verb()))
                .findFirst()
                .or(() -> history.noteByOthers(authors, seen.position()))
                .map(History.Entry::asCause);
    }

    /** An alert that has put the transfer into a further case. */
    Optional<String> missedAlert(Standing standing) {
        return missedAlert(standing, _ -> true);
    }

    Optional<String> missedAlert(Standing standing, Predicate<String> amongCases) {
        var own = standing.file().findings().stream()
                .filter(finding -> finding.number() > seen.alerts() && amongCases.test(finding.caseId()))
                .map(finding -> "the transfer has raised a %s alert since, in case %s"
                        .formatted(finding.kind().label(), finding.caseId()));
        var citing = standing.cases().stream()
                .filter(inCase -> inCase.number() > seen.alerts()
                        && amongCases.test(inCase.status().id()))
                .map(inCase -> "the case " + inCase.status().id() + " has cited the transfer since");
        return Stream.concat(own, citing).findFirst();
    }

    /** A new mule at either end is an objection to a release, which can be overruled at once. */
    private Optional<String> missedFlag(TransferFile file, Standing.Flags flags, Action.Verb verb) {
        boolean pays = verb == Action.Verb.RELEASE;
        boolean isEnd = flags.account().equals(file.transfer().payer())
                || flags.account().equals(file.transfer().payee());
        if (flags.mule().since() > seen.position() && flags.mule().set() == pays && !(pays && isEnd)) {
            return Optional.of(flags.muleChange());
        }
        if (flags.exempt().since() > seen.position() && flags.exempt().set() != pays) {
            return Optional.of(flags.exemptChange());
        }
        return Optional.empty();
    }
}
