package ringwatch.tools.dataset;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Files;
import ringwatch.tools.dataset.Importer.Tally;

/** Counts one file's rows, and names those that are not saved. Owned by the thread that runs the import. */
final class ImportReport {
    static final String ID_TAKEN = "id: another transfer already has this id";
    static final String ABSENT = "this is not stored: the retention has forgotten it, or the transfer that had its id"
            + " when it was sent. If it is still wanted, import it in a new file";
    static final String UNCONFIRMED = "this is not in force, and the cluster did not say whether it was saved and then"
            + " changed, as a node of 0.2.0 cannot. Run the command again once all nodes are upgraded and ready";
    static final String STALE = "this has been changed or removed since the cluster had this row, or since the"
            + " import of this file began. Take it out of the file, or give --overwrite to save it";

    private final Importer.Listener listener;
    private final Table table;

    /** Only for reference data. */
    private final LongSet named = new LongOpenHashSet();

    private boolean hasUnprovenRows;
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

    static void nameConflicts(Parsed chunk, ChunkLoader.Loaded loaded) {
        for (int index : loaded.conflicts()) {
            chunk.problems().put(chunk.lines().get(index), loaded.absent().contains(index) ? ABSENT : ID_TAKEN);
        }
    }

    /** Whether it has counted rows as saved that no request of this run has saved. */
    boolean hasUnprovenRows() {
        return hasUnprovenRows;
    }

    boolean hasNamed(long line) {
        return named.contains(line);
    }

    /** An overtaken row is named, unless it is {@code savedLater}. Those of a chunk that was saved earlier are among the stale. */
    void onLoaded(Parsed chunk, ChunkLoader.Loaded loaded, boolean savedLater, long readBytes) {
        var problems = chunk.problems();
        var overtaken = loaded.overtaken().stream()
                .filter(index -> !loaded.earlier() && !loaded.guarded().contains(index))
                .toList();
        nameConflicts(chunk, loaded);
        hasUnprovenRows |= (!loaded.isNew() && !chunk.events().isEmpty())
                || !loaded.guarded().isEmpty();
        if (savedLater) {
            count(0, overtaken.size(), 0);
        } else {
            overtaken.forEach(index -> problems.put(chunk.lines().get(index), STALE));
        }
        problems.forEach((line, problem) -> listener.problem(table.file().at(line) + problem));
        if (table.kind() != FileKind.HISTORY) {
            named.addAll(problems.keySet());
        }
        int good = chunk.events().size() - loaded.conflicts().size() - overtaken.size();
        count(loaded.earlier() ? 0 : good, loaded.earlier() ? good : 0, problems.size());
        listener.progress(tally, readBytes);
    }

    void onNotSent(long savedEarlier, int leftOut) {
        count(0, savedEarlier, 0);
        hasUnprovenRows |= savedEarlier > 0;
        skipped += leftOut;
    }

    /** For a row that has been counted, as saved {@code earlier} or now, unless it was named. */
    void onRefusedAfterAll(long line, String cause, boolean earlier) {
        if (named.add(line)) {
            listener.problem(table.file().at(line) + cause);
            takeBack(1, earlier);
            count(0, 0, 1);
        }
    }

    /** They will be counted anew. */
    void onSavingAgain(int rows) {
        takeBack(rows, true);
    }

    /** Tells whether no row was refused. */
    boolean finish() {
        if (skipped > 0) {
            listener.problem(table.skipNote(skipped));
        }
        listener.finished(table.file().path(), tally);
        return tally.bad() == 0;
    }

    /** What a run beside this one saved first has been counted as saved now. */
    private void takeBack(long rows, boolean earlier) {
        long ofEarlier = earlier ? Math.min(rows, tally.earlier()) : 0;
        count(ofEarlier - rows, -ofEarlier, 0);
    }

    private void count(long saved, long earlier, long bad) {
        tally = new Tally(tally.saved() + saved, tally.earlier() + earlier, tally.bad() + bad);
    }
}
