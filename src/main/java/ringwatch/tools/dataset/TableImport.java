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
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.input.Fields;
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
    /** As they are written. Every release ends a chunk here. */
    private static final int MAX_CHUNK_CHARS = 500_000;

    /** With three bytes to a character, and one more row, this stays below a chunk's limit. */
    private static final int MAX_COMPOSED_CHARS = 600_000;

    /** So many rows fit in a chunk, however long their names are. */
    private static final int ROWS_AGAIN = 250;

    private static final String ID_TAKEN = "id: another transfer already has this id";
    private static final String UNKNOWN = "an earlier import of this file may have left this row out, and it is not in"
            + " force. Unless it was changed, removed or forgotten since, import it in a new file";

    private static final String STALE = "this has been changed or removed since the cluster had this row, or since the"
            + " import of this file began. Take it out of the file, or give --overwrite to save it";

    private final RingwatchClient client;
    private final EventParser parser;
    private final Importer.Listener listener;
    private final Table table;
    private final Run run;
    private final EarlierSpellings earlierSpellings;
    private final String ownDigest;
    private final ChunkLoader loader;
    private final boolean isOwnReading;
    private final boolean hasVersions;

    /** It is to overwrite what has been changed since an earlier run. */
    private boolean savesAgain;

    /** The lines that this run has named, if an earlier release began the import. */
    private final Set<Long> named = new HashSet<>();

    private Map<Event, StaleRows.LastRow> stale = Map.of();
    private Tally tally = new Tally(0, 0, 0);

    /**
     * @param position the last one when it started
     * @param overwrites a file may undo what was done through that position
     */
    record Run(long position, boolean overwrites) {}

    /** Only asks the cluster. An earlier release's import {@code brokeOffBefore} this file, if it did in one that comes first. */
    TableImport(
            RingwatchClient client,
            EventParser parser,
            Importer.Listener listener,
            Table table,
            Run run,
            boolean brokeOffBefore)
            throws IOException {
        this.client = client;
        this.parser = parser;
        this.listener = listener;
        this.table = table;
        this.run = run;
        earlierSpellings = new EarlierSpellings(table);
        var digests = FileDigests.of(table, earlierSpellings);
        ownDigest = digests.own();
        var own = new ChunkLoader(client, ownDigest);
        var furthest = Stream.concat(
                        Stream.of(own), digests.others().stream().map(digest -> new ChunkLoader(client, digest)))
                .max(Comparator.comparingInt(it -> it.savedEarlier().size()))
                .orElseThrow();
        isOwnReading = furthest.equals(own);
        hasVersions = table.kind() != FileKind.HISTORY;
        loader = hasVersions ? furthest.apartFromEarlierRelease(brokeOffBefore) : furthest;
    }

    /** Whether an earlier release's import stopped inside this file, and no run has taken it up. */
    boolean brokeOff() throws IOException {
        if (loader.wasBegun() || loader.savedByEarlierRelease().isEmpty()) {
            return false;
        }
        // A chunk with no valid row was never sent.
        var isRowMissing = new AtomicBoolean();
        var _ = read((rows, number) -> {
            if (!isRowMissing.get() && !loader.savedEarlier().contains(number)) {
                isRowMissing.set(!parse(rows.stream()).events().isEmpty());
            }
        });
        return isRowMissing.get();
    }

    /** Begins the file's import in the cluster, and saves no row yet. */
    void begin() {
        boolean isKnown = hasVersions
                && (loader.begin(run.position) < run.position
                        || !loader.savedEarlier().isEmpty());
        savesAgain = isKnown && run.overwrites;
    }

    /** Tells whether every row is saved. */
    boolean run() throws IOException {
        begin();
        var path = table.file().path();
        listener.started(path, Files.size(path));
        table.notes().forEach(listener::problem);
        if (hasVersions && (!run.overwrites || savesAgain)) {
            stale = find(loader.staleRows());
        }
        var stopped = isOwnReading
                ? pass(loader, (rows, _) -> loader.add(() -> part(parse(rows.stream()))))
                : resume(loader, further(ownDigest + "-rest"));
        if (savesAgain && stopped.isEmpty()) {
            saveAgain(List.copyOf(find(StaleRows.notInForce(client)).values()));
        } else if (loader.isRemainder() && stopped.isEmpty()) {
            nameRemainingRowsNotInForce();
        }
        stopped.ifPresent(listener::problem);
        listener.finished(path, tally);
        return stopped.isEmpty() && tally.bad() == 0;
    }

    private ChunkLoader further(String digest) {
        var further = new ChunkLoader(client, digest);
        if (hasVersions) {
            further.begin(run.position);
        }
        return further;
    }

    private Map<Event, StaleRows.LastRow> find(StaleRows finder) throws IOException {
        // The reading that counts stops at the same place, and says why.
        var _ = read((rows, _) -> finder.add(() -> parse(rows.stream())));
        return finder.finish();
    }

    /** With no known beginning, a row that the cluster once had passes for saved. Only one in force certainly is. */
    private void nameRemainingRowsNotInForce() throws IOException {
        var finder = StaleRows.notInForce(client);
        var chunkFromLine = new TreeMap<Long, Integer>();
        var _ = read((rows, number) -> {
            if (!rows.isEmpty() && !loader.savedByEarlierRelease().contains(number)) {
                chunkFromLine.put(rows.getFirst().line(), number);
                finder.add(() -> parse(rows.stream()));
            }
        });
        for (var row : finder.finish().values()) {
            if (!named.contains(row.line())) {
                boolean isEarlier = loader.savedEarlier()
                        .contains(chunkFromLine.floorEntry(row.line()).getValue());
                listener.problem(table.file().at(row.line()) + STALE);
                count(isEarlier ? 0 : -1, isEarlier ? -1 : 0, 1);
            }
        }
    }

    /** Under a name that no run has used, since the same rows may have been brought back before. */
    private void saveAgain(List<StaleRows.LastRow> rows) {
        if (rows.isEmpty()) {
            return;
        }
        count(0, -(int) Math.min(rows.size(), tally.earlier()), 0);
        var again = further("again-" + UUID.randomUUID());
        rows.stream().gather(Gatherers.windowFixed(ROWS_AGAIN)).forEach(some -> {
            var chunk = new Parsed();
            some.forEach(row -> chunk.add(row.event(), row.line()));
            again.add(() -> part(chunk, false));
        });
        again.finish();
        again.end();
    }

    /**
     * No history is added under the other reading's digest, since a run of that reading would take such a chunk for its
     * own. Its saved chunks are sent again only to hear of their conflicts. Reference data is read one way by all runs.
     */
    private Optional<String> resume(ChunkLoader begun, ChunkLoader rest) throws IOException {
        var saved = begun.savedEarlier();
        IntPredicate isBegun = number -> hasVersions || saved.contains(number);
        var stopped = pass(
                begun,
                (rows, number) -> begun.add(() -> part(
                        parse(rows.stream().filter(row -> isBegun.test(number) && !isInDoubt(row, number, saved))))));
        var stored = new StoredRows(client);
        var stoppedAgain = pass(rest, (rows, number) -> {
            var missing = sift(parse(rows.stream().filter(row -> isInDoubt(row, number, saved))), stored);
            var unsent = rows.stream().filter(row -> !isBegun.test(number) && !isInDoubt(row, number, saved));
            rest.add(() -> part(parse(unsent).followedBy(missing)));
        });
        return stopped.or(() -> stoppedAgain);
    }

    private boolean isInDoubt(Table.Row row, int chunk, Set<Integer> saved) {
        return row.isRecounted()
                || (saved.contains(chunk)
                        && (!row.wasAlwaysTaken()
                                || !earlierSpellings.settleAlike(row)
                                || removesWhatCannotBeAdded(row)));
    }

    /** An earlier release refused such a name in a removal too. */
    private boolean removesWhatCannotBeAdded(Table.Row row) {
        try {
            if (row.cell("remove").strip().equalsIgnoreCase("true")) {
                var _ = event(name -> name.equals("remove") ? "" : row.get(name));
            }
            return false;
        } catch (BadInput _) {
            return true;
        }
    }

    /** Counts the rows that are saved, and leaves those that certainly never were. */
    private Parsed sift(Parsed doubtful, StoredRows stored) {
        var missing = new Parsed(doubtful.problems());
        var states = stored.of(doubtful.events());
        for (int i = 0; i < states.size(); i++) {
            long line = doubtful.lines().get(i);
            switch (states.get(i)) {
                case SAVED -> count(0, 1, 0);
                case NEVER_SAVED -> missing.add(doubtful.events().get(i), line);
                case ID_TAKEN -> missing.problems().put(line, ID_TAKEN);
                case UNKNOWN -> {
                    if (savesAgain) {
                        count(0, 1, 0);
                    } else {
                        missing.problems().put(line, UNKNOWN);
                    }
                }
            }
        }
        return missing;
    }

    private Optional<String> pass(ChunkLoader chunks, ObjIntConsumer<List<Table.Row>> each) throws IOException {
        var stopped = read(each);
        chunks.finish();
        if (hasVersions && stopped.isEmpty()) {
            chunks.end();
        }
        return stopped;
    }

    /** Hands over each chunk's rows with its number. Gives the cause if reading stopped early. */
    private Optional<String> read(ObjIntConsumer<List<Table.Row>> each) throws IOException {
        var chunk = new ArrayList<Table.Row>();
        var stopped = Optional.<String>empty();
        try (var rows = table.rows()) {
            int chars = 0;
            int composedChars = 0;
            int number = 0;
            for (var row = rows.next(); row != null; row = rows.next()) {
                chunk.add(row);
                chars += row.chars();
                composedChars += row.composedChars();
                boolean isFull = chunk.size() == ChunkLoader.CHUNK_EVENTS || chars > MAX_CHUNK_CHARS;
                if (isFull || composedChars > MAX_COMPOSED_CHARS) {
                    if (!isFull) {
                        rows.cutEarly();
                    }
                    each.accept(List.copyOf(chunk), number++);
                    chunk.clear();
                    chars = 0;
                    composedChars = 0;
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
        var parsed = new Parsed();
        rows.forEach(row -> {
            try {
                parsed.add(event(row), row.line());
            } catch (BadInput e) {
                parsed.problems().put(row.line(), String.valueOf(e.getMessage()));
            }
        });
        return parsed;
    }

    private ChunkLoader.Part part(Parsed all) {
        var fresh = new Parsed(all.problems());
        for (int i = 0; i < all.events().size(); i++) {
            var event = all.events().get(i);
            var last = stale.isEmpty() ? null : stale.get(StaleRows.subjectOf(event));
            if (last == null) {
                fresh.add(event, all.lines().get(i));
            } else if (savesAgain) {
                // The last row's chunk may be saved without it, and then would not follow this one.
                fresh.add(last.event(), all.lines().get(i));
            } else {
                fresh.problems().put(all.lines().get(i), STALE);
            }
        }
        return part(fresh, savesAgain);
    }

    /** An overtaken row is named, unless it is {@code savedLater}. Those of a chunk that was saved earlier are among the stale. */
    private ChunkLoader.Part part(Parsed chunk, boolean savedLater) {
        table.file().requireUnchanged();
        long readBytes = table.file().readBytes();
        var problems = chunk.problems();
        return new ChunkLoader.Part(chunk.events(), loaded -> {
            var overtaken = loaded.earlier() ? List.<Integer>of() : loaded.overtaken();
            loaded.conflicts().forEach(index -> problems.put(chunk.lines().get(index), ID_TAKEN));
            if (savedLater) {
                count(0, overtaken.size(), 0);
            } else {
                overtaken.forEach(index -> problems.put(chunk.lines().get(index), STALE));
            }
            problems.forEach((line, problem) -> listener.problem(table.file().at(line) + problem));
            if (loader.isRemainder()) {
                named.addAll(problems.keySet());
            }
            int good = chunk.events().size() - loaded.conflicts().size() - overtaken.size();
            count(loaded.earlier() ? 0 : good, loaded.earlier() ? good : 0, problems.size());
            listener.progress(tally, readBytes);
        });
    }

    private void count(int saved, int earlier, int bad) {
        tally = new Tally(tally.saved() + saved, tally.earlier() + earlier, tally.bad() + bad);
    }

    private Event event(Fields row) {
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
