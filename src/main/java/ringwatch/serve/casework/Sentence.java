package ringwatch.serve.casework;

import java.math.BigDecimal;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import ringwatch.base.model.Transfer;

/** Says in one plain sentence why an alert was raised. */
public final class Sentence {
    private Sentence() {}

    public static String of(CaseFile.Exhibit exhibit, Currency currency) {
        var evidence = exhibit.alert().evidence();
        var legs = exhibit.legs().stream().map(TransferFile::transfer).toList();
        var paid = money(exhibit.subject().transfer(), currency);
        if (!exhibit.isWhole()) {
            return "%s was sent. Transfers that the alert cites have outlived the retention.".formatted(paid);
        }
        return switch (evidence.kind()) {
            case RING ->
                "%s left an account and %s came back through %s in %s."
                        .formatted(
                                money(legs.getFirst(), currency),
                                money(legs.getLast(), currency),
                                count(legs.size() - 1, "other account"),
                                span(legs));
            case HIGH_RISK_FLOW ->
                "%s left an account and %s reached a high-risk country through %s in %s."
                        .formatted(
                                money(legs.getFirst(), currency),
                                paid,
                                count(legs.size() - 1, "other account"),
                                span(legs));
            case MULE ->
                "%s was sent to %s, which was flagged as a mule."
                        .formatted(paid, evidence.accounts().getFirst());
            case NEAR_MULE ->
                "%s was sent to an account %s from the mule %s."
                        .formatted(
                                paid,
                                count(evidence.accounts().size() - 1, "step"),
                                evidence.accounts().getLast());
            case REPORT ->
                "%s was sent to %s, and has been reported as fraud."
                        .formatted(paid, evidence.accounts().getLast());
            case TIMEOUT -> throw new IllegalStateException("A timeout raises no alert");
        };
    }

    private static String money(Transfer transfer, Currency currency) {
        return money(transfer.amountMinor(), currency);
    }

    /** Whole amounts have no decimals. */
    static String money(long amountMinor, Currency currency) {
        var amount = BigDecimal.valueOf(amountMinor, currency.getDefaultFractionDigits());
        int decimals = amount.stripTrailingZeros().scale() > 0 ? amount.scale() : 0;
        return String.format(Locale.ROOT, "%,." + decimals + "f %s", amount, currency);
    }

    private static String span(List<Transfer> legs) {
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
