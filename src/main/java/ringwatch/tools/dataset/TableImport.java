package ringwatch.tools.dataset;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Event;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.dataset.Importer.Tally;

/**
 * Loads one file of a data set, and counts its rows.
 *
 * <p>The cluster remembers a chunk, and not which of its rows were refused. So where it has the file from {@linkplain
 * FileDigests another reading}, the rows which that may have left out are in doubt. A second pass asks about each.
 */
final class TableImport {
    /** With three bytes to a character, and one more row, this stays below a chunk's limit. */
    private static final int MAX_CHUNK_CHARS = 500_000;

    /** So many rows fit in a chunk, however long their names are. */
    private static final int ROWS_AGAIN = 250;

    private static final String ID_TAKEN = "id: another transfer already has this id";
    private static final String UNKNOWN = "an earlier import of this file may have left this row out, and it is not in"
            + " force. Unless it was changed, removed or forgotten since, import it in a new file";

    private static final String STALE =
            "the cluster had this before, and it has been changed or removed since. Take it out"
                    + " of the file, or give --overwrite to save it again";

    /** A chunk's valid rows, with their lines, and the causes of the others by line. */
    private record Parsed(List<Event> events, List<Long> lines, SortedMap<Long, String> problems) {
        Parsed(SortedMap<Long, String> problems) {
            this(new ArrayList<>(), new ArrayList<>(), problems);
        }

        void add(Event event, long line) {
            events.add(event);
            lines.add(line);
        }

        void forEach(ObjLongConsumer<Event> each) {
            for (int i = 0; i < events.size(); i++) {
                each.accept(events.get(i), lines.get(i));
            }
        }
    }

    private final RingwatchClient client;
    private final EventParser parser;
    private final Importer.Listener listener;
    private final Table table;
    private Tally tally = new Tally(0, 0, 0);

    TableImport(RingwatchClient client, EventParser parser, Importer.Listener listener, Table table) {
        this.client = client;
        this.parser = parser;
        this.listener = listener;
        this.table = table;
    }

    /** Tells whether every row is saved. If it {@code overwrites}, so are {@link StaleRows}. */
    boolean run(boolean overwrites) throws IOException {
        var path = table.file().path();
        listener.started(path, Files.size(path));
        table.notes().forEach(listener::problem);
        var digests = FileDigests.of(table);
        var own = new ChunkLoader(client, digests.own());
        var loader = Stream.concat(
                        Stream.of(own), digests.others().stream().map(digest -> new ChunkLoader(client, digest)))
                .max(Comparator.comparingInt(it -> it.savedEarlier().size()))
                .orElseThrow();
        boolean isNew = loader.savedEarlier().isEmpty();
        boolean hasVersions = table.kind() != FileKind.HISTORY;
        var stale = hasVersions && loader.equals(own) && !overwrites ? staleAmongMissing(own) : Set.<Event>of();
        Optional<String> stopped;
        if (!stale.isEmpty()) {
            // A new file's chunks that lack the stale rows have a name of their own, so a later run names those rows
            // again.
            stopped = loadFresh(isNew ? new ChunkLoader(client, digests.own() + "-fresh") : own, stale, isNew);
        } else if (loader.equals(own)) {
            stopped = pass(own, (rows, _) -> own.add(() -> part(parse(rows.stream()))));
        } else {
            stopped = resume(loader, new ChunkLoader(client, digests.own() + "-rest"));
        }
        if (hasVersions && !isNew && overwrites && stopped.isEmpty()) {
            saveAgain(List.copyOf(findStale(Set.of()).values()));
        }
        stopped.ifPresent(listener::problem);
        listener.finished(path, tally);
        return stopped.isEmpty() && tally.bad() == 0;
    }

    /** Once some of the file is saved, a subject with several rows may have been replaced by one of them, so it is not stale. */
    private Set<Event> staleAmongMissing(ChunkLoader own) throws IOException {
        var stale = findStale(own.savedEarlier()).keySet();
        if (!stale.isEmpty() && !own.savedEarlier().isEmpty()) {
            var met = new HashSet<Event>();
            var _ = read((rows, _) -> parse(rows.stream()).events.stream()
                    .map(StaleRows::subjectOf)
                    .filter(subject -> stale.contains(subject) && !met.add(subject))
                    .toList()
                    .forEach(stale::remove));
        }
        return stale;
    }

    private Map<Event, Event> findStale(Set<Integer> skippedChunks) throws IOException {
        var stale = new StaleRows(client);
        // The reading that counts stops at the same place, and says why.
        var _ = read((rows, number) -> {
            if (!skippedChunks.contains(number)) {
                stale.add(() -> parse(rows.stream()).events);
            }
        });
        return stale.finish();
    }

    /** Under a name that no run has used, since the same rows may have been brought back before. */
    private void saveAgain(List<Event> events) {
        new ChunkLoader(client, "again-" + UUID.randomUUID())
                .load(
                        Math.ceilDiv(events.size(), ROWS_AGAIN),
                        number ->
                                events.subList(number * ROWS_AGAIN, Math.min(events.size(), (number + 1) * ROWS_AGAIN)),
                        _ -> {});
        count(events.size(), -(int) Math.min(events.size(), tally.earlier()), 0);
    }

    /**
     * Of a new file it sends only each subject's last row: after a crash, the next run would take an earlier one for a later
     * change. Of one that is begun it sends all, or a later run would find their chunks missing and save them last.
     */
    private Optional<String> loadFresh(ChunkLoader loader, Set<Event> stale, boolean isNew) throws IOException {
        var last = new LastRows();
        var _ = read((rows, _) -> parse(rows.stream()).forEach(last::add));
        return pass(
                loader,
                (rows, _) -> loader.add(() -> {
                    var all = parse(rows.stream());
                    var fresh = new Parsed(all.problems);
                    all.forEach((event, line) -> {
                        if (stale.contains(StaleRows.subjectOf(event))) {
                            fresh.problems.put(line, STALE);
                        } else if (!isNew || last.isLast(event, line)) {
                            fresh.add(event, line);
                        }
                    });
                    return part(fresh, rows.size() - fresh.problems.size());
                }));
    }

    private Optional<String> resume(ChunkLoader begun, ChunkLoader rest) throws IOException {
        var saved = begun.savedEarlier();
        var stopped = pass(
                begun,
                (rows, number) ->
                        begun.add(() -> part(parse(rows.stream().filter(row -> !isInDoubt(row, number, saved))))));
        var stored = new StoredRows(client);
        var stoppedAgain = pass(rest, (rows, number) -> {
            var missing = sift(parse(rows.stream().filter(row -> isInDoubt(row, number, saved))), stored);
            rest.add(() -> part(missing));
        });
        return stopped.or(() -> stoppedAgain);
    }

    private static boolean isInDoubt(Table.Row row, int chunk, Set<Integer> saved) {
        return row.isRecounted() || (saved.contains(chunk) && !row.wasAlwaysTaken());
    }

    /** Counts the rows that are saved, and leaves those that certainly never were. */
    private Parsed sift(Parsed doubtful, StoredRows stored) {
        var missing = new Parsed(doubtful.problems);
        var states = stored.of(doubtful.events);
        for (int i = 0; i < states.size(); i++) {
            long line = doubtful.lines.get(i);
            switch (states.get(i)) {
                case SAVED -> count(0, 1, 0);
                case NEVER_SAVED -> missing.add(doubtful.events.get(i), line);
                case ID_TAKEN -> missing.problems.put(line, ID_TAKEN);
                case UNKNOWN -> missing.problems.put(line, UNKNOWN);
            }
        }
        return missing;
    }

    private Optional<String> pass(ChunkLoader loader, ObjIntConsumer<List<Table.Row>> each) throws IOException {
        var stopped = read(each);
        loader.finish();
        return stopped;
    }

    /** Hands over each chunk's rows with its number. Gives the cause if reading stopped early. */
    private Optional<String> read(ObjIntConsumer<List<Table.Row>> each) throws IOException {
        var chunk = new ArrayList<Table.Row>();
        var stopped = Optional.<String>empty();
        try (var rows = table.rows()) {
            int chars = 0;
            int number = 0;
            for (var row = rows.next(); row != null; row = rows.next()) {
                chunk.add(row);
                chars += row.chars();
                if (chunk.size() == ChunkLoader.CHUNK_EVENTS || chars > MAX_CHUNK_CHARS) {
                    each.accept(List.copyOf(chunk), number++);
                    chunk.clear();
                    chars = 0;
                }
            }
            each.accept(List.copyOf(chunk), number);
        } catch (BadInput e) {
            // The unfinished chunk stays unsent: after a passing read error, its number would hide the rest of it.
            stopped = Optional.of(e.getMessage()
                    + (chunk.isEmpty()
                            ? ""
                            : ". Nothing from line " + chunk.getFirst().line() + " on is loaded"));
        }
        return stopped;
    }

    /** Runs on any thread. */
    private Parsed parse(Stream<Table.Row> rows) {
        var parsed = new Parsed(new TreeMap<>());
        rows.forEach(row -> {
            try {
                parsed.add(event(row), row.line());
            } catch (BadInput e) {
                parsed.problems.put(row.line(), String.valueOf(e.getMessage()));
            }
        });
        return parsed;
    }

    private ChunkLoader.Part part(Parsed chunk) {
        return part(chunk, chunk.events.size());
    }

    /** Its events stand for so many valid rows. */
    private ChunkLoader.Part part(Parsed chunk, int rows) {
        long readBytes = table.file().readBytes();
        return new ChunkLoader.Part(chunk.events, loaded -> {
            loaded.conflicts().forEach(index -> chunk.problems.put(chunk.lines.get(index), ID_TAKEN));
            chunk.problems.forEach(
                    (line, problem) -> listener.problem(table.file().at(line) + problem));
            int good = rows - loaded.conflicts().size();
            count(loaded.earlier() ? 0 : good, loaded.earlier() ? good : 0, chunk.problems.size());
            listener.progress(tally, readBytes);
        });
    }

    private void count(int saved, int earlier, int bad) {
        tally = new Tally(tally.saved() + saved, tally.earlier() + earlier, tally.bad() + bad);
    }

    private Event event(Table.Row row) {
        return switch (table.kind()) {
            case ACCOUNTS -> parser.account(row);
            case IDENTIFIERS -> parser.identifier(row);
            case HISTORY -> parser.history(row);
            case HIGH_RISK -> parser.highRisk(row);
            case FLAGS -> parser.flag(row);
            case LIVE -> throw new IllegalStateException("Live transfers are submitted, not imported");
        };
    }
}
