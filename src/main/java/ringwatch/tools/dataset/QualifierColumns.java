package ringwatch.tools.dataset;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Currencies;
import ringwatch.base.input.Qualifier;
import ringwatch.base.input.Qualifiers;
import ringwatch.base.input.Zones;

/** Sorts a header's other columns into those that {@linkplain Qualifier change a row's meaning}, and those that are ignored. */
final class QualifierColumns {
    /** No currency, state or zone is longer, and a chunk's rows are held at once. */
    private static final int MAX_VALUE_CHARS = 100;

    /** Makes any name that of a currency, also for the node to which a row is submitted. */
    private static final String CURRENCY = " currency";

    private static final Pattern WORD = Pattern.compile("(?:\\p{Lu}?\\p{Ll}+|\\p{Lu}+)(?:[+-]\\d\\d?(?::?\\d\\d)?)?");

    private final Header header;
    private final Map<String, Source> sources = new LinkedHashMap<>();
    private final List<Integer> unknownPlaces = new ArrayList<>();
    private final Qualifiers qualifiers;

    QualifierColumns(Header header, Meanings meanings, List<Integer> currencyPlaces) {
        this.header = header;
        for (int place : header.otherPlaces()) {
            // Unlike JSON, a file has no field of its own under that name.
            var name = header.names().get(place).strip().replace("time_offset", "time offset");
            if (!meanings.ignores(name) && !isQualifier(name) && isQualifier(name + CURRENCY)) {
                unknownPlaces.add(place);
            }
            name = currencyPlaces.contains(place) ? name + CURRENCY : name;
            sources.put(
                    sources.containsKey(name) ? name + " #" + (place + 1) : name,
                    Source.of(new Source.Cell(place, true)));
        }
        if (header.kind().hasValues()) {
            addUnitOf("amount", CURRENCY, Currencies::isUnit);
            addUnitOf("time", " time zone", Zones::isAbbreviation);
        }
        qualifiers = new Qualifiers(Qualifiers.among(sources.keySet()).all().stream()
                .filter(column -> !meanings.ignores(column.name()))
                .filter(column -> header.kind().hasValues()
                        || (column.kind().isState() && header.kind().states().isPresent()))
                .toList());
    }

    Qualifiers qualifiers() {
        return qualifiers;
    }

    /** Of the columns whose names say nothing, and of which the user has said nothing. */
    List<Integer> unknownPlaces() {
        return unknownPlaces;
    }

    boolean hasStates() {
        return qualifiers.all().stream().anyMatch(column -> column.kind().isState());
    }

    /** One for each qualifier. */
    List<String> cellsOf(CsvLines.Line line) {
        return qualifiers.all().isEmpty()
                ? List.of()
                : qualifiers.all().stream()
                        .map(column ->
                                requireNonNull(sources.get(column.name())).read(line, ""))
                        .map(cell ->
                                cell.strip().substring(0, Math.min(cell.strip().length(), MAX_VALUE_CHARS)))
                        .toList();
    }

    List<String> ignored() {
        return sources.keySet().stream()
                .filter(name -> qualifiers.all().stream()
                        .noneMatch(column -> column.name().equals(name)))
                .map(BadInput::shown)
                .toList();
    }

    /** A header such as {@code Amount (USD)} or {@code time_utc} says what a column of its own would. */
    private void addUnitOf(String column, String suffix, Predicate<String> isUnit) {
        for (var cell :
                header.sources().get(header.kind().columns().indexOf(column)).cells()) {
            var name = header.names().get(cell.place()).strip();
            unitIn(name, isUnit).ifPresent(unit -> sources.put(name + suffix, Source.of(new Source.Text(unit))));
        }
    }

    private static Optional<String> unitIn(String name, Predicate<String> isUnit) {
        return WORD.matcher(name)
                .results()
                .map(MatchResult::group)
                .map(word -> word.toUpperCase(Locale.ROOT))
                .filter(isUnit)
                .findFirst();
    }

    private static boolean isQualifier(String name) {
        return !Qualifiers.among(List.of(name)).all().isEmpty();
    }
}
