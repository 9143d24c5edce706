package ringwatch.tools.dataset;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the two earlier releases learnt of a history's spellings. The first, 0.1.0, read by its sample alone. The second put its
 * sample in the digest, and read by the whole file. Both went by {@linkplain Table#passOverPlainly plain records}.
 */
final class EarlierSpellings {
    private final Table table;

    /** Empty if it did not have the options. */
    private final Optional<Sample> first;

    private final Sample second;
    private volatile @Nullable Sample wholeFile;

    EarlierSpellings(Table table) throws IOException {
        this.table = table;
        first = table.options().hasLaterOnes() ? Optional.empty() : Optional.of(new Sample(table));
        second = new Sample(table);
        if (table.hasValues()) {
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

    /** Whether both settled the row's cells that read both ways as this release does. Safe on any thread. */
    boolean settleAlike(Table.Row row) {
        var amount = row.cell("amount").strip();
        var today = table.spellings();
        return (!AmountCells.readsBothWays(amount)
                        || readBy().allMatch(it ->
                                it.mark(amount).equals(today.amounts().markOf(amount))))
                && (!TimeCells.readsBothWays(row.cell("time"))
                        || readBy().allMatch(
                                        it -> it.order().equals(today.times().eitherFirstOrder())));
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
        var sample = new Sample(table);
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
