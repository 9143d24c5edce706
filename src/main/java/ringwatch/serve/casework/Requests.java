package ringwatch.serve.casework;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.serve.casework.Bearing.Warning;

/**
 * The requests for a second approval that wait or have lately ended, by what they are about. No shard has them.
 *
 * @param format the one in force
 */
record Requests(Function<Thing.Actions, List<Approvals.Entry>> bySubject, int format) {
    /** On the front loop, at the position that the query reads at. */
    static Requests of(Ledger ledger) {
        return new Requests(ledger.approvals().bySubject(), ledger.format());
    }

    static Requests of(List<Approvals.Entry> entries, int format) {
        return new Requests(subject -> among(entries, subject::equals), format);
    }

    static List<Approvals.Entry> among(List<Approvals.Entry> entries, Predicate<Thing.Actions> subjects) {
        return entries.stream()
                .filter(entry -> entry.request().subject().filter(subjects).isPresent())
                .toList();
    }

    List<Approvals.Entry> on(List<Thing.Actions> subjects) {
        return subjects.stream()
                .flatMap(subject -> bySubject.apply(subject).stream())
                .toList();
    }

    /** Not those on an earlier transfer with its id. */
    List<Approvals.Entry> on(TransferFile file) {
        var subject = new Thing.Actions(Action.Target.TRANSFER, file.transfer().id());
        return on(List.of(subject)).stream()
                .filter(entry -> entry.request().position() > file.position())
                .toList();
    }

    /**
     * Its asking, and any end but an approval, which is an action of its own. A withdrawal stands in its own author's way too,
     * or a late copy of her request would undo it.
     *
     * @param ofNo what a decline or a withdrawal speaks against
     */
    static Stream<Bearing> bearingsOf(Approvals.Entry entry, Warning ofNo) {
        var request = entry.request();
        var asker = request.signature().who();
        var wish = wishOf(request.change().event());
        var asked = new Bearing(request.position(), 0, asker, Warning.NONE, asker + " has asked " + wish);
        var its = "%s's request %s".formatted(asker, wish);
        return switch (entry.status()) {
            case WAITING, APPROVED, OVERTAKEN -> Stream.of(asked);
            case DECLINED ->
                Stream.of(
                        asked,
                        new Bearing(
                                entry.endedAt(), 0, entry.endedBy(), ofNo, entry.endedBy() + " has declined " + its));
            case WITHDRAWN -> Stream.of(asked, new Bearing(entry.endedAt(), 0, "", ofNo, its + " has been withdrawn"));
            case REVOKED -> Stream.of(asked, new Bearing(entry.endedAt(), 0, "", Warning.NONE, its + " has lapsed"));
        };
    }

    private static String wishOf(Event change) {
        if (change instanceof Event.Acted(var action) && action.verb().isVerdict()) {
            return "for " + action.verb().label() + " on case " + action.subject();
        } else if (change instanceof Event.Acted(var action)) {
            return action.flag().map(Requests::wishOf).orElse("to release " + action.subject());
        } else if (change instanceof Event.Flagged flag) {
            return (flag.remove()
                            ? "to remove the mule flag of "
                            : flag.flag() == Flag.TRUSTED ? "to trust " : "to exempt ")
                    + flag.subject();
        }
        return "to record an outcome of the transfer";
    }
}
