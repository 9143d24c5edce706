package ringwatch.tools.dataset;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * How one file spells its amounts and times, under one set of options. The file is learnt when a cell first needs it.
 *
 * <p>Only a row that is valid in the end settles a spelling, and whether it is valid may rest on another spelling. So all that
 * the file shows is presumed, and what no valid row then backs is dropped, until the rest holds.
 */
final class Spellings {
    /** Hands over the file's rows that fit its header, for as long as {@code goesOn} says so. */
    interface Pass {
        void over(Predicate<Table.Row> goesOn) throws IOException;
    }

    private final AmountCells amounts;
    private final TimeCells times;
    private final Pass pass;
    private volatile boolean isLearnt;

    /** The thread that learns reads cells too, by what is presumed so far. Used under the lock. */
    private boolean isLearning;

    Spellings(ReadOptions options, boolean commaSeparated, Pass pass) {
        amounts = new AmountCells(options, commaSeparated, this::learn);
        times = new TimeCells(options, this::learn);
        this.pass = pass;
    }

    AmountCells amounts() {
        return amounts;
    }

    TimeCells times() {
        return times;
    }

    /** From any thread. */
    private void learn() {
        if (!isLearnt) {
            learnOnce();
        }
    }

    private synchronized void learnOnce() {
        if (isLearnt || isLearning) {
            return;
        }
        isLearning = true;
        try {
            var shown = new HashSet<Spelling<?>>();
            pass.over(row -> {
                shown.addAll(noteHints(row));
                return true;
            });
            dropUnbacked(shown);
            isLearnt = true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            isLearning = false;
        }
    }

    /** Each pass but the last drops a spelling, and the last ends at the first rows that back the others. */
    private void dropUnbacked(Set<Spelling<?>> presumed) throws IOException {
        while (!presumed.isEmpty()) {
            var unbacked = new HashSet<>(presumed);
            pass.over(row -> {
                var shown = noteHints(row);
                if (!Collections.disjoint(shown, unbacked) && row.isValid(this)) {
                    shown.forEach(unbacked::remove);
                }
                return !unbacked.isEmpty();
            });
            if (unbacked.isEmpty()) {
                return;
            }
            unbacked.forEach(Spelling::markUnbacked);
            presumed.removeAll(unbacked);
        }
    }

    /** Gives the spellings for which the row shows a convention. */
    private List<Spelling<?>> noteHints(Table.Row row) {
        return Stream.concat(amounts.learn(row.cell("amount")).stream(), times.learn(row.cell("time")).stream())
                .toList();
    }
}
