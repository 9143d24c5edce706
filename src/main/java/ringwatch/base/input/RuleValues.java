package ringwatch.base.input;

import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Currency;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Rules.Unit;

/** The values of the rules, as users write them and are shown them. */
public final class RuleValues {
    private static final List<String> POLICIES = List.of("strict", "graded");
    private static final List<String> RESOLUTIONS = List.of("release", "reject");
    private static final Duration MAX_DURATION = Duration.ofDays(1_000_000);

    private RuleValues() {}

    /** Whether null is a value: no window, no amount or no expiry. */
    public static boolean takesNull(Unit unit) {
        return unit == Unit.WINDOW || unit == Unit.AMOUNT || unit == Unit.DEADLINE || unit == Unit.RESOLUTION;
    }

    /** What is accepted, besides null. */
    public static String expected(Unit unit) {
        return switch (unit) {
            case WINDOW, DURATION, DEADLINE -> "a positive ISO 8601 duration in days or less, such as P2D or PT90M";
            case AMOUNT -> Amounts.AN_AMOUNT;
            case LEGS -> "a number from 2 to " + Rules.MAX_LEGS;
            case TRANSFERS -> "a number from 0 to " + Rules.MAX_BUSY_LIMIT;
            case SWITCH -> "true or false";
            case POLICY -> "graded or strict";
            case RESOLUTION -> "release or reject";
        };
    }

    public static long parse(Rules.Field field, @Nullable String text, Currency currency) {
        var unit = field.unit();
        var name = field.label();
        if (text == null && takesNull(unit)) {
            return unit == Unit.WINDOW ? Rules.NO_WINDOW : 0;
        }
        var given = String.valueOf(text);
        return switch (unit) {
            case WINDOW, DURATION, DEADLINE -> micros(name, given, unit);
            case AMOUNT -> amount(name, given, currency);
            case LEGS -> within(2, number(given), Rules.MAX_LEGS, field, given);
            case TRANSFERS -> within(0, number(given), Rules.MAX_BUSY_LIMIT, field, given);
            case SWITCH -> EventParser.bool(name, given) ? 1 : 0;
            case POLICY -> within(0, POLICIES.indexOf(given), 1, field, given);
            case RESOLUTION -> within(1, RESOLUTIONS.indexOf(given) + 1, 2, field, given);
        };
    }

    /** People type these, and to many 10.000 is ten thousand. */
    static long amount(String name, String given, Currency currency) {
        int decimals = currency.getDefaultFractionDigits();
        if (decimals < 3 && given.strip().matches(".*\\.\\d{3}")) {
            throw new BadInput(
                    name, given, "an amount with at most " + decimals + " decimals, and no mark between thousands");
        }
        return Amounts.parse(name, given, currency);
    }

    /** As JSON has it: a text, a number, a truth value or null. */
    public static @Nullable Object shown(Rules.Field field, Rules rules, Currency currency) {
        long value = rules.get(field);
        return switch (field.unit()) {
            case WINDOW, DURATION -> window(value);
            case DEADLINE -> value == 0 ? null : window(value);
            case RESOLUTION -> value == 0 ? null : RESOLUTIONS.get((int) value - 1);
            case AMOUNT -> value == Rules.NO_AMOUNT ? null : Amounts.format(value, currency);
            case LEGS, TRANSFERS -> value;
            case SWITCH -> value != 0;
            case POLICY -> POLICIES.get((int) value);
        };
    }

    public static long windowMicros(String name, @Nullable String text) {
        return text == null ? Rules.NO_WINDOW : micros(name, text, Unit.WINDOW);
    }

    public static long durationMicros(String name, String text) {
        return micros(name, text, Unit.DURATION);
    }

    public static @Nullable String window(long micros) {
        return micros == Rules.NO_WINDOW
                ? null
                : Duration.of(micros, ChronoUnit.MICROS).toString();
    }

    private static long micros(String name, String text, Unit unit) {
        try {
            var duration = Duration.parse(text);
            long micros = TimeUnit.MICROSECONDS.convert(duration);
            if (micros <= 0 || text.contains("-") || duration.compareTo(MAX_DURATION) > 0) {
                throw refusal(name, text, unit);
            }
            return micros;
        } catch (DateTimeParseException _) {
            throw refusal(name, text, unit);
        }
    }

    private static int number(String text) {
        return text.matches("[1-9]?[0-9]") ? Integer.parseInt(text) : -1;
    }

    private static int within(int least, int value, int most, Rules.Field field, String text) {
        if (value < least || value > most) {
            throw refusal(field.label(), text, field.unit());
        }
        return value;
    }

    private static BadInput refusal(String name, String text, Unit unit) {
        return new BadInput(name, text, expected(unit) + (takesNull(unit) ? ", or null" : ""));
    }
}
