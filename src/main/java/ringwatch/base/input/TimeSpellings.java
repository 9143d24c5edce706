package ringwatch.base.input;

import static java.util.Objects.requireNonNullElse;

import java.time.Month;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites other spellings of a date and time of day as RFC 3339. */
public final class TimeSpellings {
    private static final String CLOCK = "(?:T|,? +)(?<h>\\d\\d?):(?<min>\\d\\d)(?::(?<s>\\d\\d)(?:[.,](?<f>\\d+))?)?"
            + "\\h*(?<half>[AP]M)?\\h*(?<zone>Z|UTC|GMT|(?<sign>[+-])(?<zh>\\d\\d)(?::?(?<zm>\\d\\d))?)?";
    private static final Pattern YEAR_FIRST = spelled("(?<y>\\d{4})[-/.](?<m>\\d\\d?)[-/.](?<d>\\d\\d?)");
    private static final Pattern DAY_THEN_NAME = spelled("(?<d>\\d\\d?)[ -](?<m>[A-Z]{3,9})[ -](?<y>\\d{4})");
    private static final Pattern NAME_THEN_DAY = spelled("(?<m>[A-Z]{3,9}) (?<d>\\d\\d?),? (?<y>\\d{4})");
    private static final Pattern WITH_ZONE_NAME = Pattern.compile(
            "(?i)(?<time>[^:]++:\\d\\d[\\d:.,]*+(?:\\h*[AP]M\\b)?+)\\h*+(?!(?:Z|UTC|GMT|[+-]\\d\\d(?::?\\d\\d)?)$)(?<zone>.+)");
    private static final Pattern COMPACT = Pattern.compile("^(\\d{4})(\\d\\d)(\\d\\d)T(\\d\\d)(\\d\\d)(\\d\\d)");
    private static final int MAX_CHARS = 128;
    private static final int HALF_DAY_HOURS = 12;
    private static final int TO_SECONDS_CHARS = "2027-01-05T10:00:00".length();

    /** Says whether a date has its day first, or throws {@link BadInput}. */
    @FunctionalInterface
    public interface DayOrder {
        boolean isDayFirst(String text, YearLast form);
    }

    /** A time, and the name of a zone that stood behind it. */
    public record Zoned(String time, String zone) {}

    private TimeSpellings() {}

    /** Empty for a time with a plain offset, {@code Z}, {@code UTC}, {@code GMT} or nothing. */
    public static Optional<Zoned> zoned(String text) {
        return isPlain(text) || text.length() > MAX_CHARS
                ? Optional.empty()
                : Optional.of(WITH_ZONE_NAME.matcher(text.strip()))
                        .filter(Matcher::matches)
                        .map(parts -> new Zoned(
                                parts.group("time"), parts.group("zone").replaceAll("^[(\\[](.*)[)\\]]$", "$1")));
    }

    /** Empty if it is no such spelling. */
    public static Optional<String> rewrite(String given, DayOrder order) {
        if (given.strip().length() > MAX_CHARS) {
            return Optional.empty();
        }
        var text = COMPACT.matcher(given.strip()).replaceFirst("$1-$2-$3T$4:$5:$6");
        for (var spelling : new Pattern[] {YEAR_FIRST, DAY_THEN_NAME, NAME_THEN_DAY}) {
            var parts = spelling.matcher(text);
            if (parts.matches()) {
                return Optional.of(write(parts, month(parts.group("m")), number(parts, "d")));
            }
        }
        var form = YearLast.DOTTED.fits(text) ? YearLast.DOTTED : YearLast.SLASHED;
        return form.parts(text)
                .map(parts -> order.isDayFirst(text, form)
                        ? write(parts, YearLast.second(parts), YearLast.first(parts))
                        : write(parts, YearLast.first(parts), YearLast.second(parts)));
    }

    /** For a date that has no others beside it to show their order. */
    static boolean isDayFirstByItself(String text, YearLast form) {
        if (form == YearLast.SLASHED && form.readsBothWays(text)) {
            throw new BadInput("time", text, Times.A_TIME + ": here the day or the month may come first");
        }
        return form.showsDayFirst(text).orElse(true);
    }

    private static String write(Matcher parts, int month, int day) {
        int hour = number(parts, "h");
        var half = parts.group("half");
        if (month < 1 || month > YearLast.MONTHS || (half != null && (hour < 1 || hour > HALF_DAY_HOURS))) {
            throw new BadInput("time", parts.group(), Times.A_TIME);
        }
        if (half != null) {
            hour = hour % HALF_DAY_HOURS + (half.equalsIgnoreCase("PM") ? HALF_DAY_HOURS : 0);
        }
        return parts.group("y") + "-" + twoDigits(month) + "-" + twoDigits(day) + "T" + twoDigits(hour)
                + ":" + parts.group("min") + ":" + requireNonNullElse(parts.group("s"), "00")
                + (parts.group("f") == null ? "" : "." + parts.group("f")) + zone(parts);
    }

    private static String zone(Matcher parts) {
        if (parts.group("sign") == null) {
            return parts.group("zone") == null ? "" : "Z";
        }
        return parts.group("sign") + parts.group("zh") + ":" + requireNonNullElse(parts.group("zm"), "00");
    }

    /** 0 for a word that starts no English month. */
    private static int month(String text) {
        if (Character.isDigit(text.charAt(0))) {
            return Integer.parseInt(text);
        }
        return Arrays.stream(Month.values())
                .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
                .mapToInt(Month::getValue)
                .findAny()
                .orElse(0);
    }

    /** Spares nearly every row of a large file the patterns. */
    public static boolean isPlain(String cell) {
        int length = cell.length();
        return length >= TO_SECONDS_CHARS
                && cell.charAt(4) == '-'
                && cell.charAt(13) == ':'
                && cell.charAt(16) == ':'
                && (length == TO_SECONDS_CHARS
                        || (cell.charAt(10) == 'T'
                                && cell.charAt(TO_SECONDS_CHARS) != ','
                                && (cell.endsWith("Z")
                                        ? Character.isDigit(cell.charAt(length - 2))
                                        : cell.charAt(length - 3) == ':'
                                                && Character.isDigit(cell.charAt(length - 7)))));
    }

    private static String twoDigits(int number) {
        return number < 10 ? "0" + number : Integer.toString(number);
    }

    private static int number(Matcher parts, String group) {
        return Integer.parseInt(parts.group(group));
    }

    static Pattern spelled(String date) {
        return Pattern.compile(date + CLOCK, Pattern.CASE_INSENSITIVE);
    }
}
