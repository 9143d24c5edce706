package ringwatch.tools.dataset;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.client.RingwatchClient;

/** Loads a data set's reference data and history. A bad row or file is reported, and spoils nothing else. */
public final class Importer {
    /** Hears how an import goes, on the thread that runs it. */
    public interface Listener {
        void started(Path file, long bytes);

        void progress(Tally soFar, long readBytes);

        void problem(String message);

        void finished(Path file, Tally tally);
    }

    /** One file's rows: saved by this run, saved by an earlier one, and not saved. */
    public record Tally(long saved, long earlier, long bad) {}

    private final RingwatchClient client;
    private final EventParser parser;
    private final Listener listener;
    private boolean clean = true;

    public Importer(RingwatchClient client, EventParser parser, Listener listener) {
        this.client = client;
        this.parser = parser;
        this.listener = listener;
    }

    /**
     * Returns when all that can be saved is, and tells whether that was everything.
     *
     * @param overwrites a file may bring back what has been changed or removed
     */
    public boolean load(Path dataSet, ReadOptions options, boolean overwrites) throws IOException {
        var folder = new DataSetFolder(dataSet);
        var run = new TableImport.Run(ChunkLoader.position(client), overwrites);
        folder.unread()
                .forEach(file -> listener.problem(BadInput.shown(String.valueOf(file.getFileName()))
                        + ": not read, since a data set has no file of this name"));
        var tables = new ArrayList<Table>();
        for (var kind : EnumSet.complementOf(EnumSet.of(FileKind.LIVE))) {
            try {
                var file = folder.find(kind);
                if (file.isPresent()) {
                    tables.add(new Table(new DataFile(file.get()), kind, options, parser));
                }
            } catch (BadInput e) {
                problem(String.valueOf(e.getMessage()));
            }
        }
        if (clean && tables.isEmpty() && folder.find(FileKind.LIVE).isEmpty()) {
            throw new BadInput(dataSet + " has none of accounts.csv, identifiers.csv, history.csv, high_risk.csv and"
                    + " flags.csv, plain or .gz");
        }
        if (clean) {
            Table.requireMapped(options, tables);
        }
        beginAll(tables, run);
        for (var table : tables) {
            var current = table.file().hasChanged()
                    ? new Table(new DataFile(table.file().path()), table.kind(), options, parser)
                    : table;
            clean &= new TableImport(client, parser, listener, current, run, false).run();
        }
        return clean;
    }

    /** All begin before any row is saved, so a later run knows of each what was changed meanwhile. */
    private void beginAll(List<Table> tables, TableImport.Run run) throws IOException {
        var imports = new ArrayList<TableImport>();
        boolean brokeOff = false;
        for (var table : tables) {
            if (table.kind() != FileKind.HISTORY) {
                brokeOff = brokeOff || (!imports.isEmpty() && imports.getLast().brokeOff());
                imports.add(new TableImport(client, parser, listener, table, run, brokeOff));
            }
        }
        // A file that is begun no longer shows that it broke off, so those behind it go first.
        imports.reversed().forEach(TableImport::begin);
    }

    private void problem(String message) {
        clean = false;
        listener.problem(message);
    }
}
