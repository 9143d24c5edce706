package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.YearLast;
import ringwatch.tools.dataset.Dialect.Conventions;
import ringwatch.tools.dataset.ReadOptions.DateOrder;
import ringwatch.tools.dataset.ReadOptions.DecimalMark;
import ringwatch.tools.dataset.ReadOptions.Quotes;

/**
 * Settles a file's {@link Dialect} from the user's options and what the whole file shows. Nothing else infers how a file is read.
 *
 * <p>A row that is refused can cast doubt on a convention, but settles none: it may be a slip, a footer, or of another system.
 * Whether it is valid may rest on another convention. So all that the file shows is presumed, and what no valid row then backs
 * is dropped, until the rest holds.
 */
final class DialectSurvey {
    private final DataFile file;
    private final FileKind kind;
    private final EventParser parser;
    private final Dialect outline;
    private final Hints<DecimalMark> marks;
    private final Hints<DateOrder> orders;
    private final Hints<DateOrder> dottedOrders;
    private final Header header;
    private int surplusCells;

    DialectSurvey(DataFile file, FileKind kind, ReadOptions options, EventParser parser) throws IOException {
        this.file = file;
        this.kind = kind;
        this.parser = parser;
        header = new Layout(file, kind, options, null).header();
        boolean needsQuotes = options.quotes().isPresent() && hasStrayQuotes(file, header, options);
        UnseenLineEnds.requireNothingAppended(file, header);
        int unnamedColumns = unnamedColumns(options, options.quotes().filter(_ -> needsQuotes));
        var stated = options.narrowedTo(file, header, needsQuotes, unnamedColumns);
        marks = new Hints<>(
                "amount",
                stated.decimalMark(),
                cell -> AmountCells.readsBothWays(AmountCells.bare(cell)),
                cell -> AmountCells.shownBy(AmountCells.bare(cell)));
        orders = hintsOf(YearLast.SLASHED, stated);
        dottedOrders = hintsOf(YearLast.DOTTED, stated);
        outline = new Dialect(
                stated,
                header.separator(),
                header.line(),
                0,
                unnamedColumns,
                new Conventions(stated.decimalMark(), false, stated.dateOrder(), stated.dateOrder()),
                true);
    }

    Dialect settle() throws IOException {
        surplusCells = surplusOfEveryRow();
        var open = Stream.<Hints<?>>of(marks, orders, dottedOrders)
                .filter(hints -> kind.hasValues() && hints.stated.isEmpty())
                .collect(Collectors.toSet());
        open.removeAll(neverMet(open, (hints, row) -> hints.isNeededBy(row)));
        if (!open.isEmpty()) {
            table().passOverFitting(row -> {
                open.forEach(hints -> hints.learn(row));
                return true;
            });
            open.removeIf(hints -> hints.shown.isEmpty());
            dropUnbacked(open);
        }
        return presumed();
    }

    private static Hints<DateOrder> hintsOf(YearLast form, ReadOptions stated) {
        return new Hints<>(
                "time",
                stated.dateOrder(),
                cell -> form.readsBothWays(TimeCells.withoutZoneName(cell)),
                cell -> TimeCells.orderShownBy(form, TimeCells.withoutZoneName(cell)));
    }

    /** The option is meant for such files alone, and must not change how the data set's others are read. */
    private static boolean hasStrayQuotes(DataFile file, Header header, ReadOptions options) throws IOException {
        try (var records = new Records(file, header, options, Optional.empty())) {
            var line = records.next();
            while (line != null && !records.hasStrayQuotes()) {
                line = records.next();
            }
            return records.hasStrayQuotes();
        } catch (BadInput _) {
            return false; // The reading that counts stops at the same place, and says why.
        }
    }

    /** Where only some rows have an empty cell too many, a separator inside a value may have pushed it there. */
    private int surplusOfEveryRow() throws IOException {
        var found = new HashSet<Integer>();
        table().passOverAll(row -> {
            row.surplusCells().ifPresent(found::add);
            return !found.contains(0);
        });
        return found.stream().min(Integer::compare).orElse(0);
    }

    /** Where some rows stop short of the header's empty cells, a separator inside a value may have filled those of the others. */
    private int unnamedColumns(ReadOptions options, Optional<Quotes> quotes) throws IOException {
        int named = header.namedWidth();
        int all = header.names().size();
        int filled = named;
        try (var records = new Records(file.copy(), header, options, quotes)) {
            for (var line = records.next(); line != null && named < all; line = records.next()) {
                if (line.cells().length >= named && line.cells().length < all) {
                    return 0;
                }
                for (int place = filled; place < all && line.cells().length == all; place++) {
                    filled = line.cell(place).isBlank() ? filled : place + 1;
                }
            }
        } catch (BadInput _) {
            // The reading that counts stops at the same place, and says why.
        }
        return filled - named;
    }

    /** Each pass but the last drops a convention, and the last ends at the first rows that back the others. */
    private void dropUnbacked(Set<Hints<?>> presumed) throws IOException {
        Set<Hints<?>> unbacked;
        do {
            unbacked = neverMet(presumed, (hints, row) -> hints.isShownBy(row) && row.isValid());
            unbacked.forEach(hints -> hints.isUnbacked = true);
        } while (presumed.removeAll(unbacked));
    }

    /** Those for which no row passes the test. */
    private Set<Hints<?>> neverMet(Set<Hints<?>> all, BiPredicate<Hints<?>, TableRow> test) throws IOException {
        var left = new HashSet<>(all);
        if (!left.isEmpty()) {
            table().passOverFitting(row -> {
                left.removeIf(hints -> test.test(hints, row));
                return !left.isEmpty();
            });
        }
        return left;
    }

    private Table table() throws IOException {
        return new Table(file, kind, presumed(), parser);
    }

    /** A date with dots and the month first is as likely a slip as the file's way, so it only casts doubt. */
    private Dialect presumed() {
        boolean isPointUsual =
                outline.separator() == ',' && outline.stated().hasThreeDecimals() && marks.allow(DecimalMark.POINT);
        var dotted = dottedOrders.stated.or(() -> Optional.of(DateOrder.DMY).filter(dottedOrders::allow));
        return outline.with(
                surplusCells, new Conventions(marks.convention(), isPointUsual, orders.convention(), dotted));
    }

    /** What the cells of a column that can be read only one way show about those that can be read both ways. */
    private static final class Hints<C> {
        private final String column;
        private final Optional<C> stated;
        private final Predicate<String> readsBothWays;
        private final Function<String, Optional<C>> shownBy;
        private final Set<C> shown = new HashSet<>();
        private boolean isLearnt;
        private boolean isUnbacked;

        Hints(
                String column,
                Optional<C> stated,
                Predicate<String> readsBothWays,
                Function<String, Optional<C>> shownBy) {
            this.column = column;
            this.stated = stated;
            this.readsBothWays = readsBothWays;
            this.shownBy = shownBy;
        }

        boolean isNeededBy(TableRow row) {
            return readsBothWays.test(row.cell(column));
        }

        boolean isShownBy(TableRow row) {
            return shownBy.apply(row.cell(column)).isPresent();
        }

        void learn(TableRow row) {
            isLearnt = true;
            shownBy.apply(row.cell(column)).ifPresent(shown::add);
        }

        /** Whether a convention is needed, and no row speaks against this one. */
        boolean allow(C usual) {
            return isLearnt && shown.stream().allMatch(usual::equals);
        }

        Optional<C> convention() {
            return stated.or(() -> shown.stream().findAny().filter(way -> !isUnbacked && allow(way)));
        }
    }
}
