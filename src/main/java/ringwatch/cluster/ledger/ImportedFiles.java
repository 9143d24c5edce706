package ringwatch.cluster.ledger;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.ImportTrail;
import ringwatch.cluster.ledger.RememberedFiles.File;

/**
 * The saved chunks of each imported file, and its {@link ImportTrail}. A stretch of that lasts until someone else changes reference
 * data, and all are dropped when the import ends.
 */
final class ImportedFiles {
    private final RememberedFiles files;

    /** The file that made the last change, if its trail is open. */
    private @Nullable String open;

    private final LastWriters ofAccounts = new LastWriters();
    private final LastWriters ofIdentifiers = new LastWriters();
    private final LastWriters ofFlags = new LastWriters();

    ImportedFiles(LedgerState.Seen seen) {
        files = new RememberedFiles(seen);
        open = files.withOpenTrail().orElse(null);
    }

    Optional<ImportTrail> of(String digest) {
        return Optional.ofNullable(files.of(digest).trail());
    }

    boolean hasChunkOf(String digest) {
        return !files.of(digest).chunks().isEmpty();
    }

    List<Integer> chunksOf(String digest) {
        return files.of(digest).chunks().stream().boxed().toList();
    }

    long savedThrough(String digest) {
        return files.of(digest).savedThrough();
    }

    boolean hasRoomFor(Chunk chunk, int format) {
        return LogRule.FORGETS_OLDEST_FILES.holdsIn(format) || files.hadRoomFor(chunk);
    }

    /** False if it was saved before. */
    boolean take(Chunk chunk) {
        var chunks = (BitSet) files.of(chunk.fileDigest()).chunks().clone();
        boolean isNew = !chunks.get(chunk.number());
        chunks.set(chunk.number());
        files.change(chunk.fileDigest(), file -> new File(chunks, file.savedThrough(), file.trail()));
        return isNew;
    }

    /** Something of the file has been saved. */
    void onSaved(String digest, long lastPosition, int format) {
        files.change(digest, file -> file.savedThrough(lastPosition));
        if (LogRule.FORGETS_OLDEST_FILES.holdsIn(format)) {
            files.forgetOldest();
            open = open == null || of(open).isEmpty() ? null : open;
        }
    }

    /**
     * The earliest position counts, and the first dialect. Where an earlier release began a file is not known, so its remaining rows
     * may replace nothing.
     */
    void begin(Event.ImportBegan began, long savedAt, int format) {
        var digest = began.fileDigest();
        if (!hasRoomFor(new Chunk(digest, 0), format)) {
            return;
        }
        long position = hasChunkOf(digest) && of(digest).isEmpty() ? 0 : Math.min(began.position(), savedAt);
        var trail = of(digest).orElse(ImportTrail.from(position));
        put(
                digest,
                new ImportTrail(
                        Math.min(trail.began(), position),
                        trail.edges(),
                        trail.dialect() == null ? began.dialect() : trail.dialect()));
        if (LogRule.FORGETS_OLDEST_FILES.holdsIn(format) && !hasChunkOf(digest)) {
            onSaved(digest, savedAt, format);
        }
    }

    void end(String digest) {
        of(digest).ifPresent(trail -> put(digest, new ImportTrail(trail.began(), new long[0], trail.dialect())));
    }

    /** Takes each batch that is saved, with the position before it. */
    void note(Events events, @Nullable Chunk chunk, long before) {
        var file = chunk != null && of(chunk.fileDigest()).isPresent() ? chunk.fileDigest() : null;
        noteWriters(events, file, before);
        boolean changesHands = file == null ? open != null : !file.equals(open);
        if (changesHands && hasReferenceData(events)) {
            Stream.of(open, file)
                    .flatMap(Stream::ofNullable)
                    .forEach(digest -> put(digest, of(digest).orElseThrow().withEdge(before)));
        }
    }

    /** True only if nobody else has saved a row of the same kind as these since their file's import began. */
    boolean isAlone(String digest, Events rows) {
        var writers = rows instanceof Events.Accounts
                ? ofAccounts
                : rows instanceof Events.Identifiers ? ofIdentifiers : ofFlags;
        return (rows instanceof ReferenceRows || rows.asList().stream().allMatch(Event.Flagged.class::isInstance))
                && of(digest)
                        .filter(trail -> writers.isAloneAbove(trail.began(), digest))
                        .isPresent();
    }

    LedgerState.Seen state(List<BatchId> batches, int format) {
        return files.state(batches, LogRule.FORGETS_OLDEST_FILES.holdsIn(format));
    }

    private void noteWriters(Events events, @Nullable String file, long before) {
        ofAccounts.onBatch(before);
        ofIdentifiers.onBatch(before);
        ofFlags.onBatch(before);
        // A chunk in columns has one kind of row.
        int telling = events.isHistory() ? 0 : events instanceof ReferenceRows ? 1 : events.size();
        for (int i = 0; i < telling; i++) {
            switch (events.get(i)) {
                case Event.Account _ -> ofAccounts.onRows(file, before + events.size());
                case Event.Identifier _ -> ofIdentifiers.onRows(file, before + events.size());
                case Event.Flagged _ -> ofFlags.onRows(file, before + events.size());
                case Event.Payment _,
                        Event.HighRisk _,
                        Event.Numbered _,
                        Event.Setting _,
                        Event.Access _,
                        Event.Handling _,
                        Event.Upkeep _ -> {}
            }
        }
    }

    private void put(String digest, ImportTrail trail) {
        files.change(digest, file -> file.with(trail));
        if (trail.isOpen()) {
            open = digest;
        } else if (digest.equals(open)) {
            open = null;
        }
    }

    private static boolean hasReferenceData(Events events) {
        return !events.isHistory()
                && IntStream.range(0, events.size()).mapToObj(events::get).anyMatch(Event::isReferenceData);
    }
}
