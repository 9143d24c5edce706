package ringwatch.tools.dataset;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.tools.dataset.ReadOptions.Quotes;

/**
 * The records of a CSV file that are not blank, with their line numbers.
 *
 * <p>A stray quote would swallow the lines after it. So the line where it stands is reported, and reading starts afresh
 * on the next.
 */
final class CsvLines implements Closeable {
    static final int MAX_RECORD_CHARS = 1 << 20;
    static final int MAX_CELLS = 1024;
    private static final int MAX_BROKEN_RECORDS = 100;
    private static final String BROKEN = "a quote is not closed or has text after it, or the row is past the limit of "
            + MAX_CELLS + " cells or " + MAX_RECORD_CHARS + " characters. If quotes are plain text, give --quotes none";

    /** Unicode keeps this out of all text. */
    private static final char NO_QUOTE = '\uFFFF';

    /** One record. With a {@code problem}, its cells mean nothing. It {@code runsOn} if a cell holds a line break. */
    record Line(
            long number,
            String[] cells,
            boolean runsOn,
            @Nullable String problem) {
        static Line refused(long number, String problem) {
            return new Line(number, new String[0], false, problem);
        }

        /** Empty beyond its last. */
        String cell(int place) {
            return place < cells.length ? cells[place] : "";
        }

        /** As does a line of a table that has another separator. */
        boolean holdsOneCell() {
            int last = cells.length - 1;
            while (last > 0 && cells[last].isBlank()) {
                last--;
            }
            return last == 0;
        }
    }

    private final DataFile file;
    private final char separator;
    private final boolean padded;
    private final Quotes quotes;
    private final Cells cells = new Cells();
    private CsvReader<Line> reader;
    private Iterator<Line> records;
    private long brokenLine;
    private int brokenRecords;

    /** If {@code padded}, spaces around cells are layout and are dropped. Otherwise they are part of the value. */
    CsvLines(DataFile file, char separator, boolean padded, Quotes quotes) throws IOException {
        this.file = file;
        this.separator = separator;
        this.padded = padded;
        this.quotes = quotes;
        reader = open();
        records = reader.iterator();
    }

    /** Null at the end. */
    @Nullable
    Line next() throws IOException {
        try {
            if (brokenLine > 0) {
                resume();
            }
            while (records.hasNext()) {
                var line = records.next();
                if (!isBlank(line.cells())) {
                    return line;
                }
            }
            return null;
        } catch (UncheckedIOException e) {
            throw file.unreadable(requireNonNull(e.getCause()));
        } catch (CsvParseException _) {
            return refuse(Math.max(brokenLine, cells.line));
        }
    }

    /** Gives up the record that starts on this line, so that the next one starts on the line after it. */
    Line refuse(long line) {
        if (brokenLine > 0 || ++brokenRecords > MAX_BROKEN_RECORDS) {
            throw new BadInput(file.at(line) + "reading stops here: " + BROKEN);
        }
        brokenLine = line;
        return Line.refused(line, BROKEN);
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }

    private void resume() throws IOException {
        reader.close();
        reader = open();
        reader.skipLines(Math.toIntExact(brokenLine));
        records = reader.iterator();
        brokenLine = 0;
    }

    private CsvReader<Line> open() throws IOException {
        var in = file.open();
        try {
            return CsvReader.builder()
                    .fieldSeparator(separator)
                    .quoteCharacter(quotes == Quotes.CSV ? '"' : NO_QUOTE)
                    .detectBomHeader(true)
                    .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                    .allowUnclosedQuote(false)
                    .trimWhitespacesAroundQuotes(padded)
                    .maxBufferSize(MAX_RECORD_CHARS)
                    .build(cells, in);
        } catch (UncheckedIOException e) {
            in.close();
            throw file.unreadable(requireNonNull(e.getCause()));
        }
    }

    private static boolean isBlank(String[] cells) {
        for (var cell : cells) {
            if (!cell.isBlank()) {
                return false;
            }
        }
        return true;
    }

    private final class Cells extends AbstractBaseCsvCallbackHandler<Line> {
        private final String[] texts = new String[MAX_CELLS];
        private long line;
        private int chars;
        private boolean runsOn;

        @Override
        protected void handleBegin(long startingLine) {
            line = startingLine;
            chars = 0;
            runsOn = false;
        }

        @Override
        protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
            chars += length;
            if (index >= MAX_CELLS || chars > MAX_RECORD_CHARS) {
                throw new CsvParseException(BROKEN);
            }
            var text = new String(buffer, offset, length);
            if (quoted) {
                runsOn |= text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0;
            } else {
                text = padded ? text.strip() : text;
                text = text.equals("null") || text.equals("NULL") ? "" : text;
            }
            texts[index] = text;
        }

        @Override
        protected void handleEmpty() {
            texts[0] = "";
        }

        @Override
        protected Line buildRecord() {
            return new Line(line, Arrays.copyOf(texts, getFieldCount()), runsOn, null);
        }
    }
}
