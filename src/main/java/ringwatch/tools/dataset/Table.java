package ringwatch.tools.dataset;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Fields;

/** A CSV file whose header and spellings are known. Its rows give their fields as the API would take them. */
final class Table {
    private static final int SAMPLE_ROWS = 1000;
    private static final char UNDECODABLE = '\uFFFD';

    private final DataFile file;
    private final FileKind kind;
    private final Header header;
    private final String reading;
    private final int namedWidth;
    private final AmountCells amounts;
    private final TimeCells times;
    private volatile boolean learntAll;

    Table(DataFile file, FileKind kind, ReadOptions options) throws IOException {
        this.file = file;
        this.kind = kind;
        header = Header.find(file, kind, options.columns());
        namedWidth = header.namedWidth();
        amounts = new AmountCells(options, header.separator() == ',', this::learnAll);
        times = new TimeCells(options, this::learnAll);
        boolean hasValues = kind.columns().contains("amount");
        if (hasValues) {
            learn(SAMPLE_ROWS);
        }
        // The sample says nothing that the bytes do not. It is here so that a file keeps the digest that 0.1.0 gave it.
        reading = kind + " " + header.separator() + header.sources() + " "
                + amounts.spelling().soFar().map(Enum::name).orElse("") + " "
                + times.spelling().soFar().map(Enum::name).orElse("")
                + (hasValues ? options.aboutValues() : "");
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
        return reading;
    }

    Rows rows() throws IOException {
        return new Rows(file);
    }

    /** From any thread. */
    private void learnAll() {
        if (!learntAll) {
            learnAllOnce();
        }
    }

    private synchronized void learnAllOnce() {
        try {
            if (!learntAll) {
                learn(Long.MAX_VALUE);
                learntAll = true;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void learn(long maxRows) throws IOException {
        try (var rows = new Rows(new DataFile(file.path()))) {
            for (long i = 0; i < maxRows; i++) {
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

        private Rows(DataFile file) throws IOException {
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
        private final String[] cells = new String[header.sources().size()];
        private final @Nullable String problem;
        private int chars;

        private Row(CsvLines.Line record) {
            line = record.number();
            problem = record.problem() != null ? record.problem() : misfit(record.cells());
            for (int i = 0; i < cells.length; i++) {
                cells[i] = header.sources()
                        .get(i)
                        .read(record, kind.columns().get(i).equals("time") ? " " : ":");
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
