package ringwatch.base.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One payment.
 *
 * @param id as the hub sees it: {@code NAME:T1} for bank NAME's {@code T1}
 * @param timeMicros since 1970 UTC. If {@code stamped}, it is 0 until the transfer is saved
 * @param stamped the sender gave no time, so the cluster does
 * @param countryAndKey the payee's country, if any, and then perhaps a space and the {@linkplain #withResendKey resend key}.
 *     The stored format has no other room for that
 * @param resend how the first transfer may differ, if this is a resend. Null if only by having no key
 */
public record Transfer(
        Name id,
        Name payer,
        Name payee,
        long amountMinor,
        long timeMicros,
        boolean stamped,
        @Nullable String countryAndKey,
        @Unstored @Nullable Resend resend) {
    /** Amounts lie below 10^15 in a currency of at most three decimals, so five times one fits a long. */
    public static final long MAX_AMOUNT_MINOR = 999_999_999_999_999_999L;

    /** The last microsecond of 2199. */
    public static final long MAX_TIME_MICROS = 7_258_118_399_999_999L;

    private static final int KEY_BYTES = 6;

    public Transfer {
        if (amountMinor <= 0 || amountMinor > MAX_AMOUNT_MINOR || timeMicros < 0 || timeMicros > MAX_TIME_MICROS) {
            throw new IllegalArgumentException("Amount or time out of range: " + amountMinor + ", " + timeMicros);
        }
    }

    /** One whose resend must give the same time. */
    public Transfer(
            Name id,
            Name payer,
            Name payee,
            long amountMinor,
            long timeMicros,
            boolean stamped,
            @Nullable String payeeCountry) {
        this(id, payer, payee, amountMinor, timeMicros, stamped, payeeCountry, null);
    }

    public @Nullable String payeeCountry() {
        int space = countryAndKey == null ? -1 : countryAndKey.indexOf(' ');
        return countryAndKey == null || space < 0
                ? countryAndKey
                : space == 0 ? null : countryAndKey.substring(0, space);
    }

    /** Two transfers that both have such a text are the same only if it is equal. Only a digest of it is kept. */
    public Transfer withResendKey(String text) {
        var digest = Arrays.copyOf(Digests.sha256().digest(text.getBytes(UTF_8)), KEY_BYTES);
        var both = Objects.requireNonNullElse(payeeCountry(), "") + " "
                + Base64.getEncoder().encodeToString(digest);
        return new Transfer(id, payer, payee, amountMinor, timeMicros, stamped, both, resend);
    }

    private @Nullable String key() {
        int space = countryAndKey == null ? -1 : countryAndKey.indexOf(' ');
        return countryAndKey == null || space < 0 ? null : countryAndKey.substring(space + 1);
    }

    public Transfer stampedAt(long micros) {
        return new Transfer(id, payer, payee, amountMinor, micros, true, countryAndKey);
    }

    public Transfer between(Name otherPayer, Name otherPayee) {
        return new Transfer(id, otherPayer, otherPayee, amountMinor, timeMicros, stamped, countryAndKey, resend);
    }

    /** Whether this is the transfer {@code first} sent again, rather than another one under its id. */
    public boolean repeats(Transfer first) {
        return id.equals(first.id)
                && payer.equals(first.payer)
                && payee.equals(first.payee)
                && amountMinor == first.amountMinor
                && (hasTimeOf(first) || hasKeylessTimeOf(first))
                && Objects.equals(payeeCountry(), first.payeeCountry())
                && hasKeyOf(first);
    }

    private boolean hasKeyOf(Transfer first) {
        if (key() == null) {
            return true;
        }
        return first.key() == null ? resend == null || !resend.needsKey() : Objects.equals(key(), first.key());
    }

    private boolean hasTimeOf(Transfer first) {
        return stamped
                ? first.stamped
                : first.timeMicros >= earliestFirstMicros() && first.timeMicros <= latestFirstMicros();
    }

    private boolean hasKeylessTimeOf(Transfer first) {
        var times = resend == null ? null : resend.keylessTimes();
        return times != null && first.key() == null && times.includes(first.timeMicros);
    }

    /** No transfer that this one repeats has an earlier time, but for {@link Resend#keylessTimes}. */
    public long earliestFirstMicros() {
        return stamped ? 0 : timeMicros + (resend == null ? 0 : Math.max(resend.fromMicros(), -MAX_TIME_MICROS));
    }

    /** No transfer that this one repeats has a later time, but for {@link Resend#keylessTimes}. */
    public long latestFirstMicros() {
        return stamped
                ? MAX_TIME_MICROS
                : timeMicros + (resend == null ? 0 : Math.min(resend.toMicros(), MAX_TIME_MICROS));
    }

    /** A payment to the payer's own account is valid, but is no leg and no step. */
    public boolean isLeg() {
        return !payer.equals(payee);
    }
}
