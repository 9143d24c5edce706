package ringwatch.tools.legacy;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import ringwatch.base.input.YearLast;
import ringwatch.tools.dataset.AmountCells;
import ringwatch.tools.dataset.ReadOptions;
import ringwatch.tools.dataset.ReadOptions.DateOrder;
import ringwatch.tools.dataset.ReadOptions.DecimalMark;
import ringwatch.tools.dataset.Table;
import ringwatch.tools.dataset.TableRow;
import ringwatch.tools.dataset.TimeCells;

/** The spellings that a file's leading rows show, valid or not. Stored digests name them, so none of this may change. */
final class Sample {
    private static final int FIRST_ROWS = 1000;
    private static final Pattern OLDEST_FORM = Pattern.compile("\\d+(?:\\D\\d{3})*(?:[.,]\\d+)?");

    private final Column<DecimalMark> marks;
    private final Column<DateOrder> orders;
    private final boolean commaSeparated;

    /** Then no row fitted. */
    private final boolean hasSurplusCells;

    private long rows;

    Sample(Table table, ReadOptions options) {
        hasSurplusCells = table.dialect().surplusCells() > 0;
        marks = new Column<>(options.decimalMark());
        orders = new Column<>(options.dateOrder());
        commaSeparated = table.header().separator() == ',';
    }

    /** As against an amount with a sign, an exponent, or groups of two digits. */
    static boolean hasOldestForm(String amount) {
        return OLDEST_FORM.matcher(amount).matches();
    }

    /** Tells whether the next row is among the first ones too. */
    boolean add(TableRow row) {
        return add(row, row.cell("amount").strip());
    }

    /**
     * Tells whether release 0.1.0 read on, as it did while a cell waited for a spelling. Any date that shows no order did, also
     * 01/01. It knew no groups of two digits.
     */
    boolean addAsFirstRelease(TableRow row) {
        var amount = row.cell("amount").strip();
        return add(row, hasOldestForm(amount) ? amount : "") || marks.isOpen() || orders.isOpen();
    }

    private boolean add(TableRow row, String amount) {
        if (row.fits() && !hasSurplusCells) {
            var time = row.cell("time");
            marks.add(
                    AmountCells.shownBy(amount),
                    AmountCells.readsBothWays(amount) && usualMark(amount).isEmpty());
            orders.add(TimeCells.orderShownBy(YearLast.SLASHED, time), YearLast.SLASHED.fits(time));
        }
        return ++rows < FIRST_ROWS;
    }

    /** As a digest has it. */
    String name() {
        return marks.convention().map(Enum::name).orElse("") + " "
                + orders.convention().map(Enum::name).orElse("");
    }

    /** By which an earlier release that had seen these rows read such an amount. Empty if it may have refused it. */
    Optional<DecimalMark> mark(String amount) {
        return marks.shown.isEmpty() ? marks.stated.or(() -> usualMark(amount)) : marks.undisputed();
    }

    /** Likewise for a date that reads both ways. */
    Optional<DateOrder> order() {
        return orders.undisputed();
    }

    /** Then an option, of which a digest may show nothing, refused the dates of the other order. */
    boolean showsBothOrders() {
        return orders.shown.size() > 1;
    }

    /** In any currency. */
    private Optional<DecimalMark> usualMark(String amount) {
        return commaSeparated && amount.contains(".") ? Optional.of(DecimalMark.POINT) : Optional.empty();
    }

    private static final class Column<C extends Enum<C>> {
        private final Optional<C> stated;
        private final Set<C> shown = new HashSet<>();
        private boolean isNeeded;

        Column(Optional<C> stated) {
            this.stated = stated;
        }

        void add(Optional<C> convention, boolean needsOne) {
            convention.ifPresent(shown::add);
            isNeeded |= needsOne;
        }

        boolean isOpen() {
            return isNeeded && stated.isEmpty() && shown.isEmpty();
        }

        Optional<C> convention() {
            return stated.or(() -> shown.size() == 1 ? shown.stream().findAny() : Optional.empty());
        }

        /** The earlier run may not have had the option. */
        Optional<C> undisputed() {
            return shown.size() > 1 ? Optional.empty() : convention();
        }
    }
}
