package ringwatch.base.model;

/**
 * A transfer that may be stored again in another id space, as a history's {@code T1} and as its bank's {@code NAME:T1}. Where amounts
 * are added up, the two count once. See journal/history-and-id-spaces.md.
 */
public record Twin(Transfer transfer, boolean isImported) {
    public boolean isOnePaymentWith(Twin other) {
        return givesWayTo(other) || other.givesWayTo(this);
    }

    /** Of two twins the live one counts, or else the bank's. */
    public boolean givesWayTo(Twin other) {
        return isImported
                && (isBanksCopy(other.transfer, transfer)
                        || (!other.isImported && isBanksCopy(transfer, other.transfer)));
    }

    private static boolean isBanksCopy(Transfer banks, Transfer hubs) {
        return banks.amountMinor() == hubs.amountMinor()
                && banks.payer().equals(hubs.payer())
                && banks.payee().equals(hubs.payee())
                && Subject.inHubsSpace(banks.id()).filter(hubs.id()::equals).isPresent()
                && (banks.stamped()
                        || hubs.stamped()
                        || banks.timeMicros() == hubs.timeMicros()
                        || banks.givenMicros() == hubs.givenMicros());
    }
}
