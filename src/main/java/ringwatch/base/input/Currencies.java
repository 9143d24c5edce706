package ringwatch.base.input;

import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The spellings that can mean only one currency. {@code $}, {@code £} and {@code Franc} are not among them. */
final class Currencies {
    private static final Map<String, List<String>> OTHER_NAMES = Map.of(
            "EUR", List.of("\u20ac"),
            "USD", List.of("US$"),
            "GBP", List.of("UKPOUND", "POUNDSTERLING", "STERLING"),
            "JPY", List.of("YEN"),
            "INR", List.of("\u20b9"));

    private Currencies() {}

    /** Takes its code or number in ISO 4217, or its English name. */
    static void require(Currency currency, String field, String text) {
        if (!text.equalsIgnoreCase(currency.getCurrencyCode())
                && !names(currency, Names.upperCaseWithoutSpaces(text.strip()))) {
            throw new BadInput(field, text, currency + ", the settlement currency");
        }
    }

    private static boolean names(Currency currency, String word) {
        var name = Names.upperCaseWithoutSpaces(currency.getDisplayName(Locale.ENGLISH));
        return List.of(currency.getCurrencyCode(), currency.getNumericCodeAsString(), name, name + "S")
                        .contains(word)
                || OTHER_NAMES
                        .getOrDefault(currency.getCurrencyCode(), List.of())
                        .contains(word);
    }
}
