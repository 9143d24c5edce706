package ringwatch.tools.dataset;

import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Names;
import ringwatch.base.input.NonValues;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.tools.dataset.ReadOptions.Quotes;

/** A CSV file with its dialect. Its rows give their fields as the API would take them. Any thread may call. */
public final class Table {
    private final DataFile file;
    private final FileKind kind;
    private final Dialect dialect;
    private final EventParser parser;
    private final Layout layout;
    private final Choice states;
    private final Choice directions;
    private final AmountCells amounts;
    private final TimeCells times;

    /** Settles its dialect. */
    Table(DataFile file, FileKind kind, ReadOptions options, EventParser parser) throws IOException {
        this(file, kind, new DialectSurvey(file, kind, options, parser).settle(), parser);
    }

    Table(DataFile file, FileKind kind, Dialect dialect, EventParser parser) throws IOException {
        this.file = file;
        this.kind = kind;
        this.dialect = dialect;
        this.parser = parser;
        layout = new Layout(file, kind, dialect.options(), dialect);
        states = Choice.ofStates(layout.header(), dialect.stated().meanings());
        directions = Choice.ofDirections(layout.header(), dialect.stated().meanings());
        amounts = new AmountCells(dialect);
        times = new TimeCells(dialect, parser.zone());
    }

    /** For a file that is of no data set. Throws unless the options account for all of it. */
    static Table alone(DataFile file, FileKind kind, ReadOptions options, EventParser parser) throws IOException {
        try {
            var table = new Table(file, kind, options, parser);
            requireOptionsApply(options, List.of(table));
            OpenQuestions.requireNone(List.of(table.openQuestions()));
            return table;
        } catch (MissingColumns e) {
            throw e.asBadInput();
        }
    }

    /** An option with a slip of the pen would otherwise do nothing, without a word. */
    static void requireOptionsApply(ReadOptions options, Collection<Table> tables) {
        options.meanings().statements().forEach(statement -> {
            var column = Choice.columnOf(statement);
            boolean isDirection = options.meanings().directions().statements().anyMatch(statement::equals);
            if (tables.stream()
                    .filter(table -> !isDirection || table.kind.hasValues())
                    .allMatch(table -> table.header().placesOf(column).isEmpty())) {
                throw new BadInput(statement + ": no file has a column " + column + ", of those that can be read");
            }
        });
        options.headerLines().forEach((name, line) -> {
            if (tables.stream().noneMatch(table -> table.file.path().endsWith(name))) {
                throw new BadInput("--header-line " + name + "=" + line + ": no file of this name is read");
            }
        });
        options.columns().forEach((column, name) -> {
            if (tables.stream()
                    .noneMatch(table -> table.kind.columns().contains(column)
                            && table.header().has(name))) {
                throw new BadInput("--column " + column + "=" + name + ": no file that takes a column " + column
                        + " has a header " + name);
            }
        });
    }

    /** The same file, with a dialect that is settled from other options. */
    public Table readWith(ReadOptions options) throws IOException {
        return new Table(file.copy(), kind, options, parser);
    }

    Table readWith(Dialect other) throws IOException {
        return new Table(file.copy(), kind, other, parser);
    }

    public DataFile file() {
        return file;
    }

    public FileKind kind() {
        return kind;
    }

    public Dialect dialect() {
        return dialect;
    }

    public Header header() {
        return layout.header();
    }

    /** Whether a line of the title has all required columns too. */
    public boolean isHeaderMoved() {
        return layout.isHeaderMoved();
    }

    Choice states() {
        return states;
    }

    Choice directions() {
        return directions;
    }

    /** Passes over the file, as far as it has to. */
    OpenQuestions openQuestions() throws IOException {
        return new OpenQuestions(this, parser);
    }

    TimeCells times() {
        return times;
    }

    /** How it is read, in one line. */
    String description() {
        return String.join(", ", dialect.traits());
    }

    /** What is not read. */
    List<String> notes() {
        var ignored = unreadPlaces()
                .map(place -> BadInput.shown(header().names().get(place).strip()))
                .filter(name -> !name.isEmpty())
                .collect(Collectors.joining(", "));
        return Stream.concat(
                        layout.titleNote().stream(),
                        Stream.of(file.path().getFileName() + ": ignoring the columns " + ignored)
                                .filter(_ -> !ignored.isEmpty()))
                .toList();
    }

    Stream<Integer> unreadPlaces() {
        return header().otherPlaces(dialect.unnamedColumns()).stream()
                .filter(place ->
                        !states.places().contains(place) && !directions.places().contains(place));
    }

    String skipNote(long rows) {
        return file.path().getFileName() + ": rows left out by --skip-state: " + rows;
    }

    /** An amount as a plain decimal, a time as RFC 3339, and any other cell as it is. */
    public String plain(String column, String cell) {
        return switch (column) {
            case "amount" -> amounts.plain(cell);
            case "time" -> times.plain(cell);
            default -> cell;
        };
    }

    public Event event(Fields row) {
        return switch (kind) {
            case ACCOUNTS -> parser.account(row);
            case IDENTIFIERS -> parser.identifier(row);
            case HISTORY -> inItsBank(parser.history(row), row.get(FileKind.BANK));
            case HIGH_RISK -> parser.highRisk(row);
            case FLAGS -> parser.flag(row);
            case LIVE -> new Event.Live(parser.transfer(row));
            case IDS -> throw new IllegalStateException("A list of ids has no events");
        };
    }

    private static Event inItsBank(Event.History row, @Nullable String cell) {
        var bank = cell == null || NonValues.isAbsent(FileKind.BANK, cell) || NonValues.isNoDetail(cell)
                ? ""
                : NonValues.unpadded(cell);
        if (bank.isEmpty()) {
            return row;
        } else if (bank.contains(":")) {
            throw new BadInput(FileKind.BANK, bank, "the name of a bank's token, which has no colon");
        }
        return new Event.History(row.transfer()
                .under(Name.of(
                        Names.id(FileKind.BANK, bank) + ":" + row.transfer().id())));
    }

    Rows rows() throws IOException {
        return new Rows(file);
    }

    void passOverFitting(Predicate<TableRow> goesOn) throws IOException {
        passOverAll(row -> !row.fits() || goesOn.test(row));
    }

    void passOverFittingLines(Predicate<CsvLines.Line> goesOn) throws IOException {
        try (var rows = new Rows(file.copy())) {
            var line = rows.records.next();
            while (line != null && (!new TableRow(this, line, false).fits() || goesOn.test(line))) {
                line = rows.records.next();
            }
        } catch (BadInput _) {
            // The reading that counts stops at the same place, and says why after the rows before it.
        }
    }

    /** Also over the rows that do not fit the header. */
    public void passOverAll(Predicate<TableRow> goesOn) throws IOException {
        try (var rows = new Rows(file.copy())) {
            var row = rows.next();
            while (row != null && goesOn.test(row)) {
                row = rows.next();
            }
        } catch (BadInput _) {
            // The reading that counts stops at the same place, and says why after the rows before it.
        }
    }

    /** Over the records as plain CSV has them: every quote counts, and a repeated header is a row, as is all of another table. */
    public void passOverPlainly(Predicate<TableRow> goesOn) throws IOException {
        var header = header();
        try (var lines = new CsvLines(file.copy(), header.separator(), header.padded(), Quotes.CSV)) {
            var line = lines.next();
            while (line != null && (line.number() <= header.line() || goesOn.test(new TableRow(this, line, false)))) {
                line = lines.next();
            }
        } catch (BadInput _) {
            // The records before it count.
        }
    }

    /** One pass over the rows below the header. */
    final class Rows implements Closeable {
        private final Records records;
        private boolean isCutEarly;

        private Rows(DataFile file) throws IOException {
            records = new Records(
                    file, header(), dialect.stated(), dialect.stated().quotes());
        }

        /** Null at the end. */
        @Nullable
        TableRow next() throws IOException {
            var line = records.next();
            return line == null ? null : new TableRow(Table.this, line, isCutEarly || records.isRecounted());
        }

        /** A chunk ends here that the first two releases made longer. */
        void cutEarly() {
            isCutEarly = true;
        }

        @Override
        public void close() throws IOException {
            records.close();
        }
    }
}
