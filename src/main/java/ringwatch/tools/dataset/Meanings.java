package ringwatch.tools.dataset;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a user says about a file's other columns, and about the values that change a row's meaning. Letter case does not matter.
 *
 * @param zones what a zone's name in the file stands for. Under the empty name is the zone of times that name none
 * @param keptStates rows in these states are read. Each is {@code COLUMN=STATE}
 * @param skippedStates rows in these states are left out
 * @param ignoredColumns these change nothing
 * @param bankDigits the length of a bank's id that is a number
 * @param ignoresOthers nor does any column of which nothing else is said
 */
public record Meanings(
        Map<String, String> zones,
        Set<String> keptStates,
        Set<String> skippedStates,
        Set<String> ignoredColumns,
        Optional<Integer> bankDigits,
        Directions directions,
        boolean ignoresOthers) {
    public static final Meanings NONE = ignoring(Set.of());

    static Meanings ignoring(Set<String> columns) {
        return new Meanings(Map.of(), Set.of(), Set.of(), columns, Optional.empty(), Directions.NONE, false);
    }

    /** The name itself, unless the user has said what it stands for. */
    String zoneOf(String name) {
        return zones.entrySet().stream()
                .filter(zone -> zone.getKey().equalsIgnoreCase(name.strip()))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(name);
    }

    /** All that are of the form {@code COLUMN=VALUE}. */
    Stream<String> statements() {
        return Stream.concat(Stream.concat(keptStates.stream(), skippedStates.stream()), directions.statements());
    }

    /** These, and what the earlier ones say of all else. */
    Meanings over(Meanings earlier) {
        return new Meanings(
                ReadOptions.over(zones, earlier.zones),
                over(keptStates, earlier.keptStates, skippedStates),
                over(skippedStates, earlier.skippedStates, keptStates),
                over(ignoredColumns, earlier.ignoredColumns, Set.of()),
                bankDigits.or(earlier::bankDigits),
                directions.over(earlier.directions),
                ignoresOthers || earlier.ignoresOthers);
    }

    /** An earlier statement gives way to its opposite. */
    static Set<String> over(Set<String> later, Set<String> earlier, Set<String> laterOpposites) {
        return Stream.concat(
                        later.stream(),
                        earlier.stream()
                                .filter(it ->
                                        laterOpposites.stream().noneMatch(other -> Choice.areOfOneValue(it, other))))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Only those that can matter below this header. A list of all other columns, for which a stored dialect may have no room, becomes one word. */
    Meanings narrowedTo(Header header, int unnamedColumns) {
        var narrowed = directions.narrowedTo(header);
        var kept = about(header, keptStates);
        var skipped = about(header, skippedStates);
        var heeded = Stream.concat(Stream.concat(kept.stream(), skipped.stream()), narrowed.statements())
                .flatMap(statement -> header.placesOf(Choice.columnOf(statement)).stream())
                .toList();
        var named = header.placesOf(ignoredColumns);
        var others = header.otherPlaces(unnamedColumns).stream()
                .filter(place -> !heeded.contains(place))
                .toList();
        boolean ignoresAll = !others.isEmpty() && (ignoresOthers || named.containsAll(others));
        return new Meanings(
                header.kind().hasValues() ? zones : Map.of(),
                kept,
                skipped,
                others.stream()
                        .filter(place -> named.contains(place) && (!ignoresAll || header.hasOwnNameAt(place)))
                        .map(header::referenceTo)
                        .collect(Collectors.toUnmodifiableSet()),
                bankDigits.filter(digits -> digits != BankIds.AS_WRITTEN
                        && header.kind().columns().stream().anyMatch(NameCells::isAccount)),
                narrowed,
                ignoresAll);
    }

    static Set<String> about(Header header, Set<String> statements) {
        return statements.stream()
                .filter(statement ->
                        !header.placesOf(Choice.columnOf(statement)).isEmpty())
                .collect(Collectors.toUnmodifiableSet());
    }
}
