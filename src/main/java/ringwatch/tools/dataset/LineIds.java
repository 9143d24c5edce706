package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Event;
import ringwatch.base.model.Transfer;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.dataset.CsvLines.Line;
import ringwatch.tools.dataset.StoredRows.Payment;

/**
 * An id that is made from a line's number moves when a line above it is added or deleted. So before any row is saved, this looks for
 * a payment that would get a free id, and that the cluster has under an id which the file no longer gives it.
 */
final class LineIds {
    /** So many of the first lines, and of those past the end, are looked up. If none is stored, only one in so many of the rest is. */
    private static final int LINES = 1000;

    private static final int MOST_BANKS = 100;

    private final StoredRows stored;
    private final Table table;
    private final LongPredicate isLookedUp;
    private final List<Probe> probes = new ArrayList<>();
    private final Map<Payment, Long> linesOfUnsaved = new HashMap<>();
    private final Map<Payment, Probe> displaced = new HashMap<>();

    /** A valid row of each bank in the file. A line's id may be stored in the id space of any. */
    private final Map<String, Line> ofEachBank = new TreeMap<>();

    private long nextLine = 1;
    private boolean isAnyStored;

    /** A line with no valid row has only the id of its transfer. */
    private record Probe(long line, Transfer transfer, boolean isRow) {}

    private LineIds(RingwatchClient client, Table table, LongPredicate isLookedUp) throws IOException {
        stored = new StoredRows(client);
        this.table = table;
        this.isLookedUp = isLookedUp;
        table.passOverFittingLines(line -> {
            var bank = new TableRow(table, line, false).cell(FileKind.BANK);
            if (!ofEachBank.containsKey(bank)
                    && ofEachBank.size() < MOST_BANKS
                    && transferOn(line).isPresent()) {
                ofEachBank.put(bank, line);
            }
            return ofEachBank.isEmpty()
                    || !table.header().sourceOf(FileKind.BANK).equals(Source.NONE);
        });
        table.passOverFittingLines(line -> {
            transferOn(line).ifPresent(transfer -> {
                probeEmptyLinesBefore(line.number());
                probe(new Probe(nextLine, transfer, true));
                idsOn(nextLine)
                        .filter(other -> !other.transfer.id().equals(transfer.id()))
                        .forEach(this::probe);
                nextLine++;
            });
            return true;
        });
        probeEmptyLinesBefore(nextLine + LINES);
        lookUp();
    }

    static void requireUnmoved(RingwatchClient client, Table table) throws IOException {
        if (!table.header().sourceOf("id").pieces().contains(new Source.LineNumber())
                || !new LineIds(client, table, line -> line <= LINES || line % LINES == 0).isAnyStored) {
            return;
        }
        var all = new LineIds(client, table, _ -> true);
        var moved = all.linesOfUnsaved.entrySet().stream()
                .filter(row -> all.isStoredOnAnotherLine(row.getKey(), row.getValue()))
                .min(Map.Entry.comparingByValue());
        if (moved.isPresent()) {
            throw new BadInput(table.file().at(moved.get().getValue()) + "nothing is saved, since the cluster has this"
                    + " payment as "
                    + Objects.requireNonNull(all.displaced.get(moved.get().getKey()))
                            .transfer
                            .id() + ". With ids from #line, each row"
                    + " must keep its line: leave a line blank in place of deleting it, and add new ones at the end");
        }
    }

    private boolean isStoredOnAnotherLine(Payment payment, long line) {
        var found = displaced.get(payment);
        return found != null && found.line != line;
    }

    private void probeEmptyLinesBefore(long end) {
        for (; nextLine < end; nextLine++) {
            idsOn(nextLine).forEach(this::probe);
        }
    }

    private Stream<Probe> idsOn(long number) {
        return ofEachBank.values().stream()
                .filter(_ -> isLookedUp.test(number))
                .flatMap(row -> transferOn(new Line(number, row.cells(), false, null)).stream())
                .map(transfer -> new Probe(number, transfer, false));
    }

    private Optional<Transfer> transferOn(Line line) {
        return new TableRow(table, line, false)
                .validEvent()
                .map(event -> event instanceof Event.Live(var live) ? live : ((Event.History) event).transfer());
    }

    private void probe(Probe probe) {
        if (isLookedUp.test(probe.line) && probes.add(probe) && probes.size() == LINES) {
            lookUp();
        }
    }

    private void lookUp() {
        var found =
                stored.paymentsUnder(probes.stream().map(it -> it.transfer.id()).toList());
        for (int i = 0; i < probes.size(); i++) {
            var probe = probes.get(i);
            var own = Payment.of(probe.transfer);
            var spellings = found.get(i).stream()
                    .flatMap(it -> Stream.of(it, it.withoutTime()))
                    .toList();
            isAnyStored |= !spellings.isEmpty();
            if (spellings.isEmpty() && probe.isRow) {
                linesOfUnsaved.putIfAbsent(own, probe.line);
            } else if (!probe.isRow || !spellings.contains(own)) {
                spellings.forEach(it -> displaced.put(it, probe));
            }
        }
        probes.clear();
    }
}
