package ringwatch.tools.backtest;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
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
import java.util.stream.IntStream;
import ringwatch.base.input.BadInput;

/**
 * The saved transfers that a CSV file names in its column {@code id}.
 *
 * @param problems one for each row that names none
 */
record KnownFraud(NavigableSet<Long> positions, List<String> problems) {
    static final int MAX_ROWS = 100_000;
    private static final int LOOKUPS_AT_ONCE = 64;

    private record Row(long line, String id) {}

    static KnownFraud read(Path file, Function<String, Optional<Long>> positionOf) throws IOException {
        var fraud = new KnownFraud(new TreeSet<>(), new ArrayList<>());
        rows(file).stream()
                .gather(Gatherers.mapConcurrent(
                        LOOKUPS_AT_ONCE,
                        row -> Map.entry(row, row.id.isEmpty() ? Optional.<Long>empty() : positionOf.apply(row.id))))
                .forEach(found -> found.getValue()
                        .ifPresentOrElse(
                                fraud.positions::add, () -> fraud.problems.add(problem(file, found.getKey()))));
        return fraud;
    }

    private static String problem(Path file, Row row) {
        return file + ":" + row.line + ": no saved transfer has the id " + BadInput.shown(row.id);
    }

    private static List<Row> rows(Path file) throws IOException {
        List<CsvRecord> records;
        try (var csv = CsvReader.builder().detectBomHeader(true).ofCsvRecord(file)) {
            records = csv.stream()
                    .filter(cells -> !cells.getFields().stream().allMatch(String::isBlank))
                    .limit(MAX_ROWS + 2)
                    .toList();
        } catch (CsvParseException e) {
            throw new BadInput(file + " cannot be read as CSV with commas: "
                    + (e.getCause() instanceof CsvParseException cause ? cause : e).getMessage());
        }
        if (records.size() > MAX_ROWS + 1) {
            throw new BadInput(file + " has over " + MAX_ROWS + " rows. Split it");
        }
        int column = idColumn(
                file, records.isEmpty() ? List.of() : records.getFirst().getFields());
        return records.stream()
                .skip(1)
                .map(cells -> new Row(
                        cells.getStartingLineNumber(), cells.getField(column).strip()))
                .toList();
    }

    private static int idColumn(Path file, List<String> header) {
        int[] columns = IntStream.range(0, header.size())
                .filter(i -> header.get(i).strip().equalsIgnoreCase("id"))
                .toArray();
        if (columns.length != 1) {
            throw new BadInput(file + " needs a header with one column id, and commas between columns. It begins with "
                    + BadInput.shown(String.join(",", header)));
        }
        return columns[0];
    }
}
