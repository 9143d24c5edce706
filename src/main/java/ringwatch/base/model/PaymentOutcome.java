package ringwatch.base.model;

/**
 * What became of a payment, as its bank or the hub has said.
 *
 * @param transferPosition which of the transfers that have had the id it is about
 * @param returnId empty, as the amount is 0, unless it is a return or takes one back
 * @param reason a code such as {@code AC04}, or empty
 * @param undoes it undid the transfer when it was judged. Like {@code paysMinor}, this only tells the ledger whether it must wait.
 *     What became of the money follows from the other fields
 * @param paysMinor the transfer's amount, if someone other than its bank thereby says that a stopped transfer was paid. Else 0
 * @param message a {@linkplain Fingerprint#longDigest long digest} of the id of the pacs.004 that the return came in, or 0
 * @param keptMinor what a return states as charges, less what it adds as compensation
 */
public record PaymentOutcome(
        Name transfer,
        long transferPosition,
        Kind kind,
        String returnId,
        long amountMinor,
        String reason,
        boolean undoes,
        String by,
        long atMicros,
        @Since(6) long paysMinor,
        @Since(6) long message,
        @Since(7) long keptMinor) {
    /** The order is part of the stored format. */
    public enum Kind {
        SETTLED,
        REJECTED,
        RETURNED,
        /** It takes a return back: that money has stayed with the payee. */
        @Since(6)
        RETURN_REJECTED
    }

    public PaymentOutcome at(long micros) {
        return with(undoes, micros, paysMinor);
    }

    public PaymentOutcome withEffect(boolean isUndoing, long paidMinor) {
        return with(isUndoing, atMicros, paidMinor);
    }

    private PaymentOutcome with(boolean isUndoing, long micros, long paidMinor) {
        return new PaymentOutcome(
                transfer,
                transferPosition,
                kind,
                returnId,
                amountMinor,
                reason,
                isUndoing,
                by,
                micros,
                paidMinor,
                message,
                keptMinor);
    }

    /** Without its effect, which may be another by the time it counts. */
    public PaymentOutcome asAsked() {
        return withEffect(false, 0);
    }

    /** Whether it can be one that needs a second approval. */
    public boolean mayHaveToWait() {
        return undoes || paysMinor > 0;
    }

    /** Whether both are, or take back, one return. */
    public boolean isOfSameReturn(PaymentOutcome other) {
        return returnId.equals(other.returnId) && message == other.message;
    }
}
