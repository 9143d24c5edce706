package ringwatch.tools.dataset;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.client.RingwatchClient;

/** Loads a data set's reference data and history. A bad row or file is reported, and spoils nothing else. An {@linkplain OpenQuestions open question} stops all. */
public final class Importer {
    /** Hears how an import goes, on the thread that runs it. */
    public interface Listener {
        void started(Path file, long bytes, String dialect);

        void progress(Tally soFar, long readBytes);

        void problem(String message);

        void finished(Path file, Tally tally);
    }

    /** One file's rows: saved by this run, saved by an earlier one, and not saved. */
    public record Tally(long saved, long earlier, long bad) {}

    /**
     * What a user asks for.
     *
     * @param overwrites a file may bring back what has been changed or removed
     * @param settlesAnew the options of a file's earlier imports do not count
     */
    public record Request(Path dataSet, ReadOptions options, boolean overwrites, boolean settlesAnew) {}

    private final RingwatchClient client;
    private final EventParser parser;
    private final EarlierReleases earlierReleases;
    private final Listener listener;
    private final SharedValues sharedValues = new SharedValues();

    private boolean clean = true;

    public Importer(RingwatchClient client, EventParser parser, EarlierReleases earlierReleases, Listener listener) {
        this.client = client;
        this.parser = parser;
        this.earlierReleases = earlierReleases;
        this.listener = listener;
    }

    /** Returns when all that can be saved is, and tells whether that was everything. */
    public boolean load(Request request) throws IOException {
        try {
            return loadFolder(request);
        } catch (MissingColumns e) {
            throw e.asBadInput();
        }
    }

    private boolean loadFolder(Request request) throws IOException {
        var folder = new DataSetFolder(request.dataSet);
        var run = new TableImport.Run(
                client, listener, ChunkLoader.position(client), request.overwrites, sharedValues::add);
        folder.unread()
                .forEach(file -> listener.problem(BadInput.shown(String.valueOf(file.getFileName()))
                        + ": not read, since a data set has no file of this name"));
        var imports = openAll(folder, request, run);
        // All begin before any row is saved, so a later run knows of each what was changed meanwhile. A file that is
        // begun
        // no longer shows that it was left over, so those behind it go first.
        for (int i = imports.size() - 1; i >= 0; i--) {
            imports.get(i).begin(imports.subList(0, i + 1));
        }
        var loaded = new ArrayList<TableImport>();
        for (var each : imports) {
            var current = each;
            if (each.table().file().hasChanged()) {
                current = open(each.table().file().path(), each.table().kind(), request, run);
                OpenQuestions.requireNone(current.openQuestions().stream().toList());
                current.requireUnmovedIds();
                current.begin(List.of(current));
            }
            BankIds.requireNoTwins(client, current.table(), request.options);
            clean &= current.run();
            loaded.add(current);
        }
        for (var each : loaded) {
            clean &= each.nameIdleFlags();
        }
        sharedValues.note().ifPresent(listener::problem);
        Settling.await(client, listener::problem);
        return clean;
    }

    private List<TableImport> openAll(DataSetFolder folder, Request request, TableImport.Run run) throws IOException {
        var imports = new ArrayList<TableImport>();
        for (var kind : FileKind.ofDataSet().filter(it -> it != FileKind.LIVE).toList()) {
            try {
                var file = folder.find(kind);
                if (file.isPresent()) {
                    imports.add(open(file.get(), kind, request, run));
                }
            } catch (BadInput e) {
                problem(String.valueOf(e.getMessage()));
            }
        }
        if (clean && imports.isEmpty() && folder.find(FileKind.LIVE).isEmpty()) {
            throw new BadInput(
                    request.dataSet + " has none of accounts.csv, identifiers.csv, history.csv, high_risk.csv and"
                            + " flags.csv, plain or .gz");
        }
        if (!imports.isEmpty() || clean) {
            Table.requireOptionsApply(
                    request.options, imports.stream().map(TableImport::table).toList());
        }
        var questions = new ArrayList<OpenQuestions>();
        for (var each : imports) {
            each.openQuestions().ifPresent(questions::add);
        }
        OpenQuestions.requireNone(questions);
        for (var each : imports) {
            each.requireUnmovedIds();
        }
        return imports;
    }

    /** Only asks the cluster. */
    private TableImport open(Path path, FileKind kind, Request request, TableImport.Run run) throws IOException {
        var file = new ImportedFile(client, new DataFile(path), kind);
        var reading = request.settlesAnew ? file.settle(request.options, parser) : file.resume(request.options, parser);
        reading.table().file().requireUnchanged();
        return new TableImport(run, reading, earlierReleases.readingsOf(reading.table()));
    }

    private void problem(String message) {
        clean = false;
        listener.problem(message);
    }
}
