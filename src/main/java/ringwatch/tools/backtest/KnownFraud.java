package ringwatch.tools.backtest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Gatherers;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.tools.dataset.IdList;
import ringwatch.tools.dataset.ReadOptions;

/**
 * The saved transfers that a CSV file names in its column {@code id}.
 *
 * @param problems one for each row that names none
 */
record KnownFraud(NavigableSet<Long> positions, List<String> problems) {
    static final int MAX_ROWS = 100_000;
    private static final int LOOKUPS_AT_ONCE = 64;

    static KnownFraud read(
            Path file, ReadOptions options, EventParser parser, Function<String, Optional<Long>> positionOf)
            throws IOException {
        var fraud = new KnownFraud(new TreeSet<>(), new ArrayList<>());
        IdList.read(file, options, parser, MAX_ROWS, fraud.problems::add).entrySet().stream()
                .gather(Gatherers.mapConcurrent(
                        LOOKUPS_AT_ONCE,
                        row -> Map.entry(
                                row,
                                row.getValue().isEmpty() ? Optional.<Long>empty() : positionOf.apply(row.getValue()))))
                .forEach(found -> found.getValue()
                        .ifPresentOrElse(
                                fraud.positions::add, () -> fraud.problems.add(problem(file, found.getKey()))));
        return fraud;
    }

    private static String problem(Path file, Map.Entry<Long, String> row) {
        return file + ":" + row.getKey() + ": no saved transfer has the id " + BadInput.shown(row.getValue());
    }
}
