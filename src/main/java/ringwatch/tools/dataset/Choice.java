package ringwatch.tools.dataset;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import ringwatch.tools.dataset.CsvLines.Line;

/**
 * Sorts a file's rows two ways, by what the user has said of some columns' values: kept or skipped, or debit or credit. Each
 * statement is {@code COLUMN=VALUE}. No value has a meaning of its own.
 */
final class Choice {
    private static final String ANY_OTHER = "*";

    /** One of the two ways, with the option that states it. */
    record Way(String option, Set<String> statements) {}

    /** A value of which nothing is said. */
    record Unsaid(int place, String value) {}

    private final Way usual;
    private final Way other;
    private final Map<Integer, Map<String, Way>> waysByPlace = new TreeMap<>();

    private Choice(Header header, Way usual, Way other) {
        this.usual = usual;
        this.other = other;
        for (var way : List.of(usual, other)) {
            for (var statement : way.statements) {
                for (int place : header.placesOf(columnOf(statement))) {
                    waysByPlace.computeIfAbsent(place, _ -> new HashMap<>()).put(valueOf(statement), way);
                }
            }
        }
    }

    /** The other way is to be skipped. */
    static Choice ofStates(Header header, Meanings meanings) {
        return new Choice(
                header,
                new Way("--keep-state", meanings.keptStates()),
                new Way("--skip-state", meanings.skippedStates()));
    }

    /** The other way is a credit. */
    static Choice ofDirections(Header header, Meanings meanings) {
        var directions = meanings.directions();
        return new Choice(header, new Way("--debit", directions.debits()), new Way("--credit", directions.credits()));
    }

    /** Empty if the statement names none, as release 0.3.0 allowed. */
    static String columnOf(String statement) {
        return statement.substring(0, Math.max(0, statement.indexOf('=')));
    }

    static boolean areOfOneValue(String statement, String other) {
        return Header.spells(columnOf(statement), Header.normal(columnOf(other)))
                && valueOf(statement).equals(valueOf(other));
    }

    private static String valueOf(String statement) {
        return normal(statement.substring(statement.indexOf('=') + 1));
    }

    private static String normal(String value) {
        return value.strip().toLowerCase(Locale.ROOT);
    }

    Set<Integer> places() {
        return waysByPlace.keySet();
    }

    List<String> options() {
        return List.of(usual.option, other.option);
    }

    /** Whether any column says so. */
    boolean goesUsualWay(Line line) {
        return goes(usual, line);
    }

    /** Whether any column says so. */
    boolean goesOtherWay(Line line) {
        return goes(other, line);
    }

    boolean hasUnsaidIn(Line line) {
        return !waysByPlace.isEmpty() && unsaidIn(line).findAny().isPresent();
    }

    Stream<Unsaid> unsaidIn(Line line) {
        return places().stream()
                .filter(place -> wayAt(place, line).isEmpty())
                .map(place -> new Unsaid(place, line.cell(place).strip()));
    }

    private boolean goes(Way way, Line line) {
        return !waysByPlace.isEmpty()
                && places().stream().anyMatch(place -> wayAt(place, line).equals(Optional.of(way)));
    }

    private Optional<Way> wayAt(int place, Line line) {
        var ways = waysByPlace.getOrDefault(place, Map.of());
        return Optional.ofNullable(ways.getOrDefault(normal(line.cell(place)), ways.get(ANY_OTHER)));
    }
}
