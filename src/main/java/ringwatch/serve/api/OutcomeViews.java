package ringwatch.serve.api;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Decision;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.iso.Status;

/** What a sender is told of each outcome, in JSON and in a pacs.002. */
final class OutcomeViews {
    private static final String POSSIBLE_DUPLICATE =
            "id: a possible duplicate of the transfer that has it, so not saved or checked."
                    + " If it is a resend, read its decision at GET /v1/transfers/{id}. If it is another payment, give it an id of its own";

    private OutcomeViews() {}

    static Answer answer(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Decided(Row row, boolean _) -> new Answer(200, Views.row(row));
            case Outcome.Undecided(long position) -> new Answer(202, Views.position(position));
            case Outcome.Conflict conflict -> new Problem(409, detail(conflict)).answer();
            case Outcome.PossibleDuplicate _ -> new Problem(409, POSSIBLE_DUPLICATE).answer();
            case Outcome.NameTaken taken -> refusal(taken).answer();
            case Outcome.BankUnknown unknown -> refusal(unknown).answer();
            case Outcome.Refused(String cause) -> Problem.refused(cause).answer();
            case Outcome.Unknown _ -> Problem.unknown().answer();
        };
    }

    /** A hold is pending, not rejected: that is for an analyst to say. */
    static Status status(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Decided(Row row, boolean _) ->
                new Status(
                        row.decision() == Decision.APPROVE ? Status.Code.ACCP : Status.Code.PDNG,
                        row.decision().label(),
                        Stream.of(
                                        row.reasons().stream().map(Reason::label),
                                        row.watchedReasons().stream().map(watched -> "watched:" + watched.label()),
                                        row.weakReasons().stream().map(weak -> "weak:" + weak.label()))
                                .flatMap(labels -> labels)
                                .collect(Collectors.joining(" ")));
            case Outcome.Undecided _ -> new Status(Status.Code.PDNG, "undecided", "Saved, and not decided yet.");
            case Outcome.Conflict conflict -> new Status(Status.Code.RJCT, "conflict", detail(conflict));
            case Outcome.PossibleDuplicate _ -> new Status(Status.Code.PDNG, "possible_duplicate", POSSIBLE_DUPLICATE);
            case Outcome.NameTaken taken -> status(refusal(taken));
            case Outcome.BankUnknown unknown -> status(refusal(unknown));
            case Outcome.Refused(String cause) -> new Status(Status.Code.RJCT, "refused", "Send it again: " + cause);
            case Outcome.Unknown _ -> new Status(Status.Code.PDNG, "unknown", "Perhaps not saved. Send it again.");
        };
    }

    static Status status(Action.Verb resolution) {
        return new Status(
                resolution == Action.Verb.RELEASE ? Status.Code.ACCP : Status.Code.RJCT, resolution.label(), "");
    }

    /** Of a transaction that was not submitted. */
    static Status status(Problem fault) {
        var detail = String.valueOf(fault.getMessage());
        return fault.answer().status() == 429
                ? new Status(Status.Code.RJCT, "refused", detail + ". Send it again")
                : new Status(Status.Code.RJCT, "invalid", detail);
    }

    /** The position of the first event, or else throws why there is none. */
    static long firstPosition(Receipt receipt) {
        if (receipt instanceof Receipt.Stored(long firstPosition)) {
            return firstPosition;
        }
        throw failure(receipt);
    }

    /** For a receipt that is not the success which was hoped for. */
    static Problem failure(Receipt receipt) {
        return switch (receipt) {
            case Receipt.Refused(String cause) -> Problem.refused(cause);
            case Receipt.Objected(String cause) -> new Problem(409, "Not saved: " + cause);
            case Receipt.Revoked _ -> Authenticator.unknownToken();
            case Receipt.Outdated _ -> Problem.refused("others keep changing the same thing");
            case Receipt.TooLarge _ ->
                new Problem(413, "Not saved: it is too large to be saved at once. Send it in smaller parts");
            default -> Problem.unknown();
        };
    }

    private static Problem refusal(Outcome.NameTaken taken) {
        var rivals = taken.holder().rivalsOf(taken.given());
        return new Problem(
                400,
                "%s: %s names an account with %s, and this one has %s. Give it a number of its own%s. If the two are one account, leave these elements out, or an admin can say so at /v1/numberings"
                        .formatted(
                                side(taken.isPayee()),
                                taken.given().account(),
                                (rivals.isEmpty() ? taken.holder().numberings() : rivals)
                                        .stream()
                                                .map(OutcomeViews::qualifiers)
                                                .collect(Collectors.joining(" or with ")),
                                qualifiers(taken.given()),
                                taken.given().aspect() == Numbering.Aspect.BRANCH
                                        ? ", or name its agent by the branch's id alone"
                                        : ""));
    }

    private static String qualifiers(Numbering numbering) {
        return numbering.qualifiers().stream()
                .map(it -> "%s (%s) %s".formatted(it.kind().label(), element(it.kind()), it.value()))
                .collect(Collectors.joining(" and "));
    }

    private static String element(Numbering.Kind kind) {
        return switch (kind) {
            case ISSUER, AGENT_ISSUER -> "Issr";
            case SCHEME -> "SchmeNm";
            case CLEARING_SYSTEM -> "ClrSysId or SchmeNm";
            case BANK -> "FinInstnId";
            case BRANCH -> "MmbId, Othr/Id or BrnchId";
        };
    }

    private static Problem refusal(Outcome.BankUnknown unknown) {
        return FormerNames.refusal(side(unknown.isPayee()), List.of(unknown.account()));
    }

    private static String side(boolean isPayee) {
        return isPayee ? "payee" : "payer";
    }

    private static String detail(Outcome.Conflict conflict) {
        return conflict.withHistory()
                ? "id: taken by a transfer in the imported history"
                : "id: taken by a transfer with other content, which stands";
    }
}
