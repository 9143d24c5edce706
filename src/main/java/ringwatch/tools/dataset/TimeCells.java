package ringwatch.tools.dataset;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Optional;
import java.util.regex.Pattern;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.NonValues;
import ringwatch.base.input.TimeSpellings;
import ringwatch.base.input.Times;
import ringwatch.base.input.YearLast;
import ringwatch.base.input.Zones;
import ringwatch.base.model.Transfer;
import ringwatch.tools.dataset.ReadOptions.DateOrder;

/** Rewrites a file's times as RFC 3339, by what its dialect and options say of dates, zones and numbers. */
public final class TimeCells {
    private static final Pattern LOCAL =
            Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)[Tt ](\\d\\d:\\d\\d):\\d\\d(?:\\.\\d+)?");
    private static final Pattern NUMBER = Pattern.compile("\\d{1,19}(?:\\.\\d{1,9})?");
    private static final Pattern CLOCK_ALONE = Pattern.compile("\\d\\d?:\\d\\d[^/-]*");
    private static final BigDecimal END_OF_1970 = BigDecimal.valueOf(365L * 24 * 3600 * 1_000_000);
    private static final long SECONDS_TO_2001 = 1_000_000_000;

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
        return TimeSpellings.zoned(cell).map(TimeSpellings.Zoned::time).orElse(cell);
    }

    /** Empty unless only one of its first two numbers can be a month. */
    public static Optional<DateOrder> orderShownBy(YearLast form, String cell) {
        return form.showsDayFirst(cell).map(isDayFirst -> isDayFirst ? DateOrder.DMY : DateOrder.MDY);
    }

    /** Safe on any thread. */
    String plain(String cell) {
        if (TimeSpellings.isPlain(cell)) {
            return cell;
        }
        return TimeSpellings.zoned(cell)
                .map(it -> inZone(rewrite(it.time()), "time", options.meanings().zoneOf(it.zone())))
                .orElseGet(() -> rewrite(cell));
    }

    /** Gives a plain time that has no offset that of its row's zone, or else of the file's. */
    String inItsZone(String time, String rowsZone) {
        if (!NonValues.isAbsent(FileKind.TIME_ZONE, rowsZone)) {
            return inZone(time, FileKind.TIME_ZONE, options.meanings().zoneOf(NonValues.unpadded(rowsZone)));
        }
        var zone = options.meanings().zones().get("");
        if (zone == null && !clustersZone.getRules().isFixedOffset()) {
            local(time).ifPresent(local -> Zones.onlyOffset(clustersZone, local));
        }
        return zone == null ? time : inZone(time, "--zone", zone);
    }

    private static String inZone(String time, String field, String zone) {
        return local(time)
                .map(local -> time + Zones.onlyOffset(named(field, zone, local), local))
                .orElse(time);
    }

    private static ZoneId named(String field, String zone, LocalDateTime time) {
        try {
            return Zones.named(field, zone, time);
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

    private String rewrite(String cell) {
        return TimeSpellings.rewrite(cell, (text, form) -> orderOf(text, form) == DateOrder.DMY)
                .or(() -> withoutDate(cell.strip()))
                .orElse(cell);
    }

    private Optional<String> withoutDate(String text) {
        if (CLOCK_ALONE.matcher(text).matches()) {
            throw new BadInput("time", text, "a date too. If another column has it, give --column time=DATE+TIME");
        } else if (text.isEmpty() || NonValues.isNone(text) || TimeSpellings.isPlain(text)) {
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
            return options.dateOrder().or(() -> orderShownBy(form, text)).orElse(DateOrder.DMY);
        }
        return (form == YearLast.DOTTED ? conventions.dottedOrder() : conventions.order())
                .orElseThrow(() -> new BadInput("time: in \"" + BadInput.shown(text)
                        + "\" the day or the month may come first. Give --date-order dmy or --date-order mdy"));
    }
}
