package ringwatch.input;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import ringwatch.model.Transfer;

/** Times as RFC 3339 text and as microseconds since 1970. */
public final class Times {
    static final String A_TIME = "an RFC 3339 time in the years 1970 to 2199, such as 2027-01-05T10:00:00Z";

    private static final int MICRO_DIGITS = 6;
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final int LEAP_SECOND = 60;
    private static final DateTimeFormatter UTC_MICROS =
            new DateTimeFormatterBuilder().appendInstant(MICRO_DIGITS).toFormatter(Locale.ROOT);

    /** The JDK's ISO formats are not RFC 3339: they refuse a space, a leap second and a tenth decimal. */
    private static final Pattern RFC_3339 = Pattern.compile(
            "(\\d{4})-(\\d\\d)-(\\d\\d)[Tt ](\\d\\d):(\\d\\d):(\\d\\d)(?:\\.(\\d++))?([Zz]|([+-])([01]\\d|2[0-3]):([0-5]\\d))?");

    private Times() {}

    /** In UTC, always with six decimals. */
    public static String format(long micros) {
        return UTC_MICROS.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }

    /** A time with no offset is in {@code zone}; in the hour that its clocks repeat, it is the earlier of the two. */
    public static long parse(String text, ZoneId zone) {
        var time = text.strip();
        var parts = RFC_3339.matcher(time);
        try {
            long micros = parts.matches() ? micros(time, parts, zone) : -1;
            if (micros < 0 || micros > Transfer.MAX_TIME_MICROS) {
                throw new BadInput("time", text, A_TIME);
            }
            return micros;
        } catch (DateTimeException _) {
            throw new BadInput("time", text, "a date and a time of day that exist");
        }
    }

    private static long micros(String time, Matcher parts, ZoneId zone) {
        int second = number(time, parts, 6);
        boolean leap = second == LEAP_SECOND && number(time, parts, 5) == 59;
        var local = LocalDateTime.of(
                number(time, parts, 1),
                number(time, parts, 2),
                number(time, parts, 3),
                number(time, parts, 4),
                number(time, parts, 5),
                leap ? 59 : second);
        long seconds = parts.start(8) < 0
                ? local.atZone(zone).toEpochSecond()
                : local.toEpochSecond(ZoneOffset.UTC) - offsetSeconds(time, parts);
        return seconds * MICROS_PER_SECOND + (leap ? MICROS_PER_SECOND - 1 : fractionMicros(time, parts));
    }

    private static int offsetSeconds(String time, Matcher parts) {
        if (parts.start(9) < 0) {
            return 0;
        }
        int seconds = (number(time, parts, 10) * 60 + number(time, parts, 11)) * 60;
        return time.charAt(parts.start(9)) == '-' ? -seconds : seconds;
    }

    private static int fractionMicros(String time, Matcher parts) {
        int start = parts.start(7);
        int micros = 0;
        for (int i = start; start >= 0 && i < start + MICRO_DIGITS; i++) {
            micros = micros * 10 + (i < parts.end(7) ? time.charAt(i) - '0' : 0);
        }
        return micros;
    }

    private static int number(String time, Matcher parts, int group) {
        return Integer.parseInt(time, parts.start(group), parts.end(group), 10);
    }
}
