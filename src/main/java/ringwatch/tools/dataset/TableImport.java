package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Event;
import ringwatch.client.RingwatchClient;

/** Loads one file of a data set, and sets nothing back unasked. */
final class TableImport {
    /** So many rows fit in a chunk, however long their names are. */
    static final int ROWS_AGAIN = 250;

    /**
     * @param position the last one when it started
     * @param overwrites a file may undo what was done through that position
     * @param watcher hears of each chunk's valid rows
     */
    record Run(
            RingwatchClient client,
            Importer.Listener listener,
            long position,
            boolean overwrites,
            Consumer<List<Event>> watcher) {}

    private final Run run;
    private final Table table;
    private final SavedChunks saved;
    private final List<OtherReading> otherDialects;
    private final List<OtherReading> earlierReleases;
    private final ChunkLoader loader;
    private final ImportReport report;
    private final GuardedRows guarded;
    private final ContactRows contacts;
    private final Optional<IdSpaces> idSpaces;
    private final boolean hasVersions;

    /** It is to overwrite what has been changed since an earlier run. */
    private boolean savesAgain;

    /** It is the rest of an earlier release's import, whose beginning is not known. */
    private boolean isRemainder;

    /** How many rows it has, if an earlier release has saved every one, and it is not to be read again. */
    private OptionalLong allStored = OptionalLong.empty();

    private Map<Event, StaleRows.LastRow> stale = Map.of();

    TableImport(Run run, ImportedFile.Reading reading, List<OtherReading> earlierReleases) {
        this.run = run;
        this.earlierReleases = Stream.concat(earlierReleases.stream(), reading.guessed().stream())
                .toList();
        table = reading.table();
        saved = reading.saved();
        otherDialects = reading.others();
        loader = new ChunkLoader(run.client, saved).named(fileName());
        guarded = new GuardedRows(run.client, table.kind());
        contacts = new ContactRows(run.client);
        report = new ImportReport(run.listener, table);
        hasVersions = table.kind() != FileKind.HISTORY;
        idSpaces = hasVersions ? Optional.empty() : Optional.of(new IdSpaces(run.client, table));
    }

    Table table() {
        return table;
    }

    boolean isOfEarlierRelease() {
        return !earlierReleases.isEmpty();
    }

    /** Whether an earlier release saved some of it at an unknown time, and no run has taken it up since. */
    boolean isLeftOver() {
        return isOfEarlierRelease()
                && saved.began().isEmpty()
                && earlierBeginning().isEmpty();
    }

    /**
     * Empty if there is none. Earlier releases asked nothing, so a file that one of them has saved whole is asked nothing either,
     * and none of it is sent.
     */
    Optional<OpenQuestions> openQuestions() throws IOException {

        var questions = Optional.of(table.openQuestions()).filter(OpenQuestions::anyOpen);
        var earlier = Stream.concat(Stream.of(saved), earlierReleases.stream().map(OtherReading::saved))
                .filter(it -> !it.numbers().isEmpty())
                .findFirst();
        if (questions.isPresent() && earlier.isPresent()) {
            allStored = countIfAllStored(earlier.get());
        }
        return questions.filter(_ -> allStored.isEmpty());
    }

    /** The lines of a file that was begun before have not moved. */
    void requireUnmovedIds() throws IOException {
        if (!saved.exists()) {
            LineIds.requireUnmoved(run.client, table);
        }
    }

    private OptionalLong countIfAllStored(SavedChunks earlier) throws IOException {
        var stored = new StoredRows(run.client);
        long rows = 0;
        try (var chunks = new Chunks(table)) {
            for (var chunk = chunks.next(); chunk != null; chunk = chunks.next()) {
                var parsed = Parsed.of(chunk.rows());
                if (!parsed.problems().isEmpty()
                        || !earlier.numbers().contains(chunk.number())
                        || !stored.confirm(parsed.events(), earlier).conflicts().isEmpty()) {
                    return OptionalLong.empty();
                }
                rows += parsed.size();
            }
            boolean isWhole = chunks.stopped().isEmpty()
                    && (!hasVersions
                            || find(StaleRows.notInForce(run.client), _ -> true).isEmpty());
            return isWhole ? OptionalLong.of(rows) : OptionalLong.empty();
        }
    }

    /** Begins the file's import in the cluster, and saves no row yet. Takes the data set's files up to this one. */
    void begin(List<TableImport> soFar) {
        if (allStored.isPresent()) {
            return;
        }
        // That import may have stopped anywhere, also between two files. So nothing that the cluster has may be
        // replaced.
        boolean isUnknown = saved.began().isEmpty() && soFar.stream().anyMatch(TableImport::isLeftOver);
        var begun = loader.begin(
                earlierBeginning().orElse(isUnknown ? 0 : run.position),
                table.dialect().toJson());
        if (!Dialect.fromJson(begun.dialect()).equals(table.dialect())) {
            throw new BadInput(
                    table.file().path() + ": an import of it with other options has just begun. Run the command again");
        }
        boolean isKnown = begun.position() < run.position || !saved.numbers().isEmpty() || isOfEarlierRelease();
        savesAgain = hasVersions && isKnown && run.overwrites;
        isRemainder = hasVersions && begun.position() == 0 && soFar.stream().anyMatch(TableImport::isOfEarlierRelease);
    }

    /** Once it is begun. Tells whether every row is saved. */
    boolean run() throws IOException {
        report.start();
        if (allStored.isPresent()) {
            report.onNotSent(allStored.getAsLong(), 0);
            return report.finish();
        }
        if (hasVersions && (!run.overwrites || savesAgain)) {
            stale = find(loader.staleRows(), _ -> true);
        }
        guarded.findIn(table);
        var stopped = load();
        if (hasVersions && stopped.isEmpty() && confirm()) {
            loader.end();
        }
        stopped.ifPresent(run.listener::problem);
        idSpaces.stream().flatMap(IdSpaces::notes).forEach(note -> run.listener.problem(fileName() + ": " + note));
        return report.finish() && stopped.isEmpty();
    }

    /** Once all files are loaded. Tells whether each mule flag can stop something. */
    boolean nameIdleFlags() {
        return contacts.name((line, cause) -> run.listener.problem(table.file().at(line) + cause));
    }

    /**
     * A chunk that the cluster remembers may have been saved without some of its rows. So unless this run has saved every row
     * itself, each thing's last row must be in force, or have been saved and then changed by others. Any other is saved now, or
     * named. Tells whether none is left for a later run, which would have to tell this import's changes from others.
     */
    private boolean confirm() throws IOException {
        if (isRemainder && !savesAgain) {
            nameRemainingRowsNotInForce();
        }
        if (!savesAgain && !report.hasUnprovenRows()) {
            return true;
        }
        long position = savesAgain ? run.position : ChunkLoader.position(run.client);
        var missing = find(StaleRows.notInForce(run.client), _ -> true).values().stream()
                .filter(row -> !report.hasNamed(row.line()))
                .toList();
        var byNeed = (savesAgain ? missing : unchangedAmong(missing))
                .stream().collect(Collectors.partitioningBy(row -> guarded.has(row.event())));
        var waiting = byNeed.getOrDefault(true, List.of());
        waiting.forEach(row -> report.onRefusedAfterAll(row.line(), guarded.cause(), true));
        var refused = saveAgain(byNeed.getOrDefault(false, List.of()), position);
        refused.forEach(line -> report.onRefusedAfterAll(line, guarded.cause(), false));
        return waiting.isEmpty() && refused.isEmpty();
    }

    /** Of the rest, it names those that were never saved. */
    private List<StaleRows.LastRow> unchangedAmong(List<StaleRows.LastRow> rows) {
        Set<StaleRows.LastRow> changed;
        try {
            changed = loader.changedRows().pick(rows);
        } catch (CompletionException _) {
            rows.forEach(row -> report.onRefusedAfterAll(row.line(), ImportReport.UNCONFIRMED, true));
            return List.of();
        }
        var stale = loader.staleRows().pick(List.copyOf(changed));
        rows.stream()
                .filter(stale::contains)
                .forEach(row -> report.onRefusedAfterAll(row.line(), ImportReport.STALE, true));
        return rows.stream().filter(row -> !changed.contains(row)).toList();
    }

    private String fileName() {
        return String.valueOf(table.file().path().getFileName());
    }

    private Optional<Long> earlierBeginning() {
        return earlierReleases.stream()
                .flatMap(reading -> reading.saved().began().stream().boxed())
                .min(Long::compare);
    }

    /** Gives the cause if reading stopped early. */
    private Optional<String> load() throws IOException {
        var others =
                Stream.concat(otherDialects.stream(), earlierReleases.stream()).toList();
        try (var chunks = new Chunks(table);
                var missing = new MissingRows(run.client, others, savesAgain)) {
            for (var chunk = chunks.next(); chunk != null; chunk = chunks.next()) {
                var current = chunk;
                var onlyMissing = missing.among(chunk);
                loader.add(() -> prepare(current, onlyMissing));
            }
            loader.finish();
            return chunks.stopped();
        }
    }

    /** Runs on any thread. */
    private ChunkLoader.Part prepare(Chunks.Rows chunk, UnaryOperator<Parsed> onlyMissing) {
        var rows = chunk.rows();
        var all = Parsed.of(rows);
        int read = all.size();
        contacts.note(all);
        var fresh = idSpaces.map(it -> it.withoutTwins(all, chunk.number())).orElseGet(() -> withoutStale(all));
        var missing = guarded.takeFrom(onlyMissing.apply(fresh));
        table.file().requireUnchanged();
        long readBytes = table.file().readBytes();
        return new ChunkLoader.Part(missing.events(), loaded -> {
            run.watcher.accept(all.events());
            report.onNotSent(read - missing.size(), rows.size() - read);
            report.onLoaded(missing, loaded, savesAgain, readBytes);
        });
    }

    private Parsed withoutStale(Parsed all) {
        if (stale.isEmpty()) {
            return all;
        }
        var fresh = new Parsed(all.problems());
        for (int i = 0; i < all.events().size(); i++) {
            var event = all.events().get(i);
            var last = stale.get(StaleRows.subjectOf(event));
            if (last == null) {
                fresh.add(event, all.lines().get(i));
            } else if (savesAgain) {
                // The last row's chunk may be saved without it, and then would not follow this one.
                fresh.add(last.event(), all.lines().get(i));
            } else {
                fresh.problems().put(all.lines().get(i), ImportReport.STALE);
            }
        }
        return fresh;
    }

    /** If reading stops, the reading that counts stops at the same place, and says why. */
    private Map<Event, StaleRows.LastRow> find(StaleRows finder, Predicate<Chunks.Rows> counts) throws IOException {
        try (var chunks = new Chunks(table)) {
            for (var chunk = chunks.next(); chunk != null; chunk = chunks.next()) {
                var rows = chunk.rows();
                if (counts.test(chunk)) {
                    finder.add(() -> Parsed.of(rows));
                }
            }
        }
        return finder.finish();
    }

    /** With no known beginning, a row that the cluster once had passes for saved. Only one in force certainly is. */
    private void nameRemainingRowsNotInForce() throws IOException {
        var chunkFromLine = new TreeMap<Long, Integer>();
        var found = find(StaleRows.notInForce(run.client), chunk -> {
            chunkFromLine.put(chunk.rows().getFirst().line(), chunk.number());
            return earlierReleases.stream()
                    .noneMatch(reading -> reading.saved().numbers().contains(chunk.number()));
        });
        for (var row : found.values()) {
            report.onRefusedAfterAll(
                    row.line(),
                    ImportReport.STALE,
                    saved.numbers()
                            .contains(chunkFromLine.floorEntry(row.line()).getValue()));
        }
    }

    /**
     * Under a name that no run has used, since the same rows may have been brought back before. They undo nothing above the
     * position. Gives the lines of those that need a second approval.
     */
    private List<Long> saveAgain(List<StaleRows.LastRow> rows, long position) {
        if (rows.isEmpty()) {
            return List.of();
        }
        var refused = new ArrayList<Long>();
        table.file().requireUnchanged();
        report.onSavingAgain(rows.size());
        var again = new ChunkLoader(run.client, "again-" + UUID.randomUUID()).named(fileName());
        var _ = again.begin(position, "");
        rows.stream().gather(Gatherers.windowFixed(ROWS_AGAIN)).forEach(some -> {
            var chunk = new Parsed();
            some.forEach(row -> chunk.add(row.event(), row.line()));
            again.add(() -> new ChunkLoader.Part(chunk.events(), loaded -> {
                report.onLoaded(chunk, loaded, false, table.file().readBytes());
                loaded.guarded().stream().sorted().map(chunk.lines()::get).forEach(refused::add);
            }));
        });
        again.finish();
        again.end();
        return refused;
    }
}
