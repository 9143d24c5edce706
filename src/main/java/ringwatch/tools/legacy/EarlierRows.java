package ringwatch.tools.legacy;

import ringwatch.base.input.BadInput;
import ringwatch.base.input.Names;
import ringwatch.base.input.NonValues;
import ringwatch.tools.dataset.Table;
import ringwatch.tools.dataset.TableRow;
import ringwatch.tools.dataset.TimeCells;

/** Tells whether earlier releases certainly took a row that is valid today, and read it as it is read today. Safe on any thread. */
final class EarlierRows {
    private static final int MAX_AMOUNT_CHARS = 40;

    private final Table today;
    private final Table then;
    private final EarlierSpellings spellings;

    /** The file is read {@code then} with the options of the earlier run. The third release settled conventions as today's does. */
    EarlierRows(Table today, Table then, EarlierSpellings spellings) {
        this.today = today;
        this.then = then;
        this.spellings = spellings;
    }

    boolean thirdTookAlike(TableRow row) {
        var meanings = today.dialect().stated().meanings();
        return today.dialect().surplusCells() == 0
                && meanings.zones().isEmpty()
                && meanings.bankDigits().isEmpty()
                && today.dialect().unnamedColumns() == 0
                && meanings.directions().minus().isEmpty()
                && today.kind().columns().stream().allMatch(column -> thirdTookAlike(column, row.cell(column)));
    }

    boolean firstTwoTookAlike(TableRow row) {
        return thirdTookAlike(row)
                && row.joinedCells().noneMatch(NonValues::isNone)
                && today.kind().columns().stream().allMatch(column -> firstTwoTook(column, row.cell(column)))
                && spellings.settleAlike(row)
                && !removesWhatCannotBeAdded(row);
    }

    private boolean thirdTookAlike(String column, String cell) {
        return switch (column) {
            case "time_zone" -> cell.isBlank();
            case "bank" -> cell.isBlank() || !today.kind().hasValues();
            case "amount" -> readsAlike(column, cell);
            case "time" -> TimeCells.withoutZoneName(cell).equals(cell) && readsAlike(column, cell);
            case "currency" ->
                cell.isBlank()
                        || NonValues.isNone(cell)
                        || (isCode(cell.strip()) && !cell.strip().equalsIgnoreCase("yen"));
            case "payer", "payee", "account", "subject" ->
                cell.replace(" ", "").length() <= Names.MAX_ID_CHARS || Names.isIdentifier(cell);
            default -> true;
        };
    }

    private static boolean isCode(String text) {
        return text.length() == 3 && text.chars().allMatch(Character::isLetter);
    }

    private boolean readsAlike(String column, String cell) {
        try {
            return then.plain(column, cell).equals(today.plain(column, cell));
        } catch (BadInput _) {
            return false;
        }
    }

    /** They refused a mark for none, which is absent today. */
    private static boolean firstTwoTook(String column, String cell) {
        return switch (column) {
            case "amount" -> cell.length() <= MAX_AMOUNT_CHARS && Sample.hasOldestForm(cell.strip());
            case "country", "payee_country", "currency" -> cell.isBlank() || !NonValues.isNone(cell.strip());
            case "remove" -> cell.isBlank() || cell.strip().matches("(?i)true|false");
            case "time", "bank", "value" -> true;
            default -> cell.replace(" ", "").length() <= Names.MAX_ID_CHARS;
        };
    }

    /** The second release refused such a name in a removal too. */
    private boolean removesWhatCannotBeAdded(TableRow row) {
        try {
            if (row.isRemoval()) {
                var _ = today.event(name -> name.equals("remove") ? "" : row.get(name));
            }
            return false;
        } catch (BadInput _) {
            return true;
        }
    }
}
