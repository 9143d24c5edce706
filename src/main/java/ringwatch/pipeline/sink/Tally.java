package ringwatch.pipeline.sink;

import ringwatch.base.model.PaymentOutcome;

/**
 * What a payment's outcomes add up to, in whichever order they came. A return that was taken back leaves no trace here.
 *
 * @param returnedMinor of the returns that stand
 * @param keptMinor their charges, less their compensation
 */
public record Tally(boolean isRejected, boolean isSettled, long returnedMinor, long keptMinor) {
    public static final Tally NONE = new Tally(false, false, 0, 0);

    public Tally with(PaymentOutcome outcome) {
        return switch (outcome.kind()) {
            case SETTLED -> new Tally(isRejected, true, returnedMinor, keptMinor);
            case REJECTED -> new Tally(true, isSettled, returnedMinor, keptMinor);
            case RETURNED -> adding(outcome.amountMinor(), outcome.keptMinor());
            case RETURN_REJECTED -> adding(-outcome.amountMinor(), -outcome.keptMinor());
        };
    }

    /** Whether a transfer of this amount is rejected, or returned in full. Charges may have been deducted, or only stated. */
    public boolean undoes(long wholeMinor) {
        return isRejected
                || returnedMinor == wholeMinor
                || (returnedMinor > 0 && returnedMinor + keptMinor == wholeMinor);
    }

    /** Only a return can be taken back. */
    public boolean isFinal() {
        return isRejected || isSettled;
    }

    private Tally adding(long returned, long kept) {
        return new Tally(isRejected, isSettled, returnedMinor + returned, keptMinor + kept);
    }
}
