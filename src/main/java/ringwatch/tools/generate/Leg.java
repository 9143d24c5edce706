package ringwatch.tools.generate;

/** A transfer in numbers alone, for work that has no use for IBANs and UUIDs. Accounts are numbered from 0. */
public record Leg(long payer, long payee, long amountMinor, long timeMicros) {
    Leg at(long micros) {
        return new Leg(payer, payee, amountMinor, micros);
    }
}
