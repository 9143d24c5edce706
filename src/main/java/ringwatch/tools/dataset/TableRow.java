package ringwatch.tools.dataset;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Names;
import ringwatch.base.model.Event;
import ringwatch.tools.dataset.ReadOptions.Quotes;

/** One row of a {@link Table}. Reading a field throws {@link BadInput} if the row, or that cell, cannot be read for certain. */
public final class TableRow implements Fields {
    private static final char UNDECODABLE = '\uFFFD';
    private static final Pattern SPLIT_AMOUNT = Pattern.compile("\\d+,\\d{1,3}(?:\\.\\d+)?");

    private final Table table;
    private final long line;
    private final String[] cells;
    private final @Nullable String problem;
    private final boolean isRecounted;
    private final boolean isSkipped;

    /** Why its state or its direction is not known. */
    private final @Nullable String doubt;

    /** Negative if the row lacks a cell, or has a value too many. */
    private final int surplusCells;

    /** The cells of each column that is joined from several pieces. */
    private Map<String, List<String>> joined = Map.of();

    private int chars;

    TableRow(Table table, CsvLines.Line record, boolean isRecounted) {
        this.table = table;
        this.isRecounted = isRecounted;
        line = record.number();
        surplusCells = surplusIn(record.cells());
        problem = record.problem() != null ? record.problem() : misfit(record.cells());
        isSkipped = problem == null && table.states().goesOtherWay(record);
        var signed = meanings().directions().goBySign()
                ? SignedAmount.in(table.header().sourceOf("amount").read(record, ":"))
                : Optional.<SignedAmount>empty();
        boolean isCreditBySign = signed.flatMap(
                        it -> meanings().directions().minus().map(it.mark()::isCredit))
                .orElse(false);
        boolean isCredit = isCreditBySign || table.directions().goesOtherWay(record);
        doubt = doubtIn(record, isCredit, signed.isPresent() && !isCreditBySign);
        cells = new String[table.header().sources().size()];
        for (int i = 0; i < cells.length; i++) {
            var column = table.kind().columns().get(i);
            var source =
                    isCredit ? sourceInCredit(column) : table.header().sources().get(i);
            cells[i] = signed.isPresent() && column.equals("amount")
                    ? signed.get().digits()
                    : source.read(record, column.equals("time") ? " " : ":");
            chars += table.kind().isRecent(column) ? 0 : cells[i].length();
            if (source.pieces().size() > 1) {
                joined = joined.isEmpty() ? new HashMap<>() : joined;
                joined.put(
                        column,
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
        for (int i = 0; i < cells.length; i++) {
            composed += table.kind().isRecent(table.kind().columns().get(i))
                    ? 0
                    : Names.composed(cells[i]).length();
        }
        return composed;
    }

    public boolean fits() {
        return problem == null;
    }

    /** How many empty cells it has beyond the header's. Empty if it would not fit without them either. */
    OptionalInt surplusCells() {
        return surplusCells < 0 ? OptionalInt.empty() : OptionalInt.of(surplusCells);
    }

    /** Whether the first two releases counted the rows up to this one in another way. */
    public boolean isRecounted() {
        return isRecounted;
    }

    /** As it is written; empty if there is none. */
    public String cell(String name) {
        int column = table.kind().columns().indexOf(name);
        return column < 0 ? "" : cells[column];
    }

    /** Those that are only a piece of a column. */
    public Stream<String> joinedCells() {
        return joined.values().stream().flatMap(List::stream);
    }

    public boolean isRemoval() {
        return cell("remove").strip().equalsIgnoreCase("true");
    }

    /** Whether the user has said that rows in its state are left out. */
    boolean isSkipped() {
        return isSkipped;
    }

    Event event() {
        return table.event(this);
    }

    /** Empty if it is refused or left out. */
    Optional<Event> validEvent() {
        try {
            return isSkipped() ? Optional.empty() : Optional.of(event());
        } catch (BadInput _) {
            return Optional.empty();
        }
    }

    boolean isValid() {
        return validEvent().isPresent();
    }

    @Override
    public String get(String name) {
        requireFit();
        var text = cell(name);
        // Two ids that differ only in such bytes would be taken for one.
        if (text.indexOf(UNDECODABLE) >= 0) {
            throw new BadInput(name, text, "UTF-8 text. Save the file as UTF-8");
        }
        var parts = joined.get(name);
        if (parts != null && !NameCells.isPresent(name, parts)) {
            return "";
        } else if (NameCells.isName(name) && !isRemoval()) {
            requireUnchanged(name, text, parts);
        }
        if (name.equals("time")) {
            return table.times().inItsZone(table.plain(name, text), cell(FileKind.TIME_ZONE));
        } else if (name.equals(FileKind.TIME_ZONE)) {
            return ""; // It has gone into the time.
        }
        var digits = meanings().bankDigits();
        return digits.isPresent() && NameCells.isAccount(name)
                ? BankIds.padded(text, digits.get())
                : table.plain(name, text);
    }

    /** A statement's payee and country are the other party's, and a credit is paid the other way. Its id is still its own bank's. */
    private Source sourceInCredit(String column) {
        return switch (column) {
            case "payer" -> table.header().sourceOf("payee");
            case "payee" -> table.header().sourceOf("payer");
            case "payee_country" -> Source.NONE;
            default -> table.header().sourceOf(column);
        };
    }

    private @Nullable String doubtIn(CsvLines.Line record, boolean isCredit, boolean isDebitBySign) {
        if (table.states().hasUnsaidIn(record) || table.directions().hasUnsaidIn(record)) {
            return "no option says what its state or direction means";
        }
        boolean isDebit = table.directions().goesUsualWay(record) || isDebitBySign;
        return isCredit && isDebit ? "it is both a debit and a credit, by its columns or its sign" : null;
    }

    private Meanings meanings() {
        return table.dialect().stated().meanings();
    }

    private void requireFit() {
        var cause = problem != null ? problem : doubt;
        if (cause != null) {
            throw new BadInput(cause);
        }
    }

    private void requireUnchanged(String name, String text, @Nullable List<String> parts) {
        for (var cell : parts == null ? List.of(text) : parts) {
            NameCells.requireUnchanged(name, parts == null ? cell : cell.strip());
        }
        if (text.startsWith("\"") && table.dialect().stated().quotes().equals(Optional.of(Quotes.NONE))) {
            throw new BadInput(name, text, "no quote before it, since quotes are read as text");
        }
    }

    private int surplusIn(String[] found) {
        int namedWidth = table.header().namedWidth();
        boolean fits = found.length >= namedWidth + table.dialect().unnamedColumns();
        for (int i = namedWidth + table.dialect().unnamedColumns(); fits && i < found.length; i++) {
            fits = found[i].isBlank();
        }
        return fits ? Math.max(0, found.length - table.header().names().size()) : -1;
    }

    /** A row with a cell too many or too few has its values under the wrong names. */
    private @Nullable String misfit(String[] found) {
        boolean isPlain = surplusCells == 0
                && (table.dialect().unnamedColumns() == 0
                        || found[table.header().namedWidth()].isBlank());
        if (isPlain
                || ((surplusCells == 0 || surplusCells == table.dialect().surplusCells())
                        && !mayHaveSplitAmount(found))) {
            return null;
        }
        int namedWidth = table.header().namedWidth();
        return "the row has " + found.length + " cells, but the header names " + namedWidth
                + (found.length > namedWidth ? ". Put quotes around a value that holds the separator" : "")
                + (surplusCells > 0 ? ", or end the header with as many separators as the row" : "");
    }

    /** With {@code 12,50} in every row and an empty last column, every row ends in a separator too. */
    private boolean mayHaveSplitAmount(String[] found) {
        return table.header().separator() == ','
                && table.kind().hasValues()
                && table.header().sourceOf("amount").cells().stream()
                        .filter(cell -> cell.place() + 1 < found.length)
                        .anyMatch(cell -> SPLIT_AMOUNT
                                .matcher(found[cell.place()] + "," + found[cell.place() + 1])
                                .matches());
    }
}
