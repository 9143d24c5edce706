package ringwatch.dataset;

import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.input.BadInput;
import ringwatch.input.Fields;

/** A CSV file whose header and spellings are known. Its rows give their fields as the API would take them. */
final class Table {
    private static final int SAMPLE_ROWS = 1000;
    private static final char UNDECODABLE = '\uFFFD';

    private final DataFile file;
    private final FileKind kind;
    private final Header header;
    private final int[] places;
    private final int namedWidth;
    private final AmountCells amounts;
    private final TimeCells times;

    Table(DataFile file, FileKind kind, ReadOptions options) throws IOException {
        this.file = file;
        this.kind = kind;
        header = Header.find(file, kind, options.columns());
        places = header.places().stream().mapToInt(Integer::intValue).toArray();
        namedWidth = header.namedWidth();
        amounts = new AmountCells(options.decimalMark(), header.separator() == ',');
        times = new TimeCells(options.dateOrder());
        if (kind.columns().contains("amount")) {
            learnSpellings();
        }
    }

    /** A mapping with a slip of the pen would otherwise drop an optional column without a word. */
    static void requireMapped(Map<String, String> mapping, Collection<Table> tables) {
        mapping.forEach((column, name) -> {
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

    /** An optional column under another name, such as {@code timestamp}, would otherwise be dropped without a word. */
    Optional<String> ignoredColumnsNote() {
        var ignored = header.ignored();
        return ignored.isEmpty()
                ? Optional.empty()
                : Optional.of(file.path().getFileName() + ": ignoring the columns " + String.join(", ", ignored));
    }

    /** All that decides what the file's bytes mean. */
    String reading() {
        return kind + " " + header.separator() + header.places() + " "
                + amounts.spelling().convention().map(Enum::name).orElse("") + " "
                + times.spelling().convention().map(Enum::name).orElse("");
    }

    Rows rows() throws IOException {
        return new Rows();
    }

    /** Reads on past the sample only while a cell that can be read both ways waits for one that cannot. */
    private void learnSpellings() throws IOException {
        try (var rows = rows()) {
            for (int i = 0;
                    i < SAMPLE_ROWS
                            || amounts.spelling().isOpen()
                            || times.spelling().isOpen();
                    i++) {
                var row = rows.next();
                if (row == null) {
                    return;
                }
                if (row.problem == null) {
                    amounts.learn(row.cell("amount"));
                    times.learn(row.cell("time"));
                }
            }
        } catch (BadInput _) {
            // The reading that counts stops at the same place, and says why after the rows before it.
        }
    }

    /** One pass over the rows below the header. */
    final class Rows implements Closeable {
        private final CsvLines lines;

        private Rows() throws IOException {
            lines = new CsvLines(file, header.separator(), header.padded());
        }

        /** Null at the end. */
        @Nullable
        Row next() throws IOException {
            var line = lines.next();
            while (line != null && line.number() <= header.line()) {
                line = lines.next();
            }
            return line == null ? null : new Row(line);
        }

        @Override
        public void close() throws IOException {
            lines.close();
        }
    }

    /** Reading a field throws {@link BadInput} if the row, or that cell, cannot be read for certain. */
    final class Row implements Fields {
        private final long line;
        private final String[] cells = new String[places.length];
        private final @Nullable String problem;
        private int chars;

        private Row(CsvLines.Line record) {
            line = record.number();
            problem = record.problem() != null ? record.problem() : misfit(record.cells());
            for (int i = 0; i < places.length; i++) {
                cells[i] = places[i] >= 0 && places[i] < record.cells().length ? record.cells()[places[i]] : "";
                chars += cells[i].length();
            }
        }

        long line() {
            return line;
        }

        int chars() {
            return chars;
        }

        /** As it is written; empty if there is none. */
        String cell(String name) {
            int column = kind.columns().indexOf(name);
            return column < 0 ? "" : cells[column];
        }

        @Override
        public String get(String name) {
            if (problem != null) {
                throw new BadInput(problem);
            }
            var text = cell(name);
            // Two ids that differ only in such bytes would be taken for one.
            if (text.indexOf(UNDECODABLE) >= 0) {
                throw new BadInput(name, text, "UTF-8 text. Save the file as UTF-8");
            }
            return switch (name) {
                case "amount" -> amounts.plain(text);
                case "time" -> times.plain(text);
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
