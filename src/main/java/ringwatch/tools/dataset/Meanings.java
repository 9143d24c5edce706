package ringwatch.tools.dataset;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.input.Qualifiers;

/**
 * What a user says about the columns and values that change a row's meaning. Letter case does not matter.
 *
 * @param zones what a zone's name in the file stands for. Under the empty name is the zone of times that name none
 * @param keptStates rows in these states are read. Each is {@code STATE} or {@code COLUMN=STATE}
 * @param skippedStates rows in these states are left out
 * @param ignoredColumns these change nothing, whatever their names say
 * @param bankDigits the length of a bank's id that is a number
 */
public record Meanings(
        Map<String, String> zones,
        Set<String> keptStates,
        Set<String> skippedStates,
        Set<String> ignoredColumns,
        Optional<Integer> bankDigits) {
    public static final Meanings NONE = new Meanings(Map.of(), Set.of(), Set.of(), Set.of(), Optional.empty());

    /** The name itself, unless the user has said what it stands for. */
    String zoneOf(String name) {
        return zones.entrySet().stream()
                .filter(zone -> zone.getKey().equalsIgnoreCase(name.strip()))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(name);
    }

    boolean keeps(String column, String state) {
        return has(keptStates, state) || has(keptStates, column + "=" + state);
    }

    /** A column whose name says nothing may be a payer's free text, so it must be named. */
    boolean skips(String column, String state) {
        return (has(skippedStates, state) && !Qualifiers.saysNothingInFile(column))
                || has(skippedStates, column + "=" + state);
    }

    /** Those that are kept or skipped in whichever column holds them. */
    Stream<String> statesWithNoColumn() {
        return Stream.concat(keptStates.stream(), skippedStates.stream()).filter(state -> !state.contains("="));
    }

    boolean ignores(String column) {
        return has(ignoredColumns, column);
    }

    /** These, and what the earlier ones say of all else. */
    Meanings over(Meanings earlier) {
        return new Meanings(
                ReadOptions.over(zones, earlier.zones),
                joined(keptStates, earlier.keptStates.stream().filter(this::leavesOpen)),
                joined(skippedStates, earlier.skippedStates.stream().filter(this::leavesOpen)),
                joined(ignoredColumns, earlier.ignoredColumns.stream()),
                bankDigits.or(earlier::bankDigits));
    }

    /** Only those that can matter below this header. */
    Meanings narrowedTo(Header header) {
        boolean hasStates = Stream.concat(keptStates.stream(), skippedStates.stream())
                .map(Meanings::withoutColumn)
                .anyMatch(new QualifierColumns(header, this, List.of())::mayHold);
        return new Meanings(
                header.kind().hasValues() ? zones : Map.of(),
                hasStates ? keptStates : Set.of(),
                hasStates ? skippedStates : Set.of(),
                header.names().stream().filter(this::ignores).collect(Collectors.toUnmodifiableSet()),
                bankDigits.filter(digits -> digits != BankIds.AS_WRITTEN
                        && header.kind().columns().stream().anyMatch(NameCells::isAccount)));
    }

    /** A state that is now given with its column replaces one that was given without. */
    private boolean leavesOpen(String earlier) {
        return Stream.concat(keptStates.stream(), skippedStates.stream())
                .flatMap(state -> Stream.of(state, withoutColumn(state)))
                .noneMatch(state -> Header.spells(earlier, Header.normal(state)));
    }

    private static String withoutColumn(String state) {
        return state.substring(state.lastIndexOf('=') + 1);
    }

    private static boolean has(Set<String> words, String word) {
        return !words.isEmpty() && words.stream().anyMatch(it -> Header.spells(word, Header.normal(it)));
    }

    private static Set<String> joined(Set<String> some, Stream<String> more) {
        return Stream.concat(some.stream(), more).collect(Collectors.toUnmodifiableSet());
    }
}
