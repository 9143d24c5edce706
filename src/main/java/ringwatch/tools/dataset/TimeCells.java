package ringwatch.tools.dataset;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.NonValues;
import ringwatch.base.input.Times;
import ringwatch.base.input.Zones;
import ringwatch.base.model.Transfer;
import ringwatch.tools.dataset.ReadOptions.DateOrder;

/** Rewrites other spellings of a date and time of day as RFC 3339. */
public final class TimeCells {
    private static final String CLOCK = "(?:T|,? +)(?<h>\\d\\d?):(?<min>\\d\\d)(?::(?<s>\\d\\d)(?:[.,](?<f>\\d+))?)?"
            + "\\h*(?<half>[AP]M)?\\h*(?<zone>Z|UTC|GMT|(?<sign>[+-])(?<zh>\\d\\d)(?::?(?<zm>\\d\\d))?)?";
    private static final Pattern YEAR_FIRST = spelled("(?<y>\\d{4})[-/.](?<m>\\d\\d?)[-/.](?<d>\\d\\d?)");
    private static final Pattern DAY_THEN_NAME = spelled("(?<d>\\d\\d?)[ -](?<m>[A-Z]{3,9})[ -](?<y>\\d{4})");
    private static final Pattern NAME_THEN_DAY = spelled("(?<m>[A-Z]{3,9}) (?<d>\\d\\d?),? (?<y>\\d{4})");
    private static final Pattern WITH_ZONE_NAME = Pattern.compile(
            "(?i)(?<time>[^:]++:\\d\\d[\\d:.,]*+(?:\\h*[AP]M\\b)?+)\\h*+(?!(?:Z|UTC|GMT|[+-]\\d\\d(?::?\\d\\d)?)$)(?<zone>.+)");
    private static final Pattern LOCAL =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)[Tt ](\\d\\d:\\d\\d):\\d\\d(?:\\.\\d+)?");
    private static final Pattern COMPACT = Pattern.compile("^(\\d{4})(\\d\\d)(\\d\\d)T(\\d\\d)(\\d\\d)(\\d\\d)");
    private static final Pattern NUMBER = Pattern.compile("\\d{1,19}(?:\\.\\d{1,9})?");
    private static final Pattern CLOCK_ALONE = Pattern.compile("\\d\\d?:\\d\\d[^/-]*");
    private static final BigDecimal END_OF_1970 = BigDecimal.valueOf(365L * 24 * 3600 * 1_000_000);
    private static final long SECONDS_TO_2001 = 1_000_000_000;
    private static final int MAX_CHARS = 128;
    private static final int HALF_DAY_HOURS = 12;
    private static final int TO_SECONDS_CHARS = "2027-01-05T10:00:00".length();

    private final Dialect.Conventions conventions;
    private final ReadOptions options;
    private final ZoneId clustersZone;

    TimeCells(Dialect dialect, ZoneId clustersZone) {
        this.clustersZone = clustersZone;
        conventions = dialect.conventions();
        options = dialect.stated();
    }

    /** Leaves a plain offset, {@code Z}, {@code UTC} and {@code GMT}. */
    public static String withoutZoneName(String cell) {
        return zoned(cell).map(parts -> parts.group("time")).orElse(cell);
    }

    private static Optional<Matcher> zoned(String cell) {
        return isPlain(cell) || cell.length() > MAX_CHARS
                ? Optional.empty()
                : Optional.of(WITH_ZONE_NAME.matcher(cell.strip())).filter(Matcher::matches);
    }

    /** Safe on any thread. */
    String plain(String cell) {
        if (isPlain(cell)) {
            return cell;
        }
        return zoned(cell)
                .map(parts -> inZone(
                        rewrite(parts.group("time")),
                        "time",
                        options.meanings().zoneOf(parts.group("zone").replaceAll("^[(\\[](.*)[)\\]]$", "$1"))))
                .orElseGet(() -> rewrite(cell));
    }

    /** Gives a plain time that has no offset that of its row's zone, or else of the file's. */
    String inItsZone(String time, String rowsZone) {
        if (!rowsZone.isBlank() && !NonValues.isNone(rowsZone)) {
            return inZone(time, FileKind.TIME_ZONE, options.meanings().zoneOf(NonValues.unpadded(rowsZone)));
        }
        var zone = options.meanings().zones().get("");
        if (zone == null && !clustersZone.getRules().isFixedOffset()) {
            local(time).ifPresent(local -> requireOnce(local, clustersZone.getId()));
        }
        return zone == null ? time : inZone(time, "--zone", zone);
    }

    private static String inZone(String time, String field, String zone) {
        var local = local(time);
        local.ifPresent(it -> requireOnce(it, zone));
        try {
            return local.map(it -> time + Zones.offsetAt(it, field, zone)).orElse(time);
        } catch (BadInput e) {
            throw new BadInput(
                    e.getMessage() + ". Say which it is, as in --zone " + BadInput.shown(zone) + "=Europe/London");
        }
    }

    /** Empty unless it is a time with no offset. */
    private static Optional<LocalDateTime> local(String time) {
        var parts = LOCAL.matcher(time);
        try {
            return parts.matches()
                    ? Optional.of(LocalDateTime.parse(parts.group(1) + "T" + parts.group(2)))
                    : Optional.empty();
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }

    private static void requireOnce(LocalDateTime time, String zone) {
        if (Zones.repeats(time, zone)) {
            throw new BadInput("time", time.toString(), "its offset too, since clocks in " + zone + " showed it twice");
        }
    }

    private String rewrite(String cell) {
        var text = COMPACT.matcher(cell.strip()).replaceFirst("$1-$2-$3T$4:$5:$6");
        for (var spelling : new Pattern[] {YEAR_FIRST, DAY_THEN_NAME, NAME_THEN_DAY}) {
            var parts = spelling.matcher(text);
            if (parts.matches()) {
                return write(parts, month(parts.group("m")), number(parts, "d")).orElse(cell);
            }
        }
        var form = YearLast.DOTTED.fits(text) ? YearLast.DOTTED : YearLast.SLASHED;
        var parts = form.parts(text).orElse(null);
        if (parts == null) {
            return withoutDate(text).orElse(cell);
        }
        int first = YearLast.first(parts);
        int second = YearLast.second(parts);
        return (orderOf(text, form) == DateOrder.DMY ? write(parts, second, first) : write(parts, first, second))
                .orElse(cell);
    }

    private Optional<String> withoutDate(String text) {
        if (CLOCK_ALONE.matcher(text).matches()) {
            throw new BadInput("time", text, "a date too. If another column has it, give --column time=DATE+TIME");
        } else if (text.isEmpty() || NonValues.isNone(text) || isPlain(text)) {
            return Optional.empty();
        } else if (!NUMBER.matcher(text).matches()) {
            throw new BadInput(
                    "time",
                    text,
                    "a date with its whole year and a time of day, such as 2026-06-13 21:05 or 13 Jun 2026 9:05 PM CEST");
        }
        int power = options.timeUnit()
                .orElseThrow(() -> new BadInput(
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

    private DateOrder orderOf(String text, YearLast form) {
        if (!form.readsBothWays(text)) {
            return options.dateOrder().or(() -> form.shownBy(text)).orElse(DateOrder.DMY);
        }
        return (form == YearLast.DOTTED ? conventions.dottedOrder() : conventions.order())
                .orElseThrow(() -> new BadInput("time: in \"" + BadInput.shown(text)
                        + "\" the day or the month may come first. Give --date-order dmy or --date-order mdy"));
    }

    private static Optional<String> write(Matcher parts, int month, int day) {
        int hour = number(parts, "h");
        var half = parts.group("half");
        if (month < 1 || month > YearLast.MONTHS || (half != null && (hour < 1 || hour > HALF_DAY_HOURS))) {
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
    static boolean isPlain(String cell) {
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
