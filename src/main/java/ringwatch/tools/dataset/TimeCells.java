package ringwatch.tools.dataset;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.Month;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Times;
import ringwatch.base.model.Transfer;
import ringwatch.tools.dataset.ReadOptions.DateOrder;
import ringwatch.tools.dataset.ReadOptions.EpochUnit;

/** Rewrites other spellings of a date and time of day as RFC 3339. Other text is left for the parser. */
final class TimeCells {
    private static final String CLOCK = "(?:T|,? +)(?<h>\\d\\d?):(?<min>\\d\\d)(?::(?<s>\\d\\d)(?:[.,](?<f>\\d+))?)?"
            + "\\h*(?<half>[AP]M)?\\h*(?<zone>Z|UTC|GMT|(?<sign>[+-])(?<zh>\\d\\d)(?::?(?<zm>\\d\\d))?)?";
    private static final Pattern YEAR_FIRST = spelled("(?<y>\\d{4})[-/.](?<m>\\d\\d?)[-/.](?<d>\\d\\d?)");
    private static final Pattern DOTTED = spelled("(?<a>\\d\\d?)\\.(?<b>\\d\\d?)\\.(?<y>\\d{4})");
    private static final Pattern DAY_THEN_NAME = spelled("(?<d>\\d\\d?)[ -](?<m>[A-Z]{3,9})[ -](?<y>\\d{4})");
    private static final Pattern NAME_THEN_DAY = spelled("(?<m>[A-Z]{3,9}) (?<d>\\d\\d?),? (?<y>\\d{4})");
    private static final Pattern EITHER_FIRST = spelled("(?<a>\\d\\d?)[-/](?<b>\\d\\d?)[-/](?<y>\\d{4})");
    private static final Pattern COMPACT = Pattern.compile("^(\\d{4})(\\d\\d)(\\d\\d)T(\\d\\d)(\\d\\d)(\\d\\d)");
    private static final Pattern NUMBER = Pattern.compile("\\d{1,19}(?:\\.\\d{1,9})?");
    private static final Pattern CLOCK_ALONE = Pattern.compile("\\d\\d?:\\d\\d[^/-]*");
    private static final BigDecimal END_OF_1970 = BigDecimal.valueOf(365L * 24 * 3600 * 1_000_000);
    private static final long SECONDS_TO_2001 = 1_000_000_000;
    private static final int MONTHS = 12;
    private static final int HALF_DAY_HOURS = 12;
    private static final int TO_SECONDS_CHARS = "2027-01-05T10:00:00".length();

    private final Spelling<DateOrder> order;

    /** Dates with dots have the day first, unless they themselves cast doubt on it or the user says otherwise. */
    private final Spelling<DateOrder> dottedOrder;

    private final Optional<EpochUnit> unit;

    TimeCells(ReadOptions options, Runnable learnAll) {
        order = new Spelling<>(options.dateOrder(), learnAll);
        dottedOrder = new Spelling<>(options.dateOrder(), learnAll);
        unit = options.timeUnit();
    }

    /** Gives the spelling for which the cell shows a convention, if any. */
    Optional<Spelling<?>> learn(String cell) {
        return shownBy(cell)
                .<Spelling<?>>map(order::shows)
                .or(() -> shownBy(DOTTED, cell).map(dottedOrder::shows));
    }

    /** Empty unless the date has slashes or dashes, and only one of its first two numbers can be a month. */
    static Optional<DateOrder> shownBy(String cell) {
        return shownBy(EITHER_FIRST, cell);
    }

    private static Optional<DateOrder> shownBy(Pattern spelling, String cell) {
        var parts = spelling.matcher(cell.strip());
        if (!parts.matches() || number(parts, "a") > MONTHS == number(parts, "b") > MONTHS) {
            return Optional.empty();
        }
        return Optional.of(number(parts, "a") > MONTHS ? DateOrder.DMY : DateOrder.MDY);
    }

    /** Whether it is a date with slashes or dashes, and the year last. */
    static boolean hasEitherFirst(String cell) {
        return EITHER_FIRST.matcher(cell.strip()).matches();
    }

    /** For such a date that reads both ways. */
    Optional<DateOrder> eitherFirstOrder() {
        return order.convention(Optional.empty());
    }

    /** Of a date with slashes or dashes. */
    static boolean readsBothWays(String cell) {
        var parts = EITHER_FIRST.matcher(cell.strip());
        return parts.matches() && readsBothWays(number(parts, "a"), number(parts, "b"));
    }

    private static boolean readsBothWays(int first, int second) {
        return first != second && first <= MONTHS && second <= MONTHS;
    }

    /** Whether every release takes the cell, with and without the option that only says what the file's first rows show. */
    boolean wasAlwaysTaken(String cell) {
        if (isPlain(cell)) {
            return true;
        }
        return DOTTED.matcher(cell.strip()).matches()
                ? !dottedOrder.hints().contains(DateOrder.MDY)
                : !(hasEitherFirst(cell) && order.isDisputed());
    }

    /** Safe on any thread. */
    String plain(String cell) {
        if (isPlain(cell)) {
            return cell;
        }
        var text = COMPACT.matcher(cell.strip()).replaceFirst("$1-$2-$3T$4:$5:$6");
        for (var spelling : new Pattern[] {YEAR_FIRST, DAY_THEN_NAME, NAME_THEN_DAY}) {
            var parts = spelling.matcher(text);
            if (parts.matches()) {
                return write(parts, month(parts.group("m")), number(parts, "d")).orElse(cell);
            }
        }
        boolean isDotted = DOTTED.matcher(text).matches();
        var parts = (isDotted ? DOTTED : EITHER_FIRST).matcher(text);
        if (!parts.matches()) {
            return withoutDate(text).orElse(cell);
        }
        int first = number(parts, "a");
        int second = number(parts, "b");
        return (dayFirst(text, isDotted, first, second) ? write(parts, second, first) : write(parts, first, second))
                .orElse(cell);
    }

    private Optional<String> withoutDate(String text) {
        if (CLOCK_ALONE.matcher(text).matches()) {
            throw new BadInput("time", text, "a date too. If another column has it, give --column time=DATE+TIME");
        } else if (!NUMBER.matcher(text).matches()) {
            return Optional.empty();
        }
        int power = unit.orElseThrow(() -> new BadInput(
                        "time",
                        text,
                        "a date and a time of day. If it counts from 1970, give --time-unit s, ms, us or ns"))
                .power;
        var micros = new BigDecimal(text).scaleByPowerOfTen(power);
        // A unit that is too fine puts every row in the first weeks of 1970, and one that is too coarse beyond 2199.
        boolean tooEarly = micros.compareTo(END_OF_1970) < 0 && new BigDecimal(text).longValue() >= SECONDS_TO_2001;
        if (tooEarly || micros.compareTo(BigDecimal.valueOf(Transfer.MAX_TIME_MICROS)) > 0) {
            throw new BadInput("time", text, "a time in the years 1971 to 2199. Check --time-unit");
        }
        return Optional.of(Times.format(micros.longValue()));
    }

    private boolean dayFirst(String text, boolean isDotted, int first, int second) {
        boolean bothWays = readsBothWays(first, second);
        var known = !bothWays ? order.stated() : isDotted ? dottedConvention() : eitherFirstOrder();
        if (known.isEmpty() && bothWays) {
            throw new BadInput("time: in \"" + BadInput.shown(text)
                    + "\" the day or the month may come first. Give --date-order dmy or --date-order mdy");
        }
        return known.map(DateOrder.DMY::equals).orElse(first > MONTHS);
    }

    /** A date with dots and the month first is as likely a slip as the file's way, so it settles nothing. */
    private Optional<DateOrder> dottedConvention() {
        return dottedOrder
                .stated()
                .or(() -> dottedOrder.convention(Optional.of(DateOrder.DMY)).filter(DateOrder.DMY::equals));
    }

    private static Optional<String> write(Matcher parts, int month, int day) {
        int hour = number(parts, "h");
        var half = parts.group("half");
        if (month < 1 || month > MONTHS || (half != null && (hour < 1 || hour > HALF_DAY_HOURS))) {
            return Optional.empty();
        }
        if (half != null) {
            hour = hour % HALF_DAY_HOURS + (half.equalsIgnoreCase("PM") ? HALF_DAY_HOURS : 0);
        }
        return Optional.of(parts.group("y") + "-" + twoDigits(month) + "-" + twoDigits(day) + "T" + twoDigits(hour)
                + ":" + parts.group("min") + ":" + requireNonNullElse(parts.group("s"), "00")
                + (parts.group("f") == null ? "" : "." + parts.group("f")) + zone(parts));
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
    private static boolean isPlain(String cell) {
        int length = cell.length();
        return length >= TO_SECONDS_CHARS
                && cell.charAt(4) == '-'
                && cell.charAt(13) == ':'
                && cell.charAt(16) == ':'
                && (length == TO_SECONDS_CHARS
                        || (cell.charAt(10) == 'T'
                                && cell.charAt(TO_SECONDS_CHARS) != ','
                                && (cell.endsWith("Z") || cell.charAt(length - 3) == ':')));
    }

    private static String twoDigits(int number) {
        return number < 10 ? "0" + number : Integer.toString(number);
    }

    private static int number(Matcher parts, String group) {
        return Integer.parseInt(parts.group(group));
    }

    private static Pattern spelled(String date) {
        return Pattern.compile(date + CLOCK, Pattern.CASE_INSENSITIVE);
    }
}
