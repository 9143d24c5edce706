package ringwatch.base.input;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import ringwatch.base.model.Transfer;

/** Times as text and as microseconds since 1970. They are written in RFC 3339, and read in the {@link TimeSpellings} too. */
public final class Times {
    static final String A_TIME = "an RFC 3339 time in the years 1970 to 2199, such as 2027-01-05T10:00:00Z";

    private static final int MICRO_DIGITS = 6;
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final int LEAP_SECOND = 60;
    private static final DateTimeFormatter UTC_MICROS =
            new DateTimeFormatterBuilder().appendInstant(MICRO_DIGITS).toFormatter(Locale.ROOT);

    /** Where this has a 0, a time has a digit. */
    private static final String TO_SECONDS = "0000-00-00T00:00:00";

    /** As Java writes one behind the offset, to which it adds nothing. */
    private static final Pattern REGION = Pattern.compile("(?<=Z|[+-]\\d\\d:\\d\\d)\\[[\\w/+:-]+\\]$");

    private static final String OFFSET = "00:00";
    private static final int MAX_OFFSET_HOURS = 23;

    private record Formatted(long micros, String text) {}

    /** All the decisions of one entry of the log have the same time. */
    private static volatile Formatted last = new Formatted(0, UTC_MICROS.format(Instant.EPOCH));

    private Times() {}

    /** In UTC, always with six decimals. */
    public static String format(long micros) {
        var known = last;
        if (known.micros != micros) {
            known = new Formatted(micros, UTC_MICROS.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS)));
            last = known;
        }
        return known.text;
    }

    /** A time with no offset is in {@code zone}; in the hour that its clocks repeat, it is refused. */
    public static long parse(String text, ZoneId zone) {
        return parse(text, local -> Zones.onlyOffset(zone, local));
    }

    /** Asks {@code zone} only for a time with no offset. */
    static long parse(String text, Function<LocalDateTime, ZoneOffset> zone) {
        var time = text.endsWith("]") ? REGION.matcher(text.strip()).replaceFirst("") : text.strip();
        try {
            long micros = micros(time, zone);
            if (micros < 0) {
                micros = inAnotherSpelling(time, zone);
            }
            if (micros < 0 || micros > Transfer.MAX_TIME_MICROS) {
                throw new BadInput("time", text, A_TIME);
            }
            return micros;
        } catch (DateTimeException _) {
            throw new BadInput("time", text, "a date and a time of day that exist");
        }
    }

    /** Negative if the text is no time. */
    private static long inAnotherSpelling(String text, Function<LocalDateTime, ZoneOffset> usual) {
        var zoned = TimeSpellings.zoned(text).orElse(null);
        Function<LocalDateTime, ZoneOffset> zone =
                zoned == null ? usual : local -> Zones.onlyOffset(Zones.named("time", zoned.zone(), local), local);
        return TimeSpellings.rewrite(zoned == null ? text : zoned.time(), TimeSpellings::isDayFirstByItself)
                .map(plain -> micros(plain, zone))
                .orElse(-1L);
    }

    /**
     * Negative if the text is no time. The JDK's ISO formats are not RFC 3339: they refuse a space, a leap second and a
     * tenth decimal.
     */
    private static long micros(String time, Function<LocalDateTime, ZoneOffset> zone) {
        if (!fits(time, 0, TO_SECONDS)) {
            return -1;
        }
        int fraction = TO_SECONDS.length() + 1;
        int end = TO_SECONDS.length();
        if (time.startsWith(".", end) && fits(time, fraction, "0")) {
            do {
                end++;
            } while (fits(time, end, "0"));
        }
        int offsetSeconds = end == time.length() ? 0 : offsetSeconds(time, end);
        if (offsetSeconds == Integer.MIN_VALUE) {
            return -1;
        }
        int micros = 0;
        for (int i = fraction; i < fraction + MICRO_DIGITS; i++) {
            micros = micros * 10 + (i < end ? time.charAt(i) - '0' : 0);
        }
        boolean leap = pair(time, 17) == LEAP_SECOND && pair(time, 14) == 59;
        var local = LocalDateTime.of(
                pair(time, 0) * 100 + pair(time, 2),
                pair(time, 5),
                pair(time, 8),
                pair(time, 11),
                pair(time, 14),
                leap ? 59 : pair(time, 17));
        long seconds = end == time.length()
                ? local.toEpochSecond(zone.apply(local))
                : local.toEpochSecond(ZoneOffset.UTC) - offsetSeconds;
        return seconds * MICROS_PER_SECOND + (leap ? MICROS_PER_SECOND - 1 : micros);
    }

    /** The least int if the rest of the text is no offset. */
    private static int offsetSeconds(String time, int start) {
        char sign = time.charAt(start);
        int rest = time.length() - start - 1;
        if (rest == 0 && (sign == 'Z' || sign == 'z')) {
            return 0;
        } else if (rest != OFFSET.length() || (sign != '+' && sign != '-') || !fits(time, start + 1, OFFSET)) {
            return Integer.MIN_VALUE;
        }
        int hours = pair(time, start + 1);
        int minutes = pair(time, start + 4);
        return hours > MAX_OFFSET_HOURS || minutes > 59
                ? Integer.MIN_VALUE
                : (sign == '-' ? -60 : 60) * (hours * 60 + minutes);
    }

    private static boolean fits(String time, int start, String shape) {
        boolean fits = time.length() >= start + shape.length();
        for (int i = 0; fits && i < shape.length(); i++) {
            char c = time.charAt(start + i);
            fits = switch (shape.charAt(i)) {
                case '0' -> c >= '0' && c <= '9';
                case 'T' -> c == 'T' || c == 't' || c == ' ';
                default -> c == shape.charAt(i);
            };
        }
        return fits;
    }

    private static int pair(String time, int start) {
        return (time.charAt(start) - '0') * 10 + time.charAt(start + 1) - '0';
    }
}
