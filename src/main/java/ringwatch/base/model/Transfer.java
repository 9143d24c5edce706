package ringwatch.base.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One payment.
 *
 * @param id as the hub sees it: {@code NAME:T1} for bank NAME's {@code T1}
 * @param timeMicros since 1970 UTC. If {@code stamped}, it is 0 until the transfer is saved
 * @param stamped the sender gave no time, so the cluster does
 * @param fingerprint null for {@link Fingerprint#NONE}
 * @param reading null for {@link Reading#PLAIN}
 */
public record Transfer(
        Name id,
        Name payer,
        Name payee,
        long amountMinor,
        long timeMicros,
        boolean stamped,
        @Nullable String payeeCountry,
        @Since(4) @Nullable Fingerprint fingerprint,
        @Unstored @Nullable Reading reading) {
    /** Amounts lie below 10^15 in a currency of at most three decimals, so five times one fits a long. */
    public static final long MAX_AMOUNT_MINOR = 999_999_999_999_999_999L;

    /** The last microsecond of 2199. */
    public static final long MAX_TIME_MICROS = 7_258_118_399_999_999L;

    public Transfer {
        if (amountMinor <= 0 || amountMinor > MAX_AMOUNT_MINOR || timeMicros < 0 || timeMicros > MAX_TIME_MICROS) {
            throw new IllegalArgumentException("Amount or time out of range: " + amountMinor + ", " + timeMicros);
        }
        if (payeeCountry != null && KeyInCountry.isIn(payeeCountry)) {
            fingerprint = KeyInCountry.fingerprint(payeeCountry);
            payeeCountry = KeyInCountry.country(payeeCountry);
        }
    }

    /** One that is no more than its fields. */
    public Transfer(
            Name id,
            Name payer,
            Name payee,
            long amountMinor,
            long timeMicros,
            boolean stamped,
            @Nullable String payeeCountry) {
        this(id, payer, payee, amountMinor, timeMicros, stamped, payeeCountry, null, null);
    }

    public Fingerprint print() {
        return fingerprint == null ? Fingerprint.NONE : fingerprint;
    }

    public Reading asRead() {
        return reading == null ? Reading.PLAIN : reading;
    }

    public Transfer with(Fingerprint print, Reading asRead) {
        return new Transfer(
                id,
                payer,
                payee,
                amountMinor,
                timeMicros,
                stamped,
                payeeCountry,
                print.equals(Fingerprint.NONE) ? null : print,
                asRead);
    }

    public Transfer stampedAt(long micros) {
        return new Transfer(id, payer, payee, amountMinor, micros, true, payeeCountry, fingerprint, null);
    }

    public Transfer between(Name otherPayer, Name otherPayee) {
        return new Transfer(
                id, otherPayer, otherPayee, amountMinor, timeMicros, stamped, payeeCountry, fingerprint, reading);
    }

    public Transfer inCountry(String country) {
        return new Transfer(id, payer, payee, amountMinor, timeMicros, stamped, country, fingerprint, reading);
    }

    public Transfer under(Name otherId) {
        return new Transfer(
                otherId, payer, payee, amountMinor, timeMicros, stamped, payeeCountry, fingerprint, reading);
    }

    /** Marks it, if it has a UETR, as one that may be stored in another letter case than it came in. */
    public Transfer respelt() {
        return with(print().respelt(), asRead());
    }

    /** Whether this is surely the transfer {@code first} sent again. */
    public boolean repeats(Transfer first) {
        return match(first) == Match.SAME;
    }

    public Match match(Transfer first) {
        // A first transfer with no key fits all of a message's payments that look alike, but is at most one of them.
        boolean isTaken = asRead().followsItsLike() && !first.print().hasKey();
        return hasValuesOf(first) && hasTimeOf(first) && !isTaken ? print().match(first.print()) : Match.OTHER;
    }

    /** All of its fields but the time. */
    public boolean hasValuesOf(Transfer first) {
        return id.equals(first.id)
                && payer.equals(first.payer)
                && payee.equals(first.payee)
                && amountMinor == first.amountMinor
                && Objects.equals(payeeCountry, first.payeeCountry);
    }

    /** With no key, it may also be a copy of what the API shows of the first. */
    private boolean hasTimeOf(Transfer first) {
        if (stamped) {
            return first.stamped;
        }
        return asRead().resendTime() == Reading.ResendTime.ANY
                || givenMicros() == first.givenMicros()
                || (timeMicros == first.timeMicros && !print().hasKey());
    }

    /** Its time as its sender wrote it, without what its place in a message added. */
    public long givenMicros() {
        return timeMicros - print().offsetMicros();
    }

    /** A payment to the payer's own account is valid, but is no leg and no step. */
    public boolean isLeg() {
        return !payer.equals(payee);
    }
}
