package ringwatch.base.model;

/**
 * What became of a payment, as its bank or the hub has said.
 *
 * @param transferPosition which of the transfers that have had the id it is about
 * @param returnId empty, as the amount is 0, unless it is a return or takes one back
 * @param reason a code such as {@code AC04}, or empty
 * @param undoes with it the transfer is rejected, or returned in full
 * @param paysMinor the transfer's amount, if someone other than its bank thereby says that a stopped transfer was paid. Else 0
 * @param message a {@linkplain Fingerprint#longDigest long digest} of the id of the pacs.004 that the return came in, or 0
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
        @Since(6) long message) {
    /** The order is part of the stored format. */
    public enum Kind {
        SETTLED,
        REJECTED,
        RETURNED,
        /** It takes a return back: that money has stayed with the payee. */
        @Since(6)
        RETURN_REJECTED
    }

    public PaymentOutcome(
            Name transfer,
            long transferPosition,
            Kind kind,
            String returnId,
            long amountMinor,
            String reason,
            boolean undoes,
            String by,
            long atMicros) {
        this(transfer, transferPosition, kind, returnId, amountMinor, reason, undoes, by, atMicros, 0, 0);
    }

    public PaymentOutcome at(long micros) {
        return new PaymentOutcome(
                transfer,
                transferPosition,
                kind,
                returnId,
                amountMinor,
                reason,
                undoes,
                by,
                micros,
                paysMinor,
                message);
    }

    public PaymentOutcome paying(long minor) {
        return new PaymentOutcome(
                transfer, transferPosition, kind, returnId, amountMinor, reason, undoes, by, atMicros, minor, message);
    }

    /** Whether it can be one that needs a second approval. */
    public boolean mayHaveToWait() {
        return undoes || paysMinor > 0;
    }

    /** What it adds to the money that has gone back to the payer. */
    public long returnedMinor() {
        return kind == Kind.RETURN_REJECTED ? -amountMinor : amountMinor;
    }
}
