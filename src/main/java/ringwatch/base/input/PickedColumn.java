package ringwatch.base.input;

import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.input.Qualifier.Kind;

/** A file may have several amounts or times. The unit of the one that a user picks is in the column that is named like it. */
public enum PickedColumn {
    AMOUNT(Kind.CURRENCY, Words.CURRENCY, " (currency of the amount)"),
    TIME(Kind.ZONE, Words.ZONE + "(?: ?offset)?(?: (?:" + CountedOffsets.UNIT_WORDS + "))?", " (zone of the time)");

    /** With its suffix, a name must stay short enough to be judged. */
    private static final int MAX_NAME_CHARS = 32;

    private static final Pattern MEASURE =
            Pattern.compile("\\b(?:amount|amt|value|sum|total|betrag|time|timestamp|datetime|date|ts|at|in|of)\\b ?");
    private static final Pattern RUN_ON =
            Pattern.compile("(?<=\\p{L}{3})(?<!con)(?=(?:amt|amount|ccy|curr|currency)\\b)");
    private static final Pattern ENDING = Pattern.compile("(?<=...)(?:ed|er|ing|e?ment|inal|s)$");

    private final Kind kind;
    private final Pattern unit;
    private final String suffix;

    PickedColumn(Kind kind, String unitWord, String suffix) {
        this.kind = kind;
        this.unit = Pattern.compile("(?<!\\p{L}|cross |multi )" + unitWord + Words.CODE + "(?!\\p{L})");
        this.suffix = suffix;
    }

    /** A name under which a column is this one's unit for certain, also for the node to which a row is submitted. */
    public String asItsUnit(String name) {
        return name.substring(0, Math.min(name.length(), MAX_NAME_CHARS)) + suffix;
    }

    /** Whether the name is that of any currency, or of any zone. */
    public boolean isAUnit(String name) {
        var words = wordsOf(name);
        return unit.matcher(words).results().anyMatch(found -> found.end() == words.length());
    }

    /** As {@code Receiving Currency} is of {@code Amount Received}. */
    public boolean isUnitOf(String picked, String name) {
        var found = unit.matcher(wordsOf(name));
        var stems = stems(wordsOf(picked));
        return !stems.isEmpty() && found.find() && stems.equals(stems(found.replaceFirst("")));
    }

    /** Whether it is plainly the row's own, as {@code txn_amount} is and {@code credited} is not. */
    public static boolean isOfRow(String picked) {
        return MEASURE.matcher(wordsOf(picked)).replaceAll("").matches(Words.OF_ROW);
    }

    static Optional<Kind> kindOf(String name) {
        return Stream.of(values())
                .filter(column -> name.contains(column.suffix))
                .map(column -> column.kind)
                .findFirst();
    }

    /** {@code INSTDCCY} is two as well. */
    private static String wordsOf(String name) {
        return RUN_ON.matcher(Words.of(name)).replaceAll(" ");
    }

    private static Set<String> stems(String words) {
        return Stream.of(MEASURE.matcher(words).replaceAll("").split(" ", -1))
                .filter(word -> !word.isEmpty())
                .map(word -> switch (word) {
                    case "paid" -> "pay";
                    case "sent" -> "send";
                    default -> ENDING.matcher(word).replaceFirst("");
                })
                .collect(Collectors.toSet());
    }
}
