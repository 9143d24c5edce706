package ringwatch.tools.legacy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.YearLast;
import ringwatch.tools.dataset.AmountCells;
import ringwatch.tools.dataset.Dialect;
import ringwatch.tools.dataset.ReadOptions;
import ringwatch.tools.dataset.Table;
import ringwatch.tools.dataset.TableRow;
import ringwatch.tools.dataset.TimeCells;

/**
 * What the first two releases learnt of a history's spellings. The first, 0.1.0, read by its sample alone. The second put its
 * sample in the digest, and read by the whole file. Both went by {@linkplain Table#passOverPlainly plain records}.
 */
final class EarlierSpellings {
    private final Table table;
    private final ReadOptions options;

    /** Empty if it did not have the options. */
    private final Optional<Sample> first;

    private final Sample second;
    private volatile @Nullable Sample wholeFile;

    EarlierSpellings(Table table, ReadOptions options) throws IOException {
        this.table = table;
        this.options = options;
        first = hasLaterOnes(options) ? Optional.empty() : Optional.of(new Sample(table, options));
        second = new Sample(table, options);
        if (table.kind().hasValues()) {
            table.passOverPlainly(second::add);
            if (first.isPresent()) {
                table.passOverPlainly(first.get()::addAsFirstRelease);
            }
        }
    }

    Optional<Sample> first() {
        return first;
    }

    Sample second() {
        return second;
    }

    /** Whether there is an option for amounts or times that release 0.1.0 did not have. */
    static boolean hasLaterOnes(ReadOptions options) {
        return options.timeUnit().isPresent() || options.roundTo().isPresent() || options.exactExponents();
    }

    /** Whether both settled the row's amount and date as this release does. Safe on any thread. */
    boolean settleAlike(TableRow row) {
        var amount = row.cell("amount").strip();
        var today = table.dialect().conventions();
        return (!AmountCells.readsBothWays(amount)
                        || readBy().allMatch(it -> it.mark(amount).equals(today.markOf(amount))))
                && settleAlike(row.cell("time"), today);
    }

    /** They read a date with dots day first, whatever the option said. */
    private boolean settleAlike(String time, Dialect.Conventions today) {
        if (YearLast.DOTTED.fits(time)) {
            var order = YearLast.DOTTED.readsBothWays(time)
                    ? today.dottedOrder()
                    : TimeCells.orderShownBy(YearLast.DOTTED, time);
            return !order.equals(Optional.of(ReadOptions.DateOrder.MDY));
        }
        return YearLast.SLASHED.readsBothWays(time)
                ? readBy().allMatch(it -> it.order().equals(today.order()))
                : !YearLast.SLASHED.fits(time) || readBy().noneMatch(Sample::showsBothOrders);
    }

    private Stream<Sample> readBy() {
        var known = wholeFile;
        return Stream.concat(first.stream(), Stream.of(known == null ? learnWholeFile() : known));
    }

    private synchronized Sample learnWholeFile() {
        var known = wholeFile;
        if (known != null) {
            return known;
        }
        var sample = new Sample(table, options);
        try {
            table.passOverPlainly(row -> {
                var _ = sample.add(row);
                return true;
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        wholeFile = sample;
        return sample;
    }
}
