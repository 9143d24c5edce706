package ringwatch.serve.casework;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.PaymentOutcome.Kind;
import ringwatch.pipeline.sink.Movement;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.pipeline.sink.Tally;

/**
 * The rules for what a bank may say has become of a payment.
 *
 * @param file with all its outcomes
 */
public record OutcomeRules(TransferFile file, String by, long atMicros, int format) {
    /** Between a return's id and its number, if its message has several of one payment under that id. */
    private static final String TWIN = "#";

    /**
     * What a bank says.
     *
     * @param returnIds a return's one id, or those that the return may have which is rejected
     * @param amountMinor 0 for the transfer's whole amount
     * @param keptMinor as a {@link PaymentOutcome} has it, and so {@code message}
     * @param lacksOwnId its ids may be none that the return's sender gave it
     * @param sending the number of its message in its document, or 0 for JSON
     */
    public record Wish(
            Kind kind,
            List<String> returnIds,
            long amountMinor,
            long keptMinor,
            String reason,
            Duplicates.Sign ofCopy,
            boolean lacksOwnId,
            long message,
            int sending) {
        public Wish(Kind kind, String returnId, long amountMinor, String reason, Duplicates.Sign ofCopy) {
            this(kind, List.of(returnId), amountMinor, 0, reason, ofCopy, false, 0, 0);
        }

        public static Wish of(Kind kind) {
            return new Wish(kind, "", 0, "", Duplicates.Sign.NONE);
        }

        /** As the second or a later return that its message has under this id. */
        public Wish asTwin(int number) {
            var id = List.of(returnIds.getFirst() + TWIN + number);
            return new Wish(kind, id, amountMinor, keptMinor, reason, ofCopy, lacksOwnId, message, sending);
        }

        private boolean names(PaymentOutcome saved) {
            return returnIds.stream()
                    .anyMatch(id -> saved.returnId().equals(id)
                            || (sending > 0 && saved.returnId().startsWith(id + TWIN)));
        }
    }

    /** What the rules make of a wish. */
    public sealed interface Verdict {
        /** With the effect that it has now. */
        record New(PaymentOutcome outcome) implements Verdict {}

        /** The return waits for a second approval. Saved together, the two move no money and need none. */
        record Forestalls(PaymentOutcome asked, PaymentOutcome rejection) implements Verdict {}

        record Resent(OutcomeSink.Told first) implements Verdict {}

        record Contradicts(String cause) implements Verdict {}

        record NoSuchReturn() implements Verdict {}
    }

    /** What would come of an outcome that was asked for. */
    public static Verdict judgeAgain(PaymentOutcome asked, TransferFile file, int format) {
        var wish = new Wish(
                asked.kind(),
                List.of(asked.returnId()),
                asked.amountMinor(),
                asked.keptMinor(),
                asked.reason(),
                Duplicates.Sign.NONE,
                false,
                asked.message(),
                0);
        return new OutcomeRules(file, asked.by(), asked.atMicros(), format).judge(wish, List.of());
    }

    /** Also takes the transfer's returns that wait for a second approval. */
    public Verdict judge(Wish wish, List<PaymentOutcome> waiting) {
        if (wish.kind == Kind.RETURN_REJECTED) {
            return takeBack(wish, waiting);
        }
        boolean isWhole = wish.amountMinor == 0 || wish.amountMinor + wish.keptMinor == whole();
        long amount = isWhole ? whole() : wish.amountMinor;
        if (wish.kind != Kind.RETURNED && amount != whole()) {
            return new Verdict.Contradicts("only the transfer's whole amount can be settled or rejected");
        }
        var asked = outcome(
                wish,
                wish.returnIds.getFirst(),
                wish.kind == Kind.RETURNED ? amount : 0,
                format < 7 ? 0 : wish.keptMinor,
                wish.message);
        return asResend(asked)
                .or(() -> barTo(asked, wish).map(Verdict.Contradicts::new))
                .orElseGet(() -> withEffect(asked));
    }

    /** Empty if nothing saved is in its place. */
    private Optional<Verdict> asResend(PaymentOutcome asked) {
        Verdict reused = null;
        for (var told : history().entries()) {
            var earlier = told.outcome();
            if (earlier.kind() != asked.kind() || !earlier.returnId().equals(asked.returnId())) {
                continue;
            }
            boolean stands = history().rejectionOf(earlier).isEmpty();
            if (earlier.amountMinor() == asked.amountMinor() && (stands || earlier.isOfSameReturn(asked))) {
                return Optional.of(new Verdict.Resent(told));
            } else if (stands) {
                return Optional.of(new Verdict.Contradicts("a return with this id has another amount, and stands"));
            } else if (mayBeOneMessage(earlier.message(), asked.message())) {
                reused = new Verdict.Contradicts("a return with this id was rejected. Give a new one an id of its own");
            }
        }
        return Optional.ofNullable(reused);
    }

    private Optional<String> barTo(PaymentOutcome asked, Wish wish) {
        var before = history().tally();
        var standing = history().standingKind();
        if (standing.isPresent() && (before.isRejected() || asked.kind() == Kind.REJECTED)) {
            return Optional.of("the transfer has been " + standing.get().name().toLowerCase(Locale.ROOT));
        } else if (asked.kind() != Kind.SETTLED && wish.ofCopy != Duplicates.Sign.NONE) {
            return Optional.of(wish.ofCopy.refusal(wish.reason, "payment"));
        } else if (asked.kind() != Kind.RETURNED) {
            return Optional.empty();
        } else if (wish.lacksOwnId && history().returns().anyMatch(saved -> mayRepeat(asked, saved))) {
            return Optional.of("it has no RtrId, and may be a resend of the saved return of the same amount."
                    + " If it is another, give it an RtrId");
        }
        var after = before.with(asked);
        if (before.undoes(whole()) || (after.returnedMinor() > whole() && !after.undoes(whole()))) {
            return Optional.of("its returns would exceed the transfer's amount");
        }
        return Optional.of("the transfer has " + mostOutcomes()
                        + " outcomes already, so only all the rest can be returned")
                .filter(_ -> history().entries().size() >= mostOutcomes() && !after.undoes(whole()));
    }

    /** One message holds no resend. */
    private boolean mayRepeat(PaymentOutcome asked, PaymentOutcome saved) {
        return saved.amountMinor() == asked.amountMinor()
                && (saved.message() == 0 || saved.message() != asked.message())
                && history().rejectionOf(saved).isEmpty();
    }

    private Verdict takeBack(Wish wish, List<PaymentOutcome> waiting) {
        var unsaved =
                waiting.stream().filter(asked -> asResend(asked).isEmpty()).toList();
        var meant = returnsMeantBy(wish, Stream.concat(history().returns(), unsaved.stream()));
        if (meant.isEmpty()) {
            return new Verdict.NoSuchReturn();
        } else if (!meant.stream().allMatch(meant.getFirst()::isOfSameReturn)) {
            return new Verdict.Contradicts(
                    "it fits several returns. Send it as JSON, with the id of the one that is meant");
        }
        var target = meant.getFirst();
        var first = history().rejectionOf(target);
        if (first.isPresent()) {
            return new Verdict.Resent(first.get());
        } else if (wish.ofCopy != Duplicates.Sign.NONE) {
            return new Verdict.Contradicts(wish.ofCopy.refusal(wish.reason, "return"));
        } else if (history().entries().size() >= 2 * mostOutcomes()) {
            return new Verdict.Contradicts("the transfer has " + 2 * mostOutcomes() + " outcomes already");
        }
        var rejection = outcome(wish, target.returnId(), target.amountMinor(), target.keptMinor(), target.message());
        if (!unsaved.contains(target)) {
            return withEffect(rejection);
        }
        // A node of format 6 may take any transfer with a return that was taken back as paid.
        return format < 7 && file.movement() != Movement.PAID
                ? new Verdict.Contradicts("that return waits for a second approval. Decline it")
                : new Verdict.Forestalls(target.asAsked().at(atMicros), rejection);
    }

    /** A status may state the payment's amount or the return's, which for a whole one may lack its charges. */
    private List<PaymentOutcome> returnsMeantBy(Wish wish, Stream<PaymentOutcome> returns) {
        var fitting = returns.filter(it -> mayBeOneMessage(it.message(), wish.message))
                .filter(it -> List.of(0L, whole(), it.amountMinor()).contains(wish.amountMinor)
                        || (it.amountMinor() == whole() && wish.amountMinor + it.keptMinor() == whole()))
                .toList();
        var named = fitting.stream().filter(wish::names).toList();
        if (named.isEmpty()) {
            return wish.lacksOwnId ? fitting : List.of();
        }
        return named.stream()
                .filter(it -> it.message() == named.getLast().message())
                .toList();
    }

    /** It pays if only by it the money of a stopped transfer counts as paid. */
    private Verdict withEffect(PaymentOutcome asked) {
        var before = history().tally();
        var after = before.with(asked);
        boolean undoes = (after.undoes(whole()) && !before.undoes(whole())) || turns(before, after, Movement.UNDONE);
        boolean pays = turns(before, after, Movement.PAID) && file.movementBy(Tally.NONE) != Movement.PAID;
        return new Verdict.New(asked.withEffect(undoes, pays ? whole() : 0));
    }

    private boolean turns(Tally before, Tally after, Movement into) {
        return file.movementBy(before) != into && file.movementBy(after) == into;
    }

    private PaymentOutcome outcome(Wish wish, String returnId, long amountMinor, long keptMinor, long message) {
        return new PaymentOutcome(
                file.transfer().id(),
                file.position(),
                wish.kind,
                returnId,
                amountMinor,
                wish.reason,
                false,
                by,
                atMicros,
                0,
                message,
                keptMinor);
    }

    private static boolean mayBeOneMessage(long one, long other) {
        return one == 0 || other == 0 || one == other;
    }

    /** A check that weighs the transfer reads them all. Before format 7, so does each reader of its file. */
    private int mostOutcomes() {
        return format < 7 ? 100 : 10_000;
    }

    private long whole() {
        return file.transfer().amountMinor();
    }

    private OutcomeHistory history() {
        return file.outcomes();
    }
}
