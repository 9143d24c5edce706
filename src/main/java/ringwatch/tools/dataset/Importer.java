package ringwatch.tools.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Digests;
import ringwatch.base.model.Event;
import ringwatch.client.RingwatchClient;

/** Loads a data set's reference data and history. A bad row or file is reported, and spoils nothing else. */
public final class Importer {
    /** Change it with anything that moves a chunk's boundary or changes a row's meaning. */
    private static final String FORMAT = "import 1 ";

    /** With three bytes to a character, and one more row, this stays below a chunk's limit. */
    private static final int MAX_CHUNK_CHARS = 500_000;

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
    private Tally tally = new Tally(0, 0, 0);
    private boolean clean = true;

    public Importer(RingwatchClient client, EventParser parser, Listener listener) {
        this.client = client;
        this.parser = parser;
        this.listener = listener;
    }

    /** Returns when all that can be saved is, and tells whether that was everything. */
    public boolean load(Path dataSet, ReadOptions options) throws IOException {
        var tables = new ArrayList<Table>();
        for (var kind : EnumSet.complementOf(EnumSet.of(FileKind.LIVE))) {
            try {
                var file = find(dataSet, kind);
                if (file.isPresent()) {
                    tables.add(new Table(new DataFile(file.get()), kind, options));
                }
            } catch (BadInput e) {
                problem(String.valueOf(e.getMessage()));
            }
        }
        if (clean && tables.isEmpty() && find(dataSet, FileKind.LIVE).isEmpty()) {
            throw new BadInput(dataSet + " has none of accounts.csv, identifiers.csv, history.csv, high_risk.csv and"
                    + " flags.csv, plain or .gz");
        }
        if (clean) {
            Table.requireMapped(options.columns(), tables);
        }
        for (var table : tables) {
            load(table);
        }
        return clean;
    }

    private static Optional<Path> find(Path dataSet, FileKind kind) throws IOException {
        if (Files.isRegularFile(dataSet)) {
            throw new IOException(dataSet + " is a file. Give the folder that holds the data set's files");
        }
        var names = List.of(kind.fileName(), kind.fileName() + ".gz");
        try (var files = Files.list(dataSet)) {
            var found = files.filter(
                            file -> names.contains(file.getFileName().toString().toLowerCase(Locale.ROOT)))
                    .sorted()
                    .toList();
            if (found.size() > 1) {
                throw new BadInput("Both " + found.get(0) + " and " + found.get(1) + " exist. Keep one");
            }
            return found.stream().findAny();
        }
    }

    private void load(Table table) throws IOException {
        var path = table.file().path();
        tally = new Tally(0, 0, 0);
        listener.started(path, Files.size(path));
        table.ignoredColumnsNote().ifPresent(listener::problem);
        var loader = new ChunkLoader(client, digest(table));
        var chunk = new ArrayList<Table.Row>();
        String stopped = null;
        try (var rows = table.rows()) {
            int chars = 0;
            for (var row = rows.next(); row != null; row = rows.next()) {
                chunk.add(row);
                chars += row.chars();
                if (chunk.size() == ChunkLoader.CHUNK_EVENTS || chars > MAX_CHUNK_CHARS) {
                    add(loader, table, chunk);
                    chars = 0;
                }
            }
            add(loader, table, chunk);
        } catch (BadInput e) {
            // The unfinished chunk stays unsent: after a passing read error, its number would hide the rest of it.
            stopped = e.getMessage()
                    + (chunk.isEmpty()
                            ? ""
                            : ". Nothing from line " + chunk.getFirst().line() + " on is loaded");
        }
        loader.finish();
        if (stopped != null) {
            problem(stopped);
        }
        listener.finished(path, tally);
    }

    private void add(ChunkLoader loader, Table table, List<Table.Row> chunk) {
        var rows = List.copyOf(chunk);
        chunk.clear();
        long readBytes = table.file().readBytes();
        loader.add(() -> parse(table, rows, readBytes));
    }

    /** Runs on any thread. */
    private ChunkLoader.Part parse(Table table, List<Table.Row> rows, long readBytes) {
        var events = new ArrayList<Event>(rows.size());
        var lines = new long[rows.size()];
        var problems = new TreeMap<Long, String>();
        for (var row : rows) {
            try {
                lines[events.size()] = row.line();
                events.add(event(table.kind(), row));
            } catch (BadInput e) {
                problems.put(row.line(), String.valueOf(e.getMessage()));
            }
        }
        return new ChunkLoader.Part(events, loaded -> {
            loaded.conflicts().forEach(index -> problems.put(lines[index], "id: another transfer already has this id"));
            problems.forEach((line, problem) -> problem(table.file().at(line) + problem));
            int good = rows.size() - problems.size();
            tally = new Tally(
                    tally.saved() + (loaded.earlier() ? 0 : good),
                    tally.earlier() + (loaded.earlier() ? good : 0),
                    tally.bad() + problems.size());
            listener.progress(tally, readBytes);
        });
    }

    private Event event(FileKind kind, Table.Row row) {
        return switch (kind) {
            case ACCOUNTS -> parser.account(row);
            case IDENTIFIERS -> parser.identifier(row);
            case HISTORY -> parser.history(row);
            case HIGH_RISK -> parser.highRisk(row);
            case FLAGS -> parser.flag(row);
            case LIVE -> throw new IllegalStateException("Live transfers are submitted, not imported");
        };
    }

    private void problem(String message) {
        clean = false;
        listener.problem(message);
    }

    private static String digest(Table table) throws IOException {
        var digest = Digests.sha256();
        digest.update((FORMAT + table.reading() + "\n").getBytes(UTF_8));
        Files.copy(table.file().path(), new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        return HexFormat.of().formatHex(digest.digest());
    }
}
