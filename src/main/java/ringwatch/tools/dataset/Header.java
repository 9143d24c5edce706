package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;

/**
 * The line of a CSV file that names its columns.
 *
 * @param names as they are written
 * @param sources one for each of the kind's columns
 */
record Header(long line, char separator, List<String> names, List<Source> sources) {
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
                        .thenComparing(h -> !h.namesAny())
                        .thenComparingLong(Header::line)
                        .thenComparingInt(h -> -h.names.size()))
                .orElseThrow(() -> new BadInput(file.path() + " is empty or not CSV: it has no header line"));
        var missing = header.missing(kind);
        if (!missing.isEmpty()) {
            throw new BadInput(file.at(header.line) + "the header has no column " + String.join(", ", missing)
                    + ". It reads \"" + BadInput.shown(String.join(String.valueOf(header.separator), header.names))
                    + "\". If that goes by another name, give --column " + missing.getFirst() + "=NAME"
                    + (missing.getFirst().equals("id")
                            ? ". To number the rows, give --column \"id='PREFIX'+#line\""
                            : ""));
        } else if (!header.namesAny()) {
            throw new BadInput(file.at(header.line) + "this may be a row and no header, since no column is found by its"
                    + " name. Give the file a header, and pick at least one column by name");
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

    boolean has(String given) {
        return !Source.of(given, names.stream().map(Header::normal).toList()).equals(Source.NONE);
    }

    List<String> ignored() {
        var places = cells().map(Source.Cell::place).toList();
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
                    if (header.missing(kind).isEmpty() && header.namesAny()) {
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
                .map(column -> mapping.containsKey(column) ? Source.of(mapping.get(column), names) : Source.NONE)
                .toList();
        var taken = mapped.stream()
                .flatMap(source -> source.cells().stream())
                .map(Source.Cell::place)
                .toList();
        var sources = new ArrayList<>(mapped);
        for (int i = 0; i < sources.size(); i++) {
            var column = kind.columns().get(i);
            if (sources.get(i).equals(Source.NONE) && !taken.contains(names.indexOf(normal(column)))) {
                sources.set(i, Source.of(column, names));
            }
        }
        return new Header(line.number(), separator, List.of(line.cells()), List.copyOf(sources));
    }

    private Stream<Source.Cell> cells() {
        return sources.stream().flatMap(source -> source.cells().stream());
    }

    private boolean namesAny() {
        return cells().anyMatch(Source.Cell::named);
    }

    private List<String> missing(FileKind kind) {
        return kind.required().stream()
                .filter(column -> sources.get(kind.columns().indexOf(column)).equals(Source.NONE))
                .toList();
    }

    private void requireEachOnce(DataFile file) {
        var normal = names.stream().map(Header::normal).toList();
        cells().filter(Source.Cell::named).map(Source.Cell::place).forEach(place -> {
            int last = normal.lastIndexOf(normal.get(place));
            if (last != place) {
                throw new BadInput(file.at(line) + "two columns are named " + BadInput.shown(names.get(place))
                        + ". Pick each by its place, as in --column COLUMN=#" + (place + 1) + " or COLUMN=#"
                        + (last + 1));
            }
        });
    }

    /** {@code Payee Country} and {@code payeeCountry} are {@code payee_country}. */
    static String normal(String name) {
        return name.replaceAll("[\\s\\p{Z}_\"-]", "").toLowerCase(Locale.ROOT);
    }
}
