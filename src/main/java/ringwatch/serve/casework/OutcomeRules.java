package ringwatch.serve.casework;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.PaymentOutcome.Kind;
import ringwatch.pipeline.sink.OutcomeSink;

/** The rules for what a bank may say has become of a payment. */
public final class OutcomeRules {
    /** A check that weighs the transfer reads them all. */
    private static final int MAX_OUTCOMES = 100;

    /** ISO 20022's reason codes for a payment, a message or an id that has come before. */
    private static final String DUPLICATE_CODES = "AM05|DUPL|DU0[1-5]|RF01";

    /** One of those, also within a longer reason, or a node's own. */
    private static final Pattern DUPLICATE = Pattern.compile("(?i)" + DUPLICATE_CODES + "|^conflict$");

    /** In free text, a code's letters may be part of a name or a reference. */
    private static final Pattern DUPLICATE_IN_WORDS =
            Pattern.compile("(?i)(?<![\\p{L}\\d])(?:" + DUPLICATE_CODES + ")(?![\\p{L}\\d])|dupli[ckq]");

    /**
     * What a bank says.
     *
     * @param amountMinor 0 for the transfer's whole amount
     * @param keptMinor what a return states as charges, less what it adds as compensation
     * @param lacksOwnId the return's id is made from its place in a message, so a resend may have another
     * @param rivalField one that may hold the returned part, if the amount is the whole
     */
    public record Wish(
            Kind kind,
            String returnId,
            long amountMinor,
            long keptMinor,
            String reason,
            boolean lacksOwnId,
            @Nullable String rivalField) {
        public Wish(Kind kind, String returnId, long amountMinor, long keptMinor, String reason) {
            this(kind, returnId, amountMinor, keptMinor, reason, false, null);
        }

        public static Wish of(Kind kind) {
            return new Wish(kind, "", 0, 0, "");
        }
    }

    /** What the rules make of a wish. */
    public sealed interface Verdict {
        record New(PaymentOutcome outcome) implements Verdict {}

        record Resent(OutcomeSink.Told first) implements Verdict {}

        record Contradicts(String cause) implements Verdict {}
    }

    private OutcomeRules() {}

    public static boolean meansDuplicate(String reason) {
        return DUPLICATE.matcher(reason.strip()).find();
    }

    public static boolean tellsOfDuplicate(String explanation) {
        return DUPLICATE_IN_WORDS.matcher(explanation).find();
    }

    /** Why an outcome that was asked for may not be approved now. */
    public static Optional<String> barToApproval(PaymentOutcome asked, TransferFile file) {
        var wish = new Wish(asked.kind(), asked.returnId(), asked.amountMinor(), 0, asked.reason());
        return switch (judge(wish, file, file.outcomes(), asked.by(), asked.atMicros())) {
            case Verdict.New _ -> Optional.empty();
            case Verdict.Resent _ -> Optional.of("that outcome has been saved since");
            case Verdict.Contradicts(var cause) -> Optional.of(cause);
        };
    }

    /** The history may go beyond that in the file. */
    public static Verdict judge(Wish wish, TransferFile file, OutcomeHistory history, String by, long atMicros) {
        long whole = file.transfer().amountMinor();
        long amount = wish.amountMinor == 0 || wish.amountMinor + wish.keptMinor == whole ? whole : wish.amountMinor;
        boolean isReturn = wish.kind == Kind.RETURNED;
        if (!isReturn && amount != whole) {
            return new Verdict.Contradicts("only the transfer's whole amount can be settled or rejected");
        }
        long returned = isReturn ? amount : 0;
        for (var told : history.entries()) {
            var earlier = told.outcome();
            if (earlier.kind() == wish.kind && earlier.returnId().equals(wish.returnId)) {
                return earlier.amountMinor() == returned
                        ? new Verdict.Resent(told)
                        : new Verdict.Contradicts("a return with this id has another amount, and stands");
            } else if (earlier.kind() == Kind.REJECTED || wish.kind == Kind.REJECTED) {
                return new Verdict.Contradicts(
                        "the transfer has been " + earlier.kind().name().toLowerCase(Locale.ROOT));
            }
        }
        if (wish.kind != Kind.SETTLED && meansDuplicate(wish.reason)) {
            return new Verdict.Contradicts(
                    "the reason " + wish.reason + " may undo only a copy of a payment that stands."
                            + " If it is about the payment itself, send it as JSON without that reason");
        } else if (wish.rivalField != null && returned == whole) {
            return new Verdict.Contradicts("its amount is the transfer's, and " + wish.rivalField
                    + " may be the part that is returned. Give that part as the amount, or leave the field out");
        } else if (wish.lacksOwnId
                && history.entries().stream().anyMatch(told -> told.outcome().amountMinor() == returned)) {
            return new Verdict.Contradicts(
                    "it has no RtrId, and may be a resend of the saved return of the same amount."
                            + " If it is another, give it an RtrId");
        }
        if (isReturn && history.entries().size() >= MAX_OUTCOMES && returned != whole - history.returnedMinor()) {
            return new Verdict.Contradicts(
                    "the transfer has " + MAX_OUTCOMES + " outcomes already, so only all the rest can be returned");
        }
        long left = whole - history.returnedMinor();
        if (returned > left) {
            return new Verdict.Contradicts("its returns would exceed the transfer's amount");
        }
        boolean undoes = wish.kind == Kind.REJECTED || (isReturn && returned == left);
        return new Verdict.New(new PaymentOutcome(
                file.transfer().id(),
                file.position(),
                wish.kind,
                wish.returnId,
                returned,
                wish.reason,
                undoes,
                by,
                atMicros));
    }
}
