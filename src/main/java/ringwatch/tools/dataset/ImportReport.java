package ringwatch.tools.dataset;

import java.io.IOException;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import ringwatch.tools.dataset.Importer.Tally;

/** Counts one file's rows, and names those that are not saved. Owned by the thread that runs the import. */
final class ImportReport {
    static final String ID_TAKEN = "id: another transfer already has this id";
    static final String STALE = "this has been changed or removed since the cluster had this row, or since the"
            + " import of this file began. Take it out of the file, or give --overwrite to save it";

    private final Importer.Listener listener;
    private final Table table;
    private final Set<Long> named = new HashSet<>();
    private boolean remembersLines;
    private Tally tally = new Tally(0, 0, 0);
    private long skipped;

    ImportReport(Importer.Listener listener, Table table) {
        this.listener = listener;
        this.table = table;
    }

    void start() throws IOException {
        var path = table.file().path();
        listener.started(path, Files.size(path), table.description());
        table.notes().forEach(listener::problem);
    }

    /** For {@link #onRefusedAfterAll}. */
    void rememberLines() {
        remembersLines = true;
    }

    /** An overtaken row is named, unless it is {@code savedLater}. Those of a chunk that was saved earlier are among the stale. */
    void onLoaded(Parsed chunk, ChunkLoader.Loaded loaded, boolean savedLater, long readBytes) {
        var problems = chunk.problems();
        var overtaken = loaded.earlier() ? List.<Integer>of() : loaded.overtaken();
        loaded.conflicts().forEach(index -> problems.put(chunk.lines().get(index), ID_TAKEN));
        if (savedLater) {
            count(0, overtaken.size(), 0);
        } else {
            overtaken.forEach(index -> problems.put(chunk.lines().get(index), STALE));
        }
        problems.forEach((line, problem) -> listener.problem(table.file().at(line) + problem));
        if (remembersLines) {
            named.addAll(problems.keySet());
        }
        int good = chunk.events().size() - loaded.conflicts().size() - overtaken.size();
        count(loaded.earlier() ? 0 : good, loaded.earlier() ? good : 0, problems.size());
        listener.progress(tally, readBytes);
    }

    void onNotSent(int savedEarlier, int leftOut) {
        count(0, savedEarlier, 0);
        skipped += leftOut;
    }

    /** For a row that has been counted, as saved {@code earlier} or now, unless it was named. */
    void onRefusedAfterAll(long line, String cause, boolean earlier) {
        if (!named.contains(line)) {
            listener.problem(table.file().at(line) + cause);
            count(earlier ? 0 : -1, earlier ? -1 : 0, 1);
        }
    }

    /** They will be counted anew. */
    void onSavingAgain(int rows) {
        count(0, -Math.min(rows, tally.earlier()), 0);
    }

    /** Tells whether no row was refused. */
    boolean finish() {
        if (skipped > 0) {
            listener.problem(table.skipNote(skipped));
        }
        listener.finished(table.file().path(), tally);
        return tally.bad() == 0;
    }

    private void count(long saved, long earlier, long bad) {
        tally = new Tally(tally.saved() + saved, tally.earlier() + earlier, tally.bad() + bad);
    }
}
