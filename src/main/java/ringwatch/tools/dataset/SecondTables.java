package ringwatch.tools.dataset;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.NonValues;
import ringwatch.tools.dataset.CsvLines.Line;

/** Watches one pass over the lines below a header, and stops it where another table may start. */
final class SecondTables {
    private static final Pattern SEPARATOR = Pattern.compile("[" + Layout.SEPARATORS + "]");
    private static final int SHORTEST_HEADING = 3;

    /** Those whose header can be told in a file of any kind, since it has several required names. */
    private static final List<FileKind> WIDE_KINDS =
            Stream.of(FileKind.values()).filter(it -> it.required().size() > 1).toList();

    private final DataFile file;
    private final Header header;
    private final FileKind kind;
    private final Map<String, String> mapping;
    private final boolean isStated;
    private final List<Source.Cell> accountCells;

    /** In their normal form. A line that has none of them is no header of a known kind. */
    private final String[] columnNames;

    /** The places at which every row of accounts so far has had a digit. Null before the first. */
    private @Nullable BitSet numbered;

    /** A line with words at those places. It starts a table if rows with digits follow. */
    private @Nullable Line words;

    private boolean hasAdjacentRows;

    SecondTables(DataFile file, Header header, ReadOptions options) {
        this.file = file;
        this.header = header;
        kind = header.kind();
        mapping = options.columns();
        isStated = options.headerLine(file).isPresent();
        accountCells = header.sources().getFirst().cells();
        columnNames = Stream.concat(
                        Stream.concat(
                                kind.columns().stream(), WIDE_KINDS.stream().map(FileKind::tellingColumn)),
                        header.cells()
                                .filter(Source.Cell::named)
                                .map(cell -> header.names().get(cell.place())))
                .map(Header::normal)
                .distinct()
                .toArray(String[]::new);
    }

    /**
     * Files that were joined have a header each. Throws at that of another table.
     *
     * @param aboveGap the last row, if blank lines set this line apart from it
     */
    boolean isRepeat(Line line, @Nullable Line aboveGap) {
        var cells = line.holdsOneCell() ? SEPARATOR.split(line.cells()[0], -1) : line.cells();
        var split = new Line(line.number(), cells, false, null);
        if (hasColumnName(cells)) {
            if (header.isSameAs(line)) {
                return true;
            } else if (!isStated && namesColumns(line, split, aboveGap != null)) {
                throw mayBeHeader(line);
            }
        } else if (kind == FileKind.ACCOUNTS && !isStated && aboveGap != null && turnsToWords(aboveGap, line)) {
            throw mayBeHeader(line);
        }
        if (kind == FileKind.ACCOUNTS && !isStated && line.problem() == null) {
            hasAdjacentRows |= aboveGap == null && numbered != null;
            watchAccounts(split);
        }
        return false;
    }

    private boolean namesColumns(Line line, Line split, boolean isBelowGap) {
        var other = Header.of(split, header.separator(), kind, mapping);
        var name = Header.normal(header.sources().getFirst().read(line, ":"));
        boolean isLikeHeader = other.mayStartTable()
                || kind.columns().contains(name)
                || WIDE_KINDS.stream()
                        .anyMatch(it -> Header.of(split, header.separator(), it, Map.of())
                                .isComplete());
        boolean isAccount = kind == FileKind.ACCOUNTS && !isBelowGap && other.known() <= 1 && Layout.isNumber(name);
        return !isAccount && (other.isComplete() || (isLikeHeader && !header.findsValueIn(line)));
    }

    /** Below a blank line, it is enough to have no digits where the last row had some, or where the rows above needed no such line. */
    private boolean turnsToWords(Line row, Line next) {
        return !hasNumberedAccount(next)
                && header.cells()
                        .filter(cell -> hasAdjacentRows || hasDigit(cell.in(row)))
                        .map(cell -> cell.in(next))
                        .anyMatch(SecondTables::isWord);
    }

    /** Any text is an account, so a header in words of its own shows only by lacking the digits of the rows around it. */
    private void watchAccounts(Line line) {
        if (hasNumberedAccount(line)) {
            if (words != null) {
                throw mayBeHeader(words);
            }
        } else if (words == null && numbered != null && hasWordsAt(numbered, line)) {
            words = line;
        }
        if (numbered == null) {
            numbered = new BitSet();
            numbered.set(0, line.cells().length);
        }
        for (int place = numbered.nextSetBit(0); place >= 0; place = numbered.nextSetBit(place + 1)) {
            if (place >= line.cells().length || isWord(line.cells()[place])) {
                numbered.clear(place);
            }
        }
    }

    /** Not so a row such as {@code SHOP,c-shop}, whose customer is named after its account. */
    private boolean hasWordsAt(BitSet places, Line line) {
        var account = Header.normal(header.sources().getFirst().read(line, ":"));
        return accountCells.stream().anyMatch(cell -> places.get(cell.place()))
                && account.length() >= SHORTEST_HEADING
                && Arrays.stream(line.cells()).noneMatch(SecondTables::hasDigit)
                && places.stream()
                        .mapToObj(place -> Header.normal(new Source.Cell(place, false).in(line)))
                        .anyMatch(text -> text.length() >= SHORTEST_HEADING && isWord(text) && !text.contains(account));
    }

    private static boolean isWord(String text) {
        return !hasDigit(text) && !text.isEmpty() && !NonValues.isNone(text);
    }

    private boolean hasNumberedAccount(Line line) {
        for (var cell : accountCells) {
            if (hasDigit(cell.in(line))) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasDigit(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isDigit(text.charAt(i))) {
                return true;
            }
        }
        return false;
    }

    private BadInput mayBeHeader(Line line) {
        return new BadInput(file.at(line.number())
                + "reading stops here: this may be a header, and is not the same as"
                + " that on line " + header.line() + ". Give each table a file of its own. If this is a row, give "
                + Layout.option(file, header.line())
                + (line.number() <= header.line() + Layout.MAX_LINES_ABOVE
                        ? ". If all above it is a title, give " + Layout.option(file, line.number())
                        : ""));
    }

    private boolean hasColumnName(String[] cells) {
        for (var cell : cells) {
            for (var name : columnNames) {
                if (Header.spells(cell, name)) {
                    return true;
                }
            }
        }
        return false;
    }
}
