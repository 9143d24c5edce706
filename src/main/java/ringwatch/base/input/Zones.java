package ringwatch.base.input;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the ways in which a time zone is written. */
public final class Zones {
    static final String A_ZONE = "an offset such as +02:00, or a zone such as Europe/Berlin";

    private static final int QUARTER_HOUR_SECONDS = 15 * 60;
    private static final int MAX_OFFSET_SECONDS = 14 * 3600;

    /** {@code -300} is five hours if it counts minutes, and three if it is {@code -0300} without its zero. */
    private static final Pattern OF_UNKNOWN_UNIT = Pattern.compile("(?:UTC|GMT)? ?[+-]\\d{3}|[1-9]\\d*");

    /** A region in brackets adds nothing to the offset before it. */
    private static final Pattern OFFSET = Pattern.compile(
            "(?:(?:UTC|GMT)? ?([+-])(?!(?!000)\\d{3}\\b)(\\d\\d?)(?::?(\\d\\d))?|Z|UTC?|GMT|0)(?:\\[.+\\]| \\(.+\\)| [A-Z]{3,5})?");

    /** Each region with its winter's and summer's names. CST, IST, BST and AST are left out: each names several zones. */
    private static final String REGIONS = """
            Europe/Berlin CET +1 CEST +2 MEZ +1 MESZ +2
            Europe/Lisbon WET +0 WEST +1
            Europe/Athens EET +2 EEST +3
            Europe/Moscow MSK +3
            America/New_York EST -5 EDT -4
            America/Chicago CDT -5
            America/Denver MST -7 MDT -6
            America/Los_Angeles PST -8 PDT -7
            America/Anchorage AKST -9 AKDT -8
            Pacific/Honolulu HST -10
            America/Sao_Paulo BRT -3
            Africa/Lagos WAT +1
            Africa/Maputo CAT +2
            Africa/Johannesburg SAST +2
            Africa/Nairobi EAT +3
            Asia/Hong_Kong HKT +8
            Asia/Singapore SGT +8
            Asia/Tokyo JST +9
            Asia/Seoul KST +9
            Australia/Perth AWST +8
            Australia/Sydney AEST +10 AEDT +11
            Pacific/Auckland NZST +12 NZDT +13""";

    private static final Pattern OTHER_ABBREVIATION = Pattern.compile("(?:UTC|GMT)(?:[+-].*)?|[ABCI]ST");

    private record Season(ZoneId region, ZoneOffset offset) {}

    private static final Map<String, Season> ABBREVIATIONS = abbreviations();
    private static final Map<String, String> REGION_IDS = ZoneId.getAvailableZoneIds().stream()
            .filter(id -> id.contains("/"))
            .collect(Collectors.toUnmodifiableMap(id -> id.toUpperCase(Locale.ROOT), id -> id));

    private Zones() {}

    /** Whether a word in upper case, such as {@code CET} or {@code UTC+2}, names a zone or several. */
    public static boolean isAbbreviation(String word) {
        return ABBREVIATIONS.containsKey(word)
                || OTHER_ABBREVIATION.matcher(word).matches();
    }

    /** As against an abbreviation, which holds only for a part of the year. */
    public static void requireRegionOrOffset(String field, String text) {
        var name = text.strip().toUpperCase(Locale.ROOT);
        if (!REGION_IDS.containsKey(name)) {
            var _ = offset(field, text, name);
        }
    }

    /** Throws {@link BadInput} if the zone's clocks showed this time twice. */
    public static ZoneOffset onlyOffset(ZoneId zone, LocalDateTime time) {
        if (zone.getRules().getValidOffsets(time).size() > 1) {
            throw new BadInput("time", time.toString(), "its offset too, since clocks in " + zone + " showed it twice");
        }
        return zone.getRules().getOffset(time);
    }

    /** A region, or the offset that the text stands for at this time. */
    public static ZoneId named(String field, String text, LocalDateTime time) {
        var name = text.strip().toUpperCase(Locale.ROOT);
        var region = REGION_IDS.get(name);
        if (region != null) {
            return ZoneId.of(region);
        }
        var season = ABBREVIATIONS.get(name);
        if (season == null) {
            return offset(field, text, name);
        } else if (!season.region.getRules().isValidOffset(time, season.offset)) {
            // Many write CET all the year round, and some mean it.
            throw new BadInput(field, text, A_ZONE + ": " + season.region + " did not keep " + name + " on that day");
        }
        return season.offset;
    }

    /** Whether a zone may be so far from UTC. */
    private static boolean isInUse(int offsetSeconds) {
        return offsetSeconds % QUARTER_HOUR_SECONDS == 0 && Math.abs(offsetSeconds) <= MAX_OFFSET_SECONDS;
    }

    private static ZoneOffset offset(String field, String text, String name) {
        var parts = OFFSET.matcher(name);
        if (parts.matches()) {
            int hours = parts.group(2) == null ? 0 : Integer.parseInt(parts.group(2));
            int minutes = parts.group(3) == null ? 0 : Integer.parseInt(parts.group(3));
            int seconds = hours * 3600 + minutes * 60;
            if (minutes < 60 && isInUse(seconds)) {
                return ZoneOffset.ofTotalSeconds("-".equals(parts.group(1)) ? -seconds : seconds);
            }
        }
        var cause = OF_UNKNOWN_UNIT.matcher(name).matches()
                ? ": this number may count hours, minutes or both"
                : ": this names no zone, or several";
        throw new BadInput(field, text, A_ZONE + cause);
    }

    private static Map<String, Season> abbreviations() {
        var all = new HashMap<String, Season>();
        REGIONS.lines().map(line -> line.split(" ", -1)).forEach(words -> {
            for (int i = 1; i < words.length; i += 2) {
                all.put(words[i], new Season(ZoneId.of(words[0]), ZoneOffset.ofHours(Integer.parseInt(words[i + 1]))));
            }
        });
        return Map.copyOf(all);
    }
}
