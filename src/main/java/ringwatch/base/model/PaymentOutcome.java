package ringwatch.base.model;

/**
 * What became of a payment, as its bank or the hub has said.
 *
 * @param transferPosition which of the transfers that have had the id it is about
 * @param returnId empty, as the amount is 0, unless it is a return
 * @param reason a code such as {@code AC04}, or empty
 * @param undoes with it the transfer is rejected, or returned in full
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
        long atMicros) {
    /** The order is part of the stored format. */
    public enum Kind {
        SETTLED,
        REJECTED,
        RETURNED
    }

    public PaymentOutcome at(long micros) {
        return new PaymentOutcome(transfer, transferPosition, kind, returnId, amountMinor, reason, undoes, by, micros);
    }
}
