package ringwatch.tools.dataset;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.CountryCodes;
import ringwatch.base.input.Fields;
import ringwatch.base.input.Names;
import ringwatch.base.input.Qualifiers;
import ringwatch.base.input.States;
import ringwatch.base.model.Event;
import ringwatch.tools.dataset.ReadOptions.Quotes;

/** One row of a {@link Table}. Reading a field throws {@link BadInput} if the row, or that cell, cannot be read for certain. */
public final class TableRow implements Fields {
    private static final char UNDECODABLE = '\uFFFD';
    private static final Pattern SPLIT_AMOUNT = Pattern.compile("\\d+,\\d{1,3}(?:\\.\\d+)?");

    private final Table table;
    private final long line;
    private final String[] cells;
    private final Qualifiers qualifiers;
    private final List<String> qualifierCells;
    private final @Nullable String problem;
    private final boolean isRecounted;
    private final Optional<String> otherCountry;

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
        qualifiers = table.qualifierColumns().qualifiersOf(record);
        qualifierCells = table.qualifierColumns().cellsOf(qualifiers, record);
        otherCountry = table.qualifierColumns().countryIn(record);
        cells = new String[table.header().sources().size()];
        for (int i = 0; i < cells.length; i++) {
            var column = table.kind().columns().get(i);
            var source = table.header().sources().get(i);
            cells[i] = source.read(record, column.equals("time") ? " " : ":");
            chars += cells[i].length();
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
        for (var cell : cells) {
            composed += Names.composed(cell).length();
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
        return !qualifierCells.isEmpty()
                && fits()
                && states().anyMatch(state -> meanings().skips(state.getKey(), state.getValue()));
    }

    /** Each column of states by its name, with its cell. */
    Stream<Map.Entry<String, String>> states() {
        return IntStream.range(0, qualifierCells.size())
                .filter(i -> qualifiers.all().get(i).kind().isState())
                .mapToObj(i -> Map.entry(qualifiers.all().get(i).name(), qualifierCells.get(i)));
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
    public Qualifiers qualifiers() {
        return qualifiers;
    }

    @Override
    public String get(String name) {
        requireFit();
        var text = cell(name);
        // Two ids that differ only in such bytes would be taken for one.
        if (text.indexOf(UNDECODABLE) >= 0) {
            throw new BadInput(name, text, "UTF-8 text. Save the file as UTF-8");
        }
        if (otherCountry.isPresent()
                && name.equals("payee_country")
                && CountryCodes.meantBy(text).isEmpty()) {
            throw new BadInput("payee_country: got no code, but " + BadInput.shown(otherCountry.get())
                    + " names a country. Fill it in, or give --ignore-column for that one");
        }
        var parts = joined.get(name);
        if (parts != null && !NameCells.isPresent(name, parts)) {
            return "";
        } else if (NameCells.isName(name) && !isRemoval()) {
            requireUnchanged(name, text, parts);
        }
        if (name.equals("time")) {
            return table.times().inItsZone(table.plain(name, text), this);
        }
        var digits = meanings().bankDigits();
        return digits.isPresent() && NameCells.isAccount(name)
                ? BankIds.padded(text, digits.get())
                : table.plain(name, text);
    }

    /** As the user has said that it is meant. A state in which the row holds is none, since only the whole header shows how to judge it. */
    @Override
    public String anyValue(String name) {
        requireFit();
        int index = 0;
        while (!qualifiers().all().get(index).name().equals(name)) {
            index++;
        }
        var column = qualifiers().all().get(index);
        var cell = qualifierCells.get(index);
        var text = Qualifiers.valueOf(_ -> cell, column);
        if (text.isEmpty() || (column.kind().isState() && meanings().keeps(column.name(), text))) {
            return "";
        }
        var states = table.kind() == FileKind.FLAGS
                ? States.ofFlag(cell("flag"))
                : table.kind().states().orElseThrow();
        if (column.kind().isState() && !states.admit(column.kind(), text)) {
            throw states.refusal(
                    column,
                    text,
                    "Give --skip-state " + (Qualifiers.saysNothingInFile(name) ? "COLUMN=" : "")
                            + "STATE to leave such rows out, --keep-state STATE to read them,"
                            + " or --ignore-column NAME if this is no state");
        }
        if (column.kind().isState()) {
            return "";
        }
        return column.kind().isZone() ? meanings().zoneOf(text) : text;
    }

    private Meanings meanings() {
        return table.dialect().stated().meanings();
    }

    private void requireFit() {
        if (problem != null) {
            throw new BadInput(problem);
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
        boolean fits = found.length >= namedWidth;
        for (int i = namedWidth; fits && i < found.length; i++) {
            fits = found[i].isBlank();
        }
        return fits ? Math.max(0, found.length - table.header().names().size()) : -1;
    }

    /** A row with a cell too many or too few has its values under the wrong names. */
    private @Nullable String misfit(String[] found) {
        if (surplusCells == 0 || (surplusCells == table.dialect().surplusCells() && !mayHaveSplitAmount(found))) {
            return UnseenLineEnds.inRow(table.header(), found).orElse(null);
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
                && table.header().sources().get(table.kind().columns().indexOf("amount")).cells().stream()
                        .anyMatch(cell -> SPLIT_AMOUNT
                                .matcher(found[cell.place()] + "," + found[cell.place() + 1])
                                .matches());
    }
}
