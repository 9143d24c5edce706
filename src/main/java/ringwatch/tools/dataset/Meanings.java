package ringwatch.tools.dataset;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a user says about the columns and values that change a row's meaning. Letter case does not matter.
 *
 * @param zones what a zone's name in the file stands for. Under the empty name is the zone of times that name none
 * @param keptStates rows in these states are read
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

    boolean keeps(String state) {
        return has(keptStates, state);
    }

    boolean skips(String state) {
        return has(skippedStates, state);
    }

    boolean ignores(String column) {
        return has(ignoredColumns, column);
    }

    /** These, and what the earlier ones say of all else. */
    Meanings over(Meanings earlier) {
        return new Meanings(
                ReadOptions.over(zones, earlier.zones),
                joined(keptStates, earlier.keptStates.stream().filter(state -> !skips(state))),
                joined(skippedStates, earlier.skippedStates.stream().filter(state -> !keeps(state))),
                joined(ignoredColumns, earlier.ignoredColumns.stream()),
                bankDigits.or(earlier::bankDigits));
    }

    /** Only those that can matter below this header. */
    Meanings narrowedTo(Header header) {
        boolean hasStates = new QualifierColumns(header, this, List.of()).hasStates();
        return new Meanings(
                header.kind().hasValues() ? zones : Map.of(),
                hasStates ? keptStates : Set.of(),
                hasStates ? skippedStates : Set.of(),
                header.names().stream().filter(this::ignores).collect(Collectors.toUnmodifiableSet()),
                bankDigits.filter(_ -> header.kind().columns().stream().anyMatch(NameCells::isAccount)));
    }

    private static boolean has(Set<String> words, String word) {
        return !words.isEmpty() && words.stream().anyMatch(it -> Header.spells(word, Header.normal(it)));
    }

    private static Set<String> joined(Set<String> some, Stream<String> more) {
        return Stream.concat(some.stream(), more).collect(Collectors.toUnmodifiableSet());
    }
}
