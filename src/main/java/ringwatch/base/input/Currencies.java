package ringwatch.base.input;

import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The spellings that can mean only one currency. {@code $}, {@code £} and {@code Franc} are not among them. */
public final class Currencies {
    /** Of today's currencies. {@code ALL} is more often a word. */
    private static final Set<String> CODES = Stream.of(Locale.getISOCountries())
            .flatMap(country -> Stream.ofNullable(Currency.getInstance(Locale.of("", country))))
            .map(Currency::getCurrencyCode)
            .filter(code -> !code.equals("ALL"))
            .collect(Collectors.toUnmodifiableSet());

    private static final Set<String> OTHER_UNITS = NonValues.words("EURO EUROS YEN BTC ETH USDT USDC");
    private static final Set<String> SCALES = NonValues.words("CENT CENTS PENCE MINOR MINORUNITS THOUSANDS MILLIONS");

    private static final Map<String, List<String>> OTHER_NAMES = Map.of(
            "EUR", List.of("\u20ac"),
            "USD", List.of("US$"),
            "GBP", List.of("UKPOUND", "POUNDSTERLING", "STERLING"),
            "JPY", List.of("YEN"),
            "INR", List.of("\u20b9"));

    private static final Pattern SIGN = Pattern.compile("\\p{Lu}{0,2}\\p{Sc}");

    private Currencies() {}

    /** Such as {@code $} or {@code R$}. */
    public static boolean isSign(String word) {
        return SIGN.matcher(word).matches();
    }

    /** Whether a word in upper case is a currency's code, or another unit in which money is counted. */
    public static boolean isUnit(String word) {
        return CODES.contains(word) || OTHER_UNITS.contains(word);
    }

    /** Whether a word in upper case is a part or a multiple of a currency's unit. */
    public static boolean isScale(String word) {
        return SCALES.contains(word);
    }

    /** Takes its code or number in ISO 4217, or its English name. */
    static void require(Currency currency, String field, String text) {
        if (!text.equalsIgnoreCase(currency.getCurrencyCode())
                && spellings(currency).noneMatch(Names.upperCaseWithoutSpaces(text.strip())::equals)) {
            throw new BadInput(field, text, currency + ", the settlement currency");
        }
    }

    private static Stream<String> spellings(Currency currency) {
        var name = Names.upperCaseWithoutSpaces(currency.getDisplayName(Locale.ENGLISH));
        return Stream.concat(
                Stream.of(currency.getCurrencyCode(), currency.getNumericCodeAsString(), name, name + "S"),
                OTHER_NAMES.getOrDefault(currency.getCurrencyCode(), List.of()).stream());
    }
}
