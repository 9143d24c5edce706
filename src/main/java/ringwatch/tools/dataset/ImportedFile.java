package ringwatch.tools.dataset;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.client.RingwatchClient;

/**
 * A file as a cluster knows it: by its kind and bytes, with one reading for each dialect in which an import of it was begun.
 * Each reading has chunks of its own.
 */
final class ImportedFile {
    /** A stored dialect must always give the same rows and chunks. Raise this with any change to that, and treat the last as legacy. */
    private static final String READER = "3-";

    /**
     * How a run reads the file, and what the cluster has of that reading and of the others that matter.
     *
     * @param guessed those of release 0.3.0 that this one carries on
     */
    record Reading(Table table, SavedChunks saved, List<OtherReading> others, List<OtherReading> guessed) {}

    private final RingwatchClient client;
    private final DataFile file;
    private final FileKind kind;
    private final String name;
    private final List<SavedChunks> begun;
    private final List<Dialect> dialects;

    ImportedFile(RingwatchClient client, DataFile file, FileKind kind) throws IOException {
        this.client = client;
        this.file = file;
        this.kind = kind;
        name = READER + file.sha256After(kind + "\n") + "-";
        begun = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> SavedChunks.ask(client, name + index))
                .takeWhile(SavedChunks::exists)
                .toList();
        dialects =
                begun.stream().map(saved -> Dialect.fromJson(saved.dialect())).toList();
    }

    /** Takes the dialect that was stored for these options. Any others are added to those of the latest. */
    Reading resume(ReadOptions given, EventParser parser) throws IOException {
        var options = dialects.isEmpty() ? given : given.over(dialects.getLast().options());
        var stored = storedFor(given).or(() -> storedFor(options));
        if (stored.isEmpty() && !dialects.isEmpty()) {
            requireSameRows(given, dialects.getLast().options());
        }
        return stored.isPresent()
                ? readingOf(new Table(file, kind, stored.get(), parser), dialects.lastIndexOf(stored.get()))
                : settle(options, parser);
    }

    /** With a column from elsewhere, such as the credits in place of the debits, other rows or directions may be meant. */
    private void requireSameRows(ReadOptions given, ReadOptions earlier) {
        var repeated = given.meanings().statements().toList();
        var unrepeated = earlier.meanings()
                .statements()
                .filter(it -> repeated.stream().noneMatch(other -> Choice.areOfOneValue(it, other)))
                .sorted()
                .toList();
        earlier.columns().forEach((column, source) -> {
            if (!unrepeated.isEmpty()
                    && !given.columns().getOrDefault(column, source).equals(source)) {
                throw new BadInput(file.path() + ": not read, since an earlier import took " + column + " from "
                        + BadInput.shown(source) + ", with options for "
                        + BadInput.shown(String.join(" and ", unrepeated))
                        + ". Give those again if they still hold, or give --new-dialect");
            }
        });
    }

    /** Goes by these options alone. Reference data needs a new reading if a later one may have replaced its rows. */
    Reading settle(ReadOptions options, EventParser parser) throws IOException {
        var table = new Table(file, kind, options, parser);
        int own = dialects.stream().map(Dialect::closed).toList().lastIndexOf(table.dialect());
        return own >= 0 && (kind == FileKind.HISTORY || own == dialects.size() - 1)
                ? readingOf(table.readWith(dialects.get(own)), own)
                : readingOf(table, -1);
    }

    /** One of release 0.3.0 counts only until this release has begun another. */
    private Optional<Dialect> storedFor(ReadOptions options) {
        boolean hasClosed = dialects.stream().anyMatch(Dialect::isClosed);
        return dialects.stream()
                .filter(dialect ->
                        dialect.isClosed() == hasClosed && dialect.stated().equals(options))
                .findFirst();
    }

    /**
     * History that another reading has saved is not saved again, since a retention may have forgotten it. Reference data is,
     * since a row that was refused before must not be saved after a later one for the same thing.
     */
    private Reading readingOf(Table table, int own) throws IOException {
        var others = new ArrayList<OtherReading>();
        var guessed = new ArrayList<OtherReading>();
        for (int index = 0; index < begun.size(); index++) {
            var dialect = dialects.get(index);
            boolean isCarriedOn = !dialect.isClosed()
                    && (kind == FileKind.HISTORY
                            || dialect.stated()
                                    .columns()
                                    .equals(table.dialect().stated().columns()));
            if (index != own
                    && (isCarriedOn
                            || (kind == FileKind.HISTORY
                                    && !begun.get(index).numbers().isEmpty()))) {
                (isCarriedOn ? guessed : others).add(new StoredReading(table.readWith(dialect), begun.get(index)));
            }
        }
        return new Reading(
                table, own >= 0 ? begun.get(own) : SavedChunks.ask(client, name + begun.size()), others, guessed);
    }
}
