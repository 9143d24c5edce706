package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Chunk;
import ringwatch.cluster.legacy.MadeUpFile;

/** Tells a new batch from one that is sent again. It grows by 16 bytes for each start of a node, and a bit a chunk. */
final class Repeats {
    /** Each checkpoint holds the files' digests and chunks. This is room for over 100,000 files. */
    private static final long MAX_FILE_BYTES = 16 << 20;

    static final int DIGEST_BYTES = 128;

    private final Long2LongOpenHashMap lastSequence = new Long2LongOpenHashMap();
    private final Map<String, BitSet> chunks = new TreeMap<>();
    private final Map<String, Long> savedThrough = new TreeMap<>();
    private final ImportTrails trails;
    private long fileBytes;

    Repeats(LedgerState.Seen seen) {
        seen.batches().forEach(last -> lastSequence.put(last.sender(), last.sequence()));
        trails = new ImportTrails(seen);
        seen.files().stream()
                .filter(file -> !MadeUpFile.isOne(file.digest()))
                .forEach(file -> chunks.put(file.digest(), BitSet.valueOf(file.chunks())));
        seen.files().forEach(file -> onSaved(file.digest(), file.savedThrough()));
        fileBytes = chunks.values().stream()
                .mapToLong(saved -> bytesOfFile(saved.length()))
                .sum();
    }

    /** Takes only a sender's next batch, so that one lost on the way cannot be overtaken. */
    boolean take(long sender, long sequence) {
        boolean isNext = sequence == lastSequence.get(sender) + 1;
        if (isNext) {
            lastSequence.put(sender, sequence);
        }
        return isNext;
    }

    boolean isAhead(long sender, long sequence) {
        return sequence > lastSequence.get(sender) + 1;
    }

    /** Asked before a chunk is sent, so those that are under way can still pass the bound a little. */
    boolean hasRoomFor(Chunk chunk) {
        long growth = growth(chunk);
        return growth == 0 || fileBytes + trails.bytes() + growth <= MAX_FILE_BYTES;
    }

    boolean take(Chunk chunk) {
        fileBytes += growth(chunk);
        var saved = chunks.computeIfAbsent(chunk.fileDigest(), _ -> new BitSet());
        boolean isNew = !saved.get(chunk.number());
        saved.set(chunk.number());
        return isNew;
    }

    void onSaved(String fileDigest, long lastPosition) {
        savedThrough.put(fileDigest, lastPosition);
    }

    long savedThrough(String fileDigest) {
        return savedThrough.getOrDefault(fileDigest, 0L);
    }

    ImportTrails trails() {
        return trails;
    }

    /** Where an earlier release began a file is not known, so its remaining rows may replace nothing. With no room, it begins none. */
    void begin(String fileDigest, long position, @Nullable String dialect) {
        if (hasRoomFor(new Chunk(fileDigest, 0))) {
            trails.begin(
                    fileDigest,
                    chunks.containsKey(fileDigest) && trails.of(fileDigest).isEmpty() ? 0 : position,
                    dialect);
        }
    }

    boolean hasChunkOf(String fileDigest) {
        return chunks.containsKey(fileDigest);
    }

    List<Integer> chunksOf(String fileDigest) {
        return chunks.getOrDefault(fileDigest, new BitSet()).stream().boxed().toList();
    }

    private long growth(Chunk chunk) {
        var saved = chunks.get(chunk.fileDigest());
        return Math.max(0, bytesOfFile(chunk.number() + 1) - (saved == null ? 0 : bytesOfFile(saved.length())));
    }

    private static long bytesOfFile(int chunks) {
        return DIGEST_BYTES + (long) Math.ceilDiv(chunks, Long.SIZE) * Long.BYTES;
    }

    LedgerState.Seen state() {
        return new LedgerState.Seen(
                lastSequence.long2LongEntrySet().stream()
                        .map(last -> new BatchId(last.getLongKey(), last.getLongValue()))
                        .sorted(Comparator.comparingLong(BatchId::sender))
                        .toList(),
                chunks.entrySet().stream()
                        .map(file -> new LedgerState.SeenFile(
                                file.getKey(), file.getValue().toLongArray(), savedThrough(file.getKey())))
                        .toList(),
                trails.state());
    }
}
