package ringwatch.cluster.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.base.model.Event;
import ringwatch.base.model.ImportTrail;

/**
 * The {@link ImportTrail} of each file of reference data. A stretch lasts until someone else changes reference data, and all
 * are dropped when the import ends. So a file costs one position for good.
 */
final class ImportTrails {
    /** The state has no other room for a trail than that of a file's chunks. No digest has a space. */
    private static final String PREFIX = "trail ";

    private final Map<String, ImportTrail> trails = new TreeMap<>();

    /** The file that made the last change, if its trail is open. */
    private @Nullable String open;

    private long bytes;

    ImportTrails(List<LedgerState.SeenFile> files) {
        for (var file : files) {
            if (isTrail(file)) {
                long[] numbers = file.chunks();
                put(
                        file.digest().substring(PREFIX.length()),
                        new ImportTrail(numbers[0], Arrays.copyOfRange(numbers, 1, numbers.length)));
            }
        }
    }

    private static boolean isTrail(LedgerState.SeenFile file) {
        return file.digest().startsWith(PREFIX);
    }

    Optional<ImportTrail> of(String digest) {
        return Optional.ofNullable(trails.get(digest));
    }

    long bytes() {
        return bytes;
    }

    /** The earliest counts. */
    void begin(String digest, long position) {
        var trail = of(digest).orElse(ImportTrail.from(position));
        put(digest, new ImportTrail(Math.min(trail.began(), position), trail.edges()));
    }

    void end(String digest) {
        of(digest).ifPresent(trail -> put(digest, ImportTrail.from(trail.began())));
    }

    /** Takes each batch that is saved, with the position before it. */
    void note(Events events, @Nullable Chunk chunk, long before) {
        var file = chunk != null && trails.containsKey(chunk.fileDigest()) ? chunk.fileDigest() : null;
        boolean changesHands = file == null ? open != null : !file.equals(open);
        if (changesHands && hasReferenceData(events)) {
            Stream.of(open, file)
                    .flatMap(Stream::ofNullable)
                    .forEach(digest -> put(digest, of(digest).orElseThrow().withEdge(before)));
        }
    }

    Stream<LedgerState.SeenFile> state() {
        return trails.entrySet().stream()
                .map(file -> new LedgerState.SeenFile(
                        PREFIX + file.getKey(),
                        LongStream.concat(
                                        LongStream.of(file.getValue().began()),
                                        Arrays.stream(file.getValue().edges()))
                                .toArray()));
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
        return Repeats.DIGEST_BYTES + (long) Long.BYTES * trail.edges().length;
    }

    private static boolean hasReferenceData(Events events) {
        return !(events instanceof Events.History)
                && IntStream.range(0, events.size()).mapToObj(events::get).anyMatch(Event::isReferenceData);
    }
}
