package ringwatch.dataset;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import ringwatch.input.BadInput;

/**
 * The line of a CSV file that names its columns.
 *
 * @param names as they are written
 * @param places for each of the kind's columns its cell, or -1
 */
record Header(long line, char separator, List<String> names, List<Integer> places) {
    private static final String SEPARATORS = ",;\t|";
    private static final int MAX_LINES_ABOVE = 50;

    /** The first line that, under some separator, names every required column. What stands above it is a title. */
    static Header find(DataFile file, FileKind kind, Map<String, String> mapping) throws IOException {
        var candidates = new ArrayList<Header>();
        for (int i = 0; i < SEPARATORS.length(); i++) {
            candidates.addAll(candidates(file, SEPARATORS.charAt(i), kind, mapping));
        }
        var header = candidates.stream()
                .min(Comparator.comparingInt((Header h) -> h.missing(kind).size())
                        .thenComparingLong(Header::line)
                        .thenComparingInt(h -> -h.names.size()))
                .orElseThrow(() -> new BadInput(file.path() + " is empty or not CSV: it has no header line"));
        var missing = header.missing(kind);
        if (!missing.isEmpty()) {
            throw new BadInput(file.at(header.line) + "the header has no column " + String.join(", ", missing)
                    + ". It reads \"" + BadInput.shown(String.join(String.valueOf(header.separator), header.names))
                    + "\". If that goes by another name, give --column " + missing.getFirst() + "=NAME");
        }
        header.requireEachOnce(file);
        return header;
    }

    /** Whether the writer put spaces around cells. */
    boolean padded() {
        return names.stream().anyMatch(name -> !name.equals(name.strip()));
    }

    /** Cells after the last named one may be left out, but must be empty. */
    int namedWidth() {
        int width = names.size();
        while (names.get(width - 1).isBlank()) {
            width--;
        }
        return width;
    }

    boolean has(String name) {
        return names.stream().map(Header::normal).anyMatch(normal(name)::equals);
    }

    List<String> ignored() {
        return IntStream.range(0, names.size())
                .filter(cell -> !places.contains(cell) && !names.get(cell).isBlank())
                .mapToObj(cell -> BadInput.shown(names.get(cell).strip()))
                .toList();
    }

    private static List<Header> candidates(DataFile file, char separator, FileKind kind, Map<String, String> mapping)
            throws IOException {
        var found = new ArrayList<Header>();
        try (var lines = new CsvLines(file, separator, false)) {
            for (int i = 0; i <= MAX_LINES_ABOVE; i++) {
                var line = lines.next();
                if (line == null) {
                    break;
                }
                if (line.problem() == null) {
                    var header = of(line, separator, kind, mapping);
                    found.add(header);
                    if (header.missing(kind).isEmpty()) {
                        break;
                    }
                }
            }
        }
        return found;
    }

    private static Header of(CsvLines.Line line, char separator, FileKind kind, Map<String, String> mapping) {
        var names = Arrays.stream(line.cells()).map(Header::normal).toList();
        var mapped = kind.columns().stream()
                .filter(mapping::containsKey)
                .map(column -> normal(mapping.getOrDefault(column, column)))
                .toList();
        var places = new ArrayList<Integer>();
        for (var column : kind.columns()) {
            int place = mapping.containsKey(column) ? names.indexOf(normal(mapping.get(column))) : -1;
            places.add(place >= 0 || mapped.contains(normal(column)) ? place : names.indexOf(normal(column)));
        }
        return new Header(line.number(), separator, List.of(line.cells()), List.copyOf(places));
    }

    private List<String> missing(FileKind kind) {
        return kind.required().stream()
                .filter(column -> places.get(kind.columns().indexOf(column)) < 0)
                .toList();
    }

    private void requireEachOnce(DataFile file) {
        var normal = names.stream().map(Header::normal).toList();
        for (int place : places) {
            if (place >= 0 && normal.lastIndexOf(normal.get(place)) != place) {
                throw new BadInput(file.at(line) + "two columns are named " + BadInput.shown(names.get(place)));
            }
        }
    }

    /** {@code Payee Country} and {@code payeeCountry} are {@code payee_country}. */
    private static String normal(String name) {
        return name.replaceAll("[\\s\\p{Z}_\"-]", "").toLowerCase(Locale.ROOT);
    }
}
