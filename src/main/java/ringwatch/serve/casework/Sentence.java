package ringwatch.serve.casework;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import ringwatch.base.model.Transfer;

/** Says in one plain sentence why an alert was raised. */
public final class Sentence {
    private Sentence() {}

    public static String of(CaseFile.Exhibit exhibit, Currency currency) {
        return exhibit.isWhole()
                ? Explanation.of(exhibit).summary(exhibit, currency)
                : "%s was sent. Transfers that the alert cites have outlived the retention."
                        .formatted(money(exhibit.subject().transfer(), currency));
    }

    static String money(Transfer transfer, Currency currency) {
        return money(transfer.amountMinor(), currency);
    }

    static String money(long amountMinor, Currency currency) {
        return money(BigInteger.valueOf(amountMinor), currency);
    }

    /** Whole amounts have no decimals. */
    static String money(BigInteger amountMinor, Currency currency) {
        var amount = new BigDecimal(amountMinor, currency.getDefaultFractionDigits());
        int decimals = amount.stripTrailingZeros().scale() > 0 ? amount.scale() : 0;
        return String.format(Locale.ROOT, "%,." + decimals + "f %s", amount, currency);
    }

    static String span(List<Transfer> legs) {
        return span(legs.getLast().timeMicros() - legs.getFirst().timeMicros());
    }

    /** In the largest unit of which there are at least two. */
    static String span(long micros) {
        for (var unit : List.of(TimeUnit.DAYS, TimeUnit.HOURS, TimeUnit.MINUTES, TimeUnit.SECONDS)) {
            if (micros >= unit.toMicros(2)) {
                return Math.round((double) micros / unit.toMicros(1)) + " "
                        + unit.name().toLowerCase(Locale.ROOT);
            }
        }
        return "under 2 seconds";
    }

    static String count(int number, String noun) {
        return number + " " + noun + (number == 1 ? "" : "s");
    }
}
