package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ringwatch.base.input.BadInput;

/** A code such as {@code 1} may mean "booked" in one column and "reversed" in the next. So one that is given with no column must be in only one. */
final class StateCodes {
    private final Map<String, String> columnsByCode = new HashMap<>();
    private String doubt = "";

    private StateCodes() {}

    static void requireOneColumnEach(Collection<Table> tables) throws IOException {
        var doubtful =
                tables.stream().filter(table -> !codesOf(table).isEmpty()).toList();
        long columns = doubtful.stream()
                .flatMap(table -> table.qualifierColumns().qualifiers().all().stream())
                .filter(column -> column.kind().isState())
                .count();
        if (columns > 1) {
            var seen = new StateCodes();
            for (var table : doubtful) {
                seen.passOver(table);
            }
        }
    }

    /** A word such as {@code failed} means the same everywhere. */
    private static List<String> codesOf(Table table) {
        return table.dialect()
                .stated()
                .meanings()
                .statesWithNoColumn()
                .filter(state -> table.kind()
                        .states()
                        .filter(it -> !it.isDeniedBy(state))
                        .isPresent())
                .map(Header::normal)
                .toList();
    }

    private void passOver(Table table) throws IOException {
        var codes = codesOf(table);
        table.passOverFitting(row -> {
            row.states()
                    .filter(state -> codes.contains(Header.normal(state.getValue())))
                    .forEach(state -> note(state.getKey(), state.getValue()));
            return doubt.isEmpty();
        });
        if (!doubt.isEmpty()) {
            throw new BadInput("--keep-state, --skip-state: two columns hold that state. Say which is meant: " + doubt);
        }
    }

    private void note(String column, String code) {
        var first = columnsByCode.computeIfAbsent(Header.normal(code), _ -> column);
        if (!Header.spells(column, Header.normal(first))) {
            doubt = BadInput.shown(first + "=" + code) + " or " + BadInput.shown(column + "=" + code);
        }
    }
}
