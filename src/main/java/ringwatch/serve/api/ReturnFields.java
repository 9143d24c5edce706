package ringwatch.serve.api;

import java.math.BigDecimal;
import java.util.Currency;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Qualifier;
import ringwatch.base.input.Qualifier.Kind;

/** Looks in a return for a part that is given under another name than {@code amount}. That would be booked as the whole, for good. */
record ReturnFields(JsonRow row) {
    static final List<String> KNOWN =
            List.of("amount", "currency", "id", "outcome", "payee", "payer", "reason", "reference", "transfer");

    /** The parser refuses any value of these that is not plainly harmless. */
    private static final List<Kind> JUDGED = List.of(Kind.CURRENCY, Kind.STATE, Kind.EXPONENT, Kind.FACTOR);

    /** Digits, with any marks between them, and any sign or code of a currency beside them. */
    private static final Pattern NUMBER = Pattern.compile(
            "(?:\\p{L}{3} ?|[\\p{Sc} +-]*+)(?<digits>(?<lead>\\d{1,18}+)(?!\\d)[\\d.,' ]{0,40}+)(?:\\p{L}{3}|\\p{Sc})?");

    private static final Pattern PLAIN = Pattern.compile("\\d+(?:\\.\\d+)?");
    private static final Pattern DATE =
            Pattern.compile("(?:\\d{4}[./-]\\d\\d?[./-]\\d\\d?|\\d\\d?[./-]\\d\\d?[./-]\\d{4})(?:[T ][\\d:.,Z+-]+)?");

    /** For one with no {@code amount}. Any word could say that it is partial. */
    void requireNothingUnknown() {
        firstUnknown(text -> !DATE.matcher(text).matches()).ifPresent(name -> {
            throw JsonRow.unknownField(name, KNOWN);
        });
    }

    /** The field that could hold the part, if {@code amount} only repeats the transfer's. */
    Optional<String> rivalOf(long amountMinor, Currency currency) {
        var amount = BigDecimal.valueOf(amountMinor, currency.getDefaultFractionDigits());
        return firstUnknown(text -> text.equals(JsonRow.AN_ARRAY) || mayBePartOf(amount, text))
                .map(BadInput::shown);
    }

    /** It may be in minor units too. */
    private static boolean mayBePartOf(BigDecimal amount, String text) {
        var number = NUMBER.matcher(text);
        if (!number.matches() || DATE.matcher(text).matches()) {
            return false;
        }
        var digits = number.group("digits").strip();
        boolean isPlain = PLAIN.matcher(digits).matches();
        var least = new BigDecimal(isPlain ? digits : number.group("lead"));
        return !(isPlain && (least.signum() == 0 || least.compareTo(amount) == 0))
                && least.compareTo(new BigDecimal(amount.unscaledValue())) < 0;
    }

    private Optional<String> firstUnknown(Predicate<String> matters) {
        var judged = row.qualifiers().all().stream()
                .filter(field -> JUDGED.contains(field.kind()))
                .map(Qualifier::name)
                .collect(Collectors.toSet());
        return row.leaves()
                .filter(field -> !KNOWN.contains(field.getKey()) && !judged.contains(field.getKey()))
                .filter(field -> matters.test(field.getValue()))
                .map(Map.Entry::getKey)
                .min(String::compareTo);
    }
}
