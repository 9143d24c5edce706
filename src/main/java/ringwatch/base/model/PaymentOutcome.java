package ringwatch.base.model;

/**
 * What became of a payment, as its bank or the hub has said.
 *
 * @param transferPosition which of the transfers that have had the id it is about
 * @param returnId empty, as the amount is 0, unless it is a return
 * @param reason a code such as {@code AC04}, or empty
 * @param undoes with it the transfer is rejected, or returned in full
 * @param paysMinor the transfer's amount, if someone other than its bank thereby says that a stopped transfer was paid. Else 0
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
        @Since(6) long paysMinor) {
    /** The order is part of the stored format. */
    public enum Kind {
        SETTLED,
        REJECTED,
        RETURNED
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
        this(transfer, transferPosition, kind, returnId, amountMinor, reason, undoes, by, atMicros, 0);
    }

    public PaymentOutcome at(long micros) {
        return new PaymentOutcome(
                transfer, transferPosition, kind, returnId, amountMinor, reason, undoes, by, micros, paysMinor);
    }

    public PaymentOutcome paying(long minor) {
        return new PaymentOutcome(
                transfer, transferPosition, kind, returnId, amountMinor, reason, undoes, by, atMicros, minor);
    }

    /** Whether it can be one that needs a second approval. */
    public boolean mayHaveToWait() {
        return undoes || paysMinor > 0;
    }
}
