package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.tools.dataset.CsvLines.Line;
import ringwatch.tools.dataset.ReadOptions.Quotes;

/**
 * Which line of a CSV file is its header. A file holds one table: where a line above it {@linkplain
 * Header#mayStartTable may start one}, reading stops until the user says which is the header. {@link SecondTables} watches the lines below.
 */
final class Layout {
    static final String SEPARATORS = ",;\t|";
    static final int MAX_LINES_ABOVE = 50;

    private final DataFile file;
    private final FileKind kind;
    private final Map<String, String> mapping;
    private final boolean isStated;
    private final Header header;

    /** The lines above the header, under each separator. */
    private final List<Header> title;

    /** Looks for the header, unless a dialect has {@code settled} where it is. */
    Layout(DataFile file, FileKind kind, ReadOptions options, @Nullable Dialect settled) throws IOException {
        this.file = file;
        this.kind = kind;
        mapping = options.columns();
        var stated = options.headerLine(file);
        isStated = stated.isPresent();
        var top = new ArrayList<Header>();
        for (int i = 0; i < SEPARATORS.length(); i++) {
            top.addAll(topLines(SEPARATORS.charAt(i)));
        }
        Header found;
        if (settled != null) {
            found = best(top.stream()
                    .filter(line -> line.line() == settled.headerLine() && line.separator() == settled.separator()));
        } else {
            found = isStated
                    ? best(top.stream().filter(line -> line.line() == stated.get()))
                    : belowTitle(best(top.stream()), top);
        }
        header = found.ignoring(options.meanings().ignoredColumns());
        title = top.stream().filter(line -> line.line() < header.line()).toList();
        requireColumns();
        UnseenLineEnds.requireNoneInHeader(
                file,
                header,
                top.stream().noneMatch(line -> line.line() > header.line() && line.separator() == header.separator()));
        if (!isStated && settled == null) {
            requireNoTableInTitle();
        }
    }

    Header header() {
        return header;
    }

    /** Whether a line of the title has all required columns. Earlier releases took that for the header. */
    boolean isHeaderMoved() {
        return title.stream()
                .anyMatch(line -> line.missing().isEmpty() && line.cells().anyMatch(Source.Cell::named));
    }

    Optional<String> titleNote() {
        return title.isEmpty() || isStated
                ? Optional.empty()
                : Optional.of(
                        file.at(header.line()) + "this is the header, and the lines above it are skipped as a title");
    }

    /** No column is named so. */
    static boolean isNumber(String text) {
        return !text.isEmpty() && 2 * text.chars().filter(Character::isDigit).count() >= text.length();
    }

    private List<Header> topLines(char separator) throws IOException {
        var found = new ArrayList<Header>();
        try (var lines = new CsvLines(file, separator, false, Quotes.CSV)) {
            for (int i = 0; i <= MAX_LINES_ABOVE; i++) {
                var line = lines.next();
                if (line == null) {
                    break;
                } else if (line.problem() == null) {
                    found.add(Header.of(line, separator, kind, mapping));
                }
            }
        } catch (BadInput e) {
            // Below a header, the reading that counts stops at the same place, and says why after the rows before it.
            if (found.stream().noneMatch(Header::isComplete)) {
                throw e;
            }
        }
        return found;
    }

    /** The first that has every required column, or else the one that lacks the fewest. */
    private Header best(Stream<Header> lines) {
        return lines.min(Comparator.comparing((Header line) -> !line.isComplete())
                        .thenComparingInt(line -> line.missing().size())
                        .thenComparing(line -> line.known() == 0)
                        .thenComparingLong(Header::line)
                        .thenComparingInt(line -> -line.names().size()))
                .orElseThrow(() -> new BadInput(
                        isStated
                                ? file.path() + ": --header-line must name one of the first " + (MAX_LINES_ABOVE + 1)
                                        + " lines that are not blank"
                                : file.path() + " is empty or not CSV: it has no header line"));
    }

    /** A line with no row between it and a header that names more columns is a title, and nothing is lost with it. */
    private static Header belowTitle(Header first, List<Header> top) {
        return top.stream()
                .filter(line -> line.line() > first.line())
                .min(Comparator.comparingLong(Header::line).thenComparingLong(line -> -line.known()))
                .filter(next -> next.isComplete() && next.known() > first.known())
                .orElse(first);
    }

    private void requireColumns() {
        var missing = header.missing();
        if (!missing.isEmpty()) {
            throw new MissingColumns(lacks(header));
        } else if (header.known() == 0) {
            throw new BadInput(
                    file.at(header.line()) + "this may be a row and no header, since no column is found by its"
                            + " name. Give the file a header, and pick at least one column by name");
        }
        header.requireEachOnce(file);
    }

    private String lacks(Header line) {
        var missing = line.missing();
        return file.at(line.line()) + "the header has no column " + String.join(", ", missing) + ". It reads \""
                + BadInput.shown(String.join(String.valueOf(line.separator()), line.names()))
                + "\". If that goes by another name, give --column " + missing.getFirst() + "=NAME"
                + (missing.getFirst().equals("id") ? ". To number the rows, give --column \"id='PREFIX'+#line\"" : "");
    }

    private void requireNoTableInTitle() {
        long last = title.stream().mapToLong(Header::line).max().orElse(0);
        var wayOut = ". If all above line " + header.line() + " is a title, give " + option(file, header.line());
        for (var line : title) {
            if (line.line() < last && line.mayStartTable() && !line.isComplete()) {
                throw new BadInput(lacks(line) + ". Give each table a file of its own" + wayOut);
            }
        }
        for (var line : title) {
            if (line.separator() == header.separator() && isRow(line)) {
                throw new BadInput(file.at(line.line()) + "this may be a row, but stands above the header" + wayOut);
            }
        }
    }

    private boolean isRow(Header above) {
        var line = new Line(above.line(), above.names().toArray(String[]::new), false, null);
        return (header.hasTellingColumn() ? header.findsValueIn(line) : startsWithAccount(line))
                && header.sources().stream()
                        .limit(kind.required().size())
                        .noneMatch(source -> source.read(line, ":").isBlank());
    }

    /** Any text is an account, so it takes the header's shape, and a country or a number that does not stand alone. */
    private boolean startsWithAccount(Line line) {
        var cells = header.sources().stream()
                .map(source -> source.read(line, ":").strip())
                .toList();
        int country = kind.columns().indexOf("country");
        boolean hasCountry = country >= 0
                && FileKind.HIGH_RISK.tellingValue().matcher(cells.get(country)).matches();
        return line.cells().length >= header.namedWidth()
                && line.cells().length <= header.names().size()
                && (hasCountry || (isNumber(cells.getFirst()) && (header.namedWidth() == 1 || !line.holdsOneCell())));
    }

    static String option(DataFile file, long line) {
        return "--header-line " + file.path().getFileName() + "=" + line;
    }
}
