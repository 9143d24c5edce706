package ringwatch.cluster.ledger;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.ImportTrail;

/**
 * The {@link ImportTrail} of each file of reference data. A stretch lasts until someone else changes reference data, and all
 * are dropped when the import ends. So a file costs one position and its dialect for good.
 */
final class ImportTrails {
    private final Map<String, ImportTrail> trails = new TreeMap<>();

    /** The file that made the last change, if its trail is open. */
    private @Nullable String open;

    private final LastWriters ofAccounts = new LastWriters();
    private final LastWriters ofIdentifiers = new LastWriters();
    private final LastWriters ofFlags = new LastWriters();
    private long bytes;

    ImportTrails(LedgerState.Seen seen) {
        seen.madeUpFiles().forEach(file -> file.ifTrail(this::put));
        seen.trails().forEach(file -> put(file.digest(), file.trail()));
    }

    Optional<ImportTrail> of(String digest) {
        return Optional.ofNullable(trails.get(digest));
    }

    long bytes() {
        return bytes;
    }

    /** The earliest position counts, and the first dialect. */
    void begin(String digest, long position, @Nullable String dialect) {
        var trail = of(digest).orElse(ImportTrail.from(position));
        put(
                digest,
                new ImportTrail(
                        Math.min(trail.began(), position),
                        trail.edges(),
                        trail.dialect() == null ? dialect : trail.dialect()));
    }

    void end(String digest) {
        of(digest).ifPresent(trail -> put(digest, new ImportTrail(trail.began(), new long[0], trail.dialect())));
    }

    /** Takes each batch that is saved, with the position before it. */
    void note(Events events, @Nullable Chunk chunk, long before) {
        var file = chunk != null && trails.containsKey(chunk.fileDigest()) ? chunk.fileDigest() : null;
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

    List<LedgerState.FileTrail> state() {
        return trails.entrySet().stream()
                .map(file -> new LedgerState.FileTrail(file.getKey(), file.getValue()))
                .toList();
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
        var last = trails.put(digest, trail);
        bytes += bytesOf(trail) - (last == null ? 0 : bytesOf(last));
        if (trail.isOpen()) {
            open = digest;
        } else if (digest.equals(open)) {
            open = null;
        }
    }

    private static long bytesOf(ImportTrail trail) {
        return Repeats.DIGEST_BYTES
                + (long) Long.BYTES * trail.edges().length
                + (trail.dialect() == null ? 0 : trail.dialect().length());
    }

    private static boolean hasReferenceData(Events events) {
        return !events.isHistory()
                && IntStream.range(0, events.size()).mapToObj(events::get).anyMatch(Event::isReferenceData);
    }
}
