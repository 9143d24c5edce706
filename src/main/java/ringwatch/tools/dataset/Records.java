package ringwatch.tools.dataset;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.tools.dataset.CsvLines.Line;
import ringwatch.tools.dataset.ReadOptions.Quotes;

/**
 * One pass over the records below a file's header, in which no row hides inside another.
 *
 * <p>Two lone quotes make one valid CSV cell of all the lines between them. So does a payer's note that imitates rows,
 * and those must not be saved. Only their number tells the two apart.
 */
final class Records implements Closeable {
    /** Banks pass on a few hundred characters of a payer's text. */
    private static final int MAX_ROWS_IN_A_NOTE = 10;

    /** As many as an id, a payer and a payee. */
    private static final int LEADING_CELLS = 3;

    private final SecondTables secondTables;
    private final Header header;
    private final boolean trustsQuotes;
    private final CsvLines lines;
    private final Deque<Line> refused = new ArrayDeque<>();
    private @Nullable Line last;
    private boolean isRecounted;
    private boolean hasStrayQuotes;

    /** Without {@code quotes} they enclose cells, unless rows would vanish in one. */
    Records(DataFile file, Header header, ReadOptions options, Optional<Quotes> quotes) throws IOException {
        this.header = header;
        secondTables = new SecondTables(file, header, options);
        trustsQuotes = quotes.isPresent();
        lines = new CsvLines(file, header.separator(), header.padded(), quotes.orElse(Quotes.CSV));
    }

    /** Null at the end. */
    @Nullable
    Line next() throws IOException {
        while (refused.isEmpty()) {
            var line = lines.next();
            if (line == null) {
                return null;
            } else if (line.runsOn() && !trustsQuotes && line.number() >= header.line() && refuseIfRows(line)) {
                last = null;
                isRecounted = true;
                hasStrayQuotes = true;
            } else if (line.number() > header.line()) {
                hasStrayQuotes |= line.problem() != null;
                boolean isRepeat = secondTables.isRepeat(line, aboveGap(line));
                last = isRepeat || line.problem() != null ? null : line;
                if (!isRepeat) {
                    return line;
                }
                isRecounted = true;
            }
        }
        return refused.remove();
    }

    /** Whether the records so far differ from a plain reading's, which is how earlier releases cut a file into chunks. */
    boolean isRecounted() {
        return isRecounted;
    }

    /** So far. */
    boolean hasStrayQuotes() {
        return hasStrayQuotes;
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }

    private @Nullable Line aboveGap(Line line) {
        if (last == null || line.problem() != null || line.number() == last.number() + 1) {
            return null;
        }
        return line.number() > linesOf(last).getLast().number() + 1 ? last : null;
    }

    private boolean refuseIfRows(Line record) {
        var inner = linesOf(record);
        long rows = inner.stream()
                .filter(line -> line.number() == header.line() || looksLikeRow(line))
                .count();
        boolean hidesRows = rows > 1
                || (rows == 1 && joinsTwoRows(record, inner))
                || beginsTwice(record, inner)
                || hidesShortRow(inner);
        if (rows > MAX_ROWS_IN_A_NOTE) {
            refused.add(lines.refuse(record.number()));
        } else if (hidesRows) {
            var problem = "lines " + record.number() + " to " + inner.getLast().number()
                    + " may be several rows with stray quotes, or one row with a cell of several lines."
                    + " Give --quotes none or --quotes csv";
            inner.forEach(line -> refused.add(Line.refused(line.number(), problem)));
        }
        return hidesRows;
    }

    /** Its first line may be a row, if a bad one, and gives some of its values. A later line is a row by itself. */
    private boolean joinsTwoRows(Line record, List<Line> inner) {
        var first = inner.getFirst();
        int wholeCells = Arrays.mismatch(first.cells(), record.cells());
        return (first.cells().length >= header.namedWidth() || header.findsValueIn(first))
                && header.cells().anyMatch(cell -> cell.place() < wholeCells)
                && inner.stream()
                        .skip(1)
                        .anyMatch(line -> looksLikeRow(line)
                                && Stream.of(line.cells()).skip(1).noneMatch(Records::isProse));
    }

    /** Below a whole row, a line lacks only one cell, and has an amount, flag or kind where the others would then put it. */
    private boolean hidesShortRow(List<Line> inner) {
        return inner.size() > 1
                && header.hasTellingColumn()
                && looksLikeRow(inner.getFirst())
                && inner.stream()
                        .skip(1)
                        .filter(line ->
                                line.cells().length == header.namedWidth() - 1 && line.cells().length > LEADING_CELLS)
                        .filter(line -> Stream.of(line.cells()).noneMatch(Records::isProse))
                        .anyMatch(line -> header.findsValueIn(line)
                                || header.findsValueIn(new Line(
                                        line.number(),
                                        Stream.concat(Stream.of(""), Stream.of(line.cells()))
                                                .toArray(String[]::new),
                                        false,
                                        null)));
    }

    /** A later line begins as the first does before its quote. A list in a note has items of one form, so it does not. */
    private static boolean beginsTwice(Line record, List<Line> inner) {
        if (inner.size() < 2 || Arrays.mismatch(inner.getFirst().cells(), record.cells()) < LEADING_CELLS) {
            return false;
        }
        var first = leadingForms(inner.getFirst());
        return first.stream().distinct().count() > 1
                && first.stream().anyMatch(Form::hasDigit)
                && inner.stream().skip(1).map(Records::leadingForms).anyMatch(first::equals);
    }

    private record Form(int length, boolean hasDigit, boolean hasLetter, boolean isProse) {}

    private static List<Form> leadingForms(Line line) {
        return Stream.of(line.cells())
                .limit(LEADING_CELLS)
                .map(cell -> new Form(
                        cell.length(),
                        cell.chars().anyMatch(Character::isDigit),
                        cell.chars().anyMatch(Character::isLetter),
                        isProse(cell)))
                .toList();
    }

    /** The record's lines that are not blank, as if the quotes around its line breaks were text. */
    private List<Line> linesOf(Line record) {
        var separator = Pattern.quote(String.valueOf(header.separator()));
        var found = new ArrayList<List<String>>();
        found.add(new ArrayList<>());
        for (var cell : record.cells()) {
            var pieces = cell.split("\r\n|[\r\n]", -1);
            for (int i = 0; i < pieces.length; i++) {
                if (i > 0) {
                    found.add(new ArrayList<>());
                }
                found.getLast()
                        .addAll(pieces.length == 1 ? List.of(cell) : Arrays.asList(pieces[i].split(separator, -1)));
            }
        }
        var inner = new ArrayList<Line>();
        for (int i = 0; i < found.size(); i++) {
            if (!found.get(i).stream().allMatch(String::isBlank)) {
                inner.add(new Line(record.number() + i, found.get(i).toArray(String[]::new), false, null));
            }
        }
        return inner;
    }

    /** A record with a true note has one such line at most, since it has one amount, flag or kind. */
    private boolean looksLikeRow(Line line) {
        if (line.cells().length < header.namedWidth()) {
            return false;
        } else if (header.hasTellingColumn()) {
            return header.findsValueIn(line);
        }
        return Stream.of(line.cells()).skip(header.names().size()).allMatch(String::isBlank)
                && (header.padded() || header.cells().noneMatch(cell -> cell.place() > 0 && isProse(cell.in(line))));
    }

    /** Prose has one space after its commas. More are there to align a column. */
    private static boolean isProse(String cell) {
        return cell.matches(" \\S.*");
    }
}
