package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.tools.dataset.ReadOptions.Quotes;

/**
 * The line of a CSV file that names its columns.
 *
 * @param above the last line before it that is not blank, or 0
 * @param nextHeader the line on which another table is known to start, or 0
 * @param names as they are written
 * @param sources one for each of the kind's columns
 */
record Header(long line, long above, long nextHeader, char separator, List<String> names, List<Source> sources) {
    private static final String SEPARATORS = ",;\t|";
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final String PIVOT_FILTER = "(All)";
    private static final int MAX_LINES_ABOVE = 50;

    /** The line that, under some separator, names every required column. What stands above it is a title. */
    static Header find(DataFile file, FileKind kind, Map<String, String> mapping) throws IOException {
        var candidates = new ArrayList<Header>();
        for (int i = 0; i < SEPARATORS.length(); i++) {
            candidates.addAll(candidates(file, SEPARATORS.charAt(i), kind, mapping));
        }
        if (candidates.isEmpty()) {
            throw new BadInput(file.path() + " is empty or not CSV: it has no header line");
        }
        candidates.sort(Comparator.comparingInt((Header h) -> h.missing(kind).size())
                .thenComparing(h -> !h.namesAny())
                .thenComparingLong(Header::line)
                .thenComparingInt(h -> -h.names.size()));
        var header = candidates.getFirst();
        for (var later : candidates) {
            if (later.isComplete(kind) && later.isRivalOf(header)) {
                if (!header.isTitleOf(later)) {
                    header = new Header(
                            header.line, header.above, later.line, header.separator, header.names, header.sources);
                    break;
                }
                header = later;
            }
        }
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
        return !Source.of(given, normal(names)).equals(Source.NONE);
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
        try (var lines = new CsvLines(file, separator, false, Quotes.CSV)) {
            long above = 0;
            for (int i = 0; i <= MAX_LINES_ABOVE; i++) {
                var line = lines.next();
                if (line == null) {
                    break;
                }
                if (line.problem() == null) {
                    found.add(of(line, above, separator, kind, mapping));
                }
                above = line.number()
                        + (line.runsOn()
                                ? Stream.of(line.cells())
                                        .mapToLong(cell -> (cell + " ").lines().count() - 1)
                                        .sum()
                                : 0);
            }
        } catch (BadInput e) {
            // Below a header, the reading that counts stops at the same place, and says why after the rows before it.
            if (found.stream().noneMatch(header -> header.isComplete(kind))) {
                throw e;
            }
        }
        return found;
    }

    private static Header of(
            CsvLines.Line line, long above, char separator, FileKind kind, Map<String, String> mapping) {
        var names = normal(List.of(line.cells()));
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
        return new Header(line.number(), above, 0, separator, List.of(line.cells()), List.copyOf(sources));
    }

    /** A report's filter can name all that a file needs. Lines below any other complete header may be its rows. */
    private boolean isTitleOf(Header later) {
        return later.above == line || (names.size() > 1 && names.get(1).strip().equals(PIVOT_FILTER));
    }

    /** Whether this is a header too, and no row that happens to hold a column's name. */
    private boolean isRivalOf(Header earlier) {
        return line > earlier.line
                && (known() > earlier.known()
                        || (known() == earlier.known()
                                && line > above + 1
                                && !normal(names).equals(normal(earlier.names))));
    }

    private long known() {
        return cells().filter(Source.Cell::named).count();
    }

    private boolean isComplete(FileKind kind) {
        return missing(kind).isEmpty() && namesAny();
    }

    /** Whether the line has the name of the first column in its place, or has the same names in another order. */
    boolean isLike(CsvLines.Line row) {
        for (var source : sources) {
            for (var piece : source.pieces()) {
                if (piece instanceof Source.Cell cell && cell.named()) {
                    var text = cell.in(row);
                    return isNamePossible(text)
                            && (normal(text).equals(normal(names.get(cell.place())))
                                    || (row.cells().length >= namedWidth()
                                            && normal(names).containsAll(normal(List.of(row.cells())))));
                }
            }
        }
        return false;
    }

    /** Spares nearly every row the patterns. */
    private boolean isNamePossible(String text) {
        var word = text.strip();
        for (var name : names) {
            if (!word.isEmpty() && name.strip().equalsIgnoreCase(word)) {
                return true;
            }
        }
        return text.startsWith(BYTE_ORDER_MARK);
    }

    boolean isSameAs(CsvLines.Line row) {
        return normal(List.of(row.cells())).equals(normal(names));
    }

    Stream<Source.Cell> cells() {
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
        var normal = normal(names);
        cells().filter(Source.Cell::named).map(Source.Cell::place).forEach(place -> {
            int last = normal.lastIndexOf(normal.get(place));
            if (last != place) {
                throw new BadInput(file.at(line) + "two columns are named " + BadInput.shown(names.get(place))
                        + ". Pick each by its place, as in --column COLUMN=#" + (place + 1) + " or COLUMN=#"
                        + (last + 1));
            }
        });
    }

    private static List<String> normal(List<String> names) {
        return names.stream().map(Header::normal).toList();
    }

    /** {@code Payee Country} and {@code payeeCountry} are {@code payee_country}. */
    static String normal(String name) {
        return name.replaceAll("[\\s\\p{Z}\\uFEFF_\"-]", "").toLowerCase(Locale.ROOT);
    }
}
