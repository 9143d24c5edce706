package ringwatch.serve.casework;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.PaymentOutcome.Kind;
import ringwatch.pipeline.sink.OutcomeSink;

/** The rules for what a bank may say has become of a payment. */
public final class OutcomeRules {
    /** A check that weighs the transfer reads them all. */
    private static final int MAX_OUTCOMES = 100;

    /**
     * What a bank says.
     *
     * @param returnIds a return's one id, or those that the return may have which is rejected
     * @param amountMinor 0 for the transfer's whole amount
     * @param keptMinor what a return states as charges, less what it adds as compensation
     * @param isOfCopy its reason is one of the {@link Duplicates}
     * @param lacksOwnId its ids may be none that the return's sender gave it
     * @param message as a {@link PaymentOutcome} has it
     */
    public record Wish(
            Kind kind,
            List<String> returnIds,
            long amountMinor,
            long keptMinor,
            String reason,
            boolean isOfCopy,
            boolean lacksOwnId,
            long message) {
        public Wish(Kind kind, String returnId, long amountMinor, String reason, boolean isOfCopy) {
            this(kind, List.of(returnId), amountMinor, 0, reason, isOfCopy, false, 0);
        }

        public static Wish of(Kind kind) {
            return new Wish(kind, "", 0, "", false);
        }
    }

    /** What the rules make of a wish. */
    public sealed interface Verdict {
        record New(PaymentOutcome outcome) implements Verdict {}

        record Resent(OutcomeSink.Told first) implements Verdict {}

        record Contradicts(String cause) implements Verdict {}

        record NoSuchReturn() implements Verdict {}
    }

    private OutcomeRules() {}

    /** Why an outcome that was asked for may not be approved now. */
    public static Optional<String> barToApproval(PaymentOutcome asked, TransferFile file) {
        var wish = new Wish(
                asked.kind(),
                List.of(asked.returnId()),
                asked.amountMinor(),
                0,
                asked.reason(),
                false,
                false,
                asked.message());
        return switch (judge(wish, file, file.outcomes(), asked.by(), asked.atMicros())) {
            case Verdict.New _ -> Optional.empty();
            case Verdict.Resent _ -> Optional.of("that outcome has been saved since");
            case Verdict.Contradicts(var cause) -> Optional.of(cause);
            case Verdict.NoSuchReturn _ -> Optional.of("the transfer has no such return");
        };
    }

    /** The history may go beyond that in the file. */
    public static Verdict judge(Wish wish, TransferFile file, OutcomeHistory history, String by, long atMicros) {
        if (wish.kind == Kind.RETURN_REJECTED) {
            return takeBack(wish, file, history, by, atMicros);
        }
        long whole = file.transfer().amountMinor();
        long amount = wish.amountMinor == 0 || wish.amountMinor + wish.keptMinor == whole ? whole : wish.amountMinor;
        boolean isReturn = wish.kind == Kind.RETURNED;
        if (!isReturn && amount != whole) {
            return new Verdict.Contradicts("only the transfer's whole amount can be settled or rejected");
        }
        long returned = isReturn ? amount : 0;
        var returnId = wish.returnIds.getFirst();
        for (var told : history.entries()) {
            var earlier = told.outcome();
            boolean isTakenBack = history.rejectionOf(earlier).isPresent();
            if (earlier.kind() != wish.kind || !earlier.returnId().equals(returnId)) {
                if (earlier.kind() == Kind.REJECTED || wish.kind == Kind.REJECTED) {
                    return new Verdict.Contradicts(
                            "the transfer has been " + earlier.kind().name().toLowerCase(Locale.ROOT));
                }
            } else if (!isTakenBack || (earlier.message() == wish.message && earlier.amountMinor() == returned)) {
                return earlier.amountMinor() == returned
                        ? new Verdict.Resent(told)
                        : new Verdict.Contradicts("a return with this id has another amount, and stands");
            } else if (earlier.message() == 0 || wish.message == 0 || earlier.message() == wish.message) {
                return new Verdict.Contradicts("a return with this id was rejected. Give a new one an id of its own");
            }
        }
        if (wish.kind != Kind.SETTLED && wish.isOfCopy) {
            return onlyOfACopy(wish, "payment");
        } else if (wish.lacksOwnId
                && history.returns().stream()
                        .anyMatch(it -> it.amountMinor() == returned
                                && history.rejectionOf(it).isEmpty())) {
            return new Verdict.Contradicts(
                    "it has no RtrId, and may be a resend of the saved return of the same amount."
                            + " If it is another, give it an RtrId");
        }
        long left = whole - history.returnedMinor();
        if (isReturn && history.entries().size() >= MAX_OUTCOMES && returned != left) {
            return new Verdict.Contradicts(
                    "the transfer has " + MAX_OUTCOMES + " outcomes already, so only all the rest can be returned");
        } else if (returned > left) {
            return new Verdict.Contradicts("its returns would exceed the transfer's amount");
        }
        boolean undoes = wish.kind == Kind.REJECTED || (isReturn && returned == left);
        return new Verdict.New(new PaymentOutcome(
                file.transfer().id(),
                file.position(),
                wish.kind,
                returnId,
                returned,
                wish.reason,
                undoes,
                by,
                atMicros,
                0,
                wish.message));
    }

    private static Verdict takeBack(Wish wish, TransferFile file, OutcomeHistory history, String by, long atMicros) {
        var meant = returnsMeantBy(wish, file.transfer().amountMinor(), history);
        if (meant.isEmpty()) {
            return new Verdict.NoSuchReturn();
        } else if (meant.size() > 1) {
            return new Verdict.Contradicts(
                    "it fits several returns. Send it as JSON, with the id of the one that is meant");
        }
        var target = meant.getFirst();
        var first = history.rejectionOf(target);
        if (first.isPresent()) {
            return new Verdict.Resent(first.get());
        } else if (wish.isOfCopy) {
            return onlyOfACopy(wish, "return");
        } else if (history.entries().size() >= 2 * MAX_OUTCOMES) {
            return new Verdict.Contradicts("the transfer has " + 2 * MAX_OUTCOMES + " outcomes already");
        }
        return new Verdict.New(new PaymentOutcome(
                target.transfer(),
                target.transferPosition(),
                Kind.RETURN_REJECTED,
                target.returnId(),
                target.amountMinor(),
                wish.reason,
                false,
                by,
                atMicros,
                0,
                target.message()));
    }

    /** A status may state the payment's amount or the return's, and a whole return may have kept its charges. */
    private static List<PaymentOutcome> returnsMeantBy(Wish wish, long whole, OutcomeHistory history) {
        var fitting = history.returns().stream()
                .filter(it -> it.message() == 0 || wish.message == 0 || it.message() == wish.message)
                .filter(it -> it.amountMinor() == whole
                        || List.of(0L, whole, it.amountMinor()).contains(wish.amountMinor))
                .toList();
        return fitting.reversed().stream()
                .filter(it -> wish.returnIds.contains(it.returnId()))
                .findFirst()
                .map(List::of)
                .orElse(wish.lacksOwnId ? fitting : List.of());
    }

    private static Verdict onlyOfACopy(Wish wish, String thing) {
        return new Verdict.Contradicts("the reason " + wish.reason + " may undo only a copy of a " + thing
                + " that stands. If it is about the " + thing + " itself, send it as JSON without that reason");
    }
}
