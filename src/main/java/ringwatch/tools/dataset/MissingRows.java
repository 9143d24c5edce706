package ringwatch.tools.dataset;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.dataset.OtherReading.Fate;

/** Picks out the rows that no {@link OtherReading} of a file has saved, in one pass. */
final class MissingRows implements Closeable {
    private static final String UNKNOWN = "an earlier import of this file may have left this row out, and it is not in"
            + " force. Unless it was changed, removed or forgotten since, import it in a new file";

    private final StoredRows stored;
    private final List<OtherReading> others;
    private final boolean savesAgain;

    /** With {@code savesAgain}, all that is not in force is saved afterwards, and so is not named. */
    MissingRows(RingwatchClient client, List<OtherReading> others, boolean savesAgain) {
        stored = new StoredRows(client);
        this.others = others;
        this.savesAgain = savesAgain;
    }

    /** Takes the chunks in order. The operator, on any thread, drops the saved rows, and names those that are neither saved nor missing. */
    UnaryOperator<Parsed> among(Chunks.Rows chunk) throws IOException {
        var fates = new ArrayList<Function<TableRow, Fate>>();
        for (var other : others) {
            fates.add(other.fatesOf(chunk));
        }
        return others.isEmpty() ? UnaryOperator.identity() : all -> sift(chunk, all, fates);
    }

    @Override
    public void close() throws IOException {
        for (var other : others) {
            other.close();
        }
    }

    private Parsed sift(Chunks.Rows chunk, Parsed all, List<Function<TableRow, Fate>> fates) {
        var valid = Set.copyOf(all.lines());
        var lines = chunk.rows().stream()
                .filter(row -> valid.contains(row.line()))
                .collect(Collectors.groupingBy(
                        row -> fates.stream()
                                .map(fate -> fate.apply(row))
                                .max(Comparator.naturalOrder())
                                .orElseThrow(),
                        Collectors.mapping(TableRow::line, Collectors.toSet())));
        var missing = new HashSet<>(lines.getOrDefault(Fate.NOT_SENT, Set.of()));
        missing.addAll(lookUp(all.only(lines.getOrDefault(Fate.IN_DOUBT, Set.of()))));
        var sent = lines.getOrDefault(Fate.SENT, Set.of());
        for (int i = 0; i < others.size(); i++) {
            var fate = fates.get(i);
            var itsOwn = all.only(chunk.rows().stream()
                    .filter(row -> sent.contains(row.line()) && fate.apply(row) == Fate.SENT)
                    .map(TableRow::line)
                    .collect(Collectors.toSet()));
            var loaded = stored.confirm(itsOwn.events(), others.get(i).saved());
            if (others.get(i).mayHaveRefused()) {
                missing.addAll(lookUp(itsOwn.only(
                        loaded.conflicts().stream().map(itsOwn.lines()::get).collect(Collectors.toSet()))));
            } else {
                ImportReport.nameConflicts(itsOwn, loaded);
            }
        }
        return all.only(missing);
    }

    /** Gives the lines of those that certainly were never saved. */
    private List<Long> lookUp(Parsed doubtful) {
        var missing = new ArrayList<Long>();
        var states = stored.of(doubtful.events());
        for (int i = 0; i < states.size(); i++) {
            long line = doubtful.lines().get(i);
            switch (states.get(i)) {
                case SAVED -> {}
                case NEVER_SAVED -> missing.add(line);
                case ID_TAKEN -> doubtful.problems().put(line, ImportReport.ID_TAKEN);
                case UNKNOWN -> {
                    if (!savesAgain) {
                        doubtful.problems().put(line, UNKNOWN);
                    }
                }
            }
        }
        return missing;
    }
}
