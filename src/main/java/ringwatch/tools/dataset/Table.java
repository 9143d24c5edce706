package ringwatch.tools.dataset;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Names;
import ringwatch.base.input.NonValues;
import ringwatch.tools.dataset.ReadOptions.Quotes;

/** A CSV file whose header and spellings are known. Its rows give their fields as the API would take them. */
final class Table {
    private static final char UNDECODABLE = '\uFFFD';

    private final DataFile file;
    private final FileKind kind;
    private final EventParser parser;
    private final Layout layout;
    private final Header header;
    private final ReadOptions options;
    private final Optional<Quotes> quotes;
    private final int namedWidth;
    private final Spellings spellings;

    /** Those of an earlier run that lacked an option for them. An option for one may settle the other too. */
    private final List<Spellings> unaided;

    Table(DataFile file, FileKind kind, ReadOptions options, EventParser parser) throws IOException {
        this.file = file;
        this.parser = parser;
        this.kind = kind;
        layout = new Layout(file, kind, options);
        header = layout.header();
        namedWidth = header.namedWidth();
        this.options = options;
        spellings = spellingsWith(options);
        var fewer = options.withFewerSpellings();
        unaided = fewer.isEmpty()
                ? List.of(spellings)
                : fewer.stream().map(this::spellingsWith).toList();
        quotes = options.quotes().isPresent() && hasStrayQuotes() ? options.quotes() : Optional.empty();
    }

    private Spellings spellingsWith(ReadOptions given) {
        return new Spellings(given, header.separator() == ',', this::passOver);
    }

    /** The option is meant for such files alone, and must not make a new file of the data set's others. */
    private boolean hasStrayQuotes() throws IOException {
        try (var records = new Records(file, layout, Optional.empty())) {
            var line = records.next();
            while (line != null && !records.hasStrayQuotes()) {
                line = records.next();
            }
            return records.hasStrayQuotes();
        } catch (BadInput _) {
            return false; // The reading that counts stops at the same place, and says why.
        }
    }

    /** A mapping with a slip of the pen would otherwise drop an optional column without a word. */
    static void requireMapped(ReadOptions options, Collection<Table> tables) {
        options.headerLines().forEach((name, line) -> {
            if (tables.stream().noneMatch(table -> table.file.path().endsWith(name))) {
                throw new BadInput("--header-line " + name + "=" + line + ": no file of this name is read");
            }
        });
        options.columns().forEach((column, name) -> {
            if (tables.stream().noneMatch(table -> table.kind.columns().contains(column) && table.header.has(name))) {
                throw new BadInput("--column " + column + "=" + name + ": no file that takes a column " + column
                        + " has a header " + name);
            }
        });
    }

    DataFile file() {
        return file;
    }

    FileKind kind() {
        return kind;
    }

    /** What is not read. An optional column under another name, such as {@code timestamp}, would be dropped without a word. */
    List<String> notes() {
        var notes = new ArrayList<String>();
        layout.titleNote().ifPresent(notes::add);
        var ignored = header.ignored();
        if (!ignored.isEmpty()) {
            notes.add(file.path().getFileName() + ": ignoring the columns " + String.join(", ", ignored));
        }
        return notes;
    }

    Layout layout() {
        return layout;
    }

    Header header() {
        return header;
    }

    ReadOptions options() {
        return options;
    }

    /** Whether it has amounts and times. */
    boolean hasValues() {
        return kind.columns().contains("amount");
    }

    Spellings spellings() {
        return spellings;
    }

    /** Empty if the user has not said, or the file does not need it. */
    Optional<Quotes> quotes() {
        return quotes;
    }

    Rows rows() throws IOException {
        return new Rows(file);
    }

    private void passOver(Predicate<Row> goesOn) throws IOException {
        passOverAll(row -> !row.fits() || goesOn.test(row));
    }

    /** Also over the rows that do not fit the header. */
    void passOverAll(Predicate<Row> goesOn) throws IOException {
        try (var rows = new Rows(file.copy())) {
            var row = rows.next();
            while (row != null && goesOn.test(row)) {
                row = rows.next();
            }
        } catch (BadInput _) {
            // The reading that counts stops at the same place, and says why after the rows before it.
        }
    }

    /** As earlier releases read: every quote counts, and a repeated header is a row, as is all of another table. */
    void passOverPlainly(Predicate<Row> goesOn) throws IOException {
        try (var lines = new CsvLines(file.copy(), header.separator(), header.padded(), Quotes.CSV)) {
            var line = lines.next();
            while (line != null && (line.number() <= header.line() || goesOn.test(new Row(line, false)))) {
                line = lines.next();
            }
        } catch (BadInput _) {
            // They too went by the rows before it.
        }
    }

    /** One pass over the rows below the header. */
    final class Rows implements Closeable {
        private final Records records;
        private boolean isCutEarly;

        private Rows(DataFile file) throws IOException {
            records = new Records(file, layout, quotes);
        }

        /** Null at the end. */
        @Nullable
        Row next() throws IOException {
            var line = records.next();
            return line == null ? null : new Row(line, isCutEarly || records.isRecounted());
        }

        /** A chunk ends here that earlier releases made longer. */
        void cutEarly() {
            isCutEarly = true;
        }

        @Override
        public void close() throws IOException {
            records.close();
        }
    }

    /** Reading a field throws {@link BadInput} if the row, or that cell, cannot be read for certain. */
    final class Row implements Fields {
        private final long line;
        private final String[] cells = new String[header.sources().size()];
        private final @Nullable String problem;
        private final boolean isRecounted;

        /** The cells of each column that is joined from several pieces. */
        private Map<String, List<String>> joined = Map.of();

        private int chars;

        private Row(CsvLines.Line record, boolean isRecounted) {
            this.isRecounted = isRecounted;
            line = record.number();
            problem = record.problem() != null ? record.problem() : misfit(record.cells());
            for (int i = 0; i < cells.length; i++) {
                cells[i] = header.sources()
                        .get(i)
                        .read(record, kind.columns().get(i).equals("time") ? " " : ":");
                chars += cells[i].length();
                var source = header.sources().get(i);
                if (source.pieces().size() > 1) {
                    joined = joined.isEmpty() ? new HashMap<>() : joined;
                    joined.put(
                            kind.columns().get(i),
                            source.cells().stream().map(cell -> cell.in(record)).toList());
                }
            }
        }

        long line() {
            return line;
        }

        int chars() {
            return chars;
        }

        /** A few letters become two or three characters in the form in which names are saved. */
        int composedChars() {
            int composed = 0;
            for (var cell : cells) {
                composed += Names.composed(cell).length();
            }
            return composed;
        }

        boolean fits() {
            return problem == null;
        }

        /** Whether earlier releases counted the rows up to this one in another way. */
        boolean isRecounted() {
            return isRecounted;
        }

        /** Whether every release that read the file took this row, given that this one does, and that they {@linkplain EarlierSpellings settle it alike}. */
        boolean wasAlwaysTaken() {
            if (joined.values().stream().flatMap(List::stream).anyMatch(NonValues::isNone)) {
                return false;
            }
            for (int i = 0; i < cells.length; i++) {
                var cell = cells[i];
                boolean taken = switch (kind.columns().get(i)) {
                    case "amount" ->
                        unaided.stream().allMatch(it -> it.amounts().wasAlwaysTaken(cell));
                    case "time" -> unaided.stream().allMatch(it -> it.times().wasAlwaysTaken(cell));
                    case "country", "payee_country", "currency", "remove" ->
                        cell.isBlank() || isCode(kind.columns().get(i), cell.strip());
                    case "bank", "value" -> true;
                    default -> cell.replace(" ", "").length() <= Names.MAX_ID_CHARS;
                };
                if (!taken) {
                    return false;
                }
            }
            return true;
        }

        /** As against a mark for none, which is absent today. */
        private static boolean isCode(String column, String text) {
            return column.equals("remove") ? text.matches("(?i)true|false") : !NonValues.isNone(text);
        }

        /** As it is written; empty if there is none. */
        String cell(String name) {
            int column = kind.columns().indexOf(name);
            return column < 0 ? "" : cells[column];
        }

        /** Whether a transfer's row is valid if it is read so. */
        boolean isValid(Spellings reading) {
            try {
                return !parser.transfer(name -> get(name, reading)).stamped() || kind == FileKind.LIVE;
            } catch (BadInput _) {
                return false;
            }
        }

        @Override
        public String get(String name) {
            return get(name, spellings);
        }

        private String get(String name, Spellings reading) {
            if (problem != null) {
                throw new BadInput(problem);
            }
            var text = cell(name);
            // Two ids that differ only in such bytes would be taken for one.
            if (text.indexOf(UNDECODABLE) >= 0) {
                throw new BadInput(name, text, "UTF-8 text. Save the file as UTF-8");
            }
            var parts = joined.get(name);
            if (parts != null && !NameCells.isPresent(name, parts)) {
                return "";
            } else if (NameCells.isName(name) && !cell("remove").strip().equalsIgnoreCase("true")) {
                for (var cell : parts == null ? List.of(text) : parts) {
                    NameCells.requireUnchanged(name, parts == null ? cell : cell.strip());
                }
                if (text.startsWith("\"") && quotes.equals(Optional.of(Quotes.NONE))) {
                    throw new BadInput(name, text, "no quote before it, since quotes are read as text");
                }
            }
            return switch (name) {
                case "amount" -> reading.amounts().plain(text);
                case "time" -> reading.times().plain(text);
                default -> text;
            };
        }

        /** A row with a cell too many or too few has its values under the wrong names. */
        private @Nullable String misfit(String[] found) {
            boolean fits =
                    found.length >= namedWidth && found.length <= header.names().size();
            for (int i = namedWidth; fits && i < found.length; i++) {
                fits = found[i].isBlank();
            }
            if (fits) {
                return null;
            }
            return "the row has " + found.length + " cells, but the header names " + namedWidth
                    + (found.length > namedWidth ? ". Put quotes around a value that holds the separator" : "");
        }
    }
}
