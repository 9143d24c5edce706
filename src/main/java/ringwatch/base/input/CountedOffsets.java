package ringwatch.base.input;

import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.regex.Pattern;

/** Offsets that are a count of the unit that their field names, as in {@code utc_offset_minutes}. */
final class CountedOffsets {
    static final String UNIT_WORDS = "hours?|hrs?|h|minutes?|mins?|seconds?|secs?|s|milliseconds|millis|ms";

    private static final Pattern UNIT = Pattern.compile("(?:\\b|offset)(" + UNIT_WORDS + ")\\b");
    private static final Pattern NUMBER = Pattern.compile("[+-]?(0(?=\\d))?\\d{1,9}(?:\\.\\d{1,9})?");

    private CountedOffsets() {}

    /** Empty unless the text is a number and the field names a unit. */
    static Optional<ZoneOffset> read(String field, String text) {
        var number = NUMBER.matcher(text.strip());
        var words = number.matches() ? Words.of(field) : "";
        var unit = UNIT.matcher(words);
        if (!unit.find()) {
            return Optional.empty();
        }
        double seconds = new BigDecimal(number.group())
                .multiply(secondsIn(unit.group(1)))
                .doubleValue();
        if (seconds == 0) {
            return Optional.of(ZoneOffset.UTC);
        } else if (number.group(1) != null || !Zones.isInUse(seconds)) {
            throw new BadInput(field, text, Zones.A_ZONE + ": this is no zone's offset in " + unit.group(1));
        } else if (!words.contains("utc")
                && !words.contains("gmt")
                && !unit.group(1).startsWith("h")) {
            // JavaScript's getTimezoneOffset gives -120 for +02:00.
            throw new BadInput(field, text, Zones.A_ZONE + ": programs count this both east and west of UTC");
        }
        return Optional.of(ZoneOffset.ofTotalSeconds((int) seconds));
    }

    private static BigDecimal secondsIn(String unit) {
        return new BigDecimal(
                unit.startsWith("h") ? "3600" : unit.startsWith("min") ? "60" : unit.startsWith("s") ? "1" : "0.001");
    }
}
