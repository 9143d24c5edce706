package ringwatch.ledger;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import ringwatch.model.Chunk;

/** Tells a new batch from one that is sent again. It grows by 16 bytes for each start of a node, and a bit a chunk. */
final class Repeats {
    /** Each checkpoint holds the files' digests and chunks. This is room for over 100,000 files. */
    private static final long MAX_FILE_BYTES = 16 << 20;

    private static final int DIGEST_BYTES = 128;

    private final Map<Long, Long> lastSequence = new TreeMap<>();
    private final Map<String, BitSet> chunks = new TreeMap<>();
    private long fileBytes;

    Repeats(LedgerState.Seen seen) {
        seen.batches().forEach(last -> lastSequence.put(last.sender(), last.sequence()));
        seen.files().forEach(file -> chunks.put(file.digest(), BitSet.valueOf(file.chunks())));
        fileBytes = chunks.values().stream()
                .mapToLong(saved -> bytesOfFile(saved.length()))
                .sum();
    }

    /** Takes only a sender's next batch, so that one lost on the way cannot be overtaken. */
    boolean take(BatchId id) {
        boolean isNext = id.sequence() == lastSequence.getOrDefault(id.sender(), 0L) + 1;
        if (isNext) {
            lastSequence.put(id.sender(), id.sequence());
        }
        return isNext;
    }

    boolean isAhead(BatchId id) {
        return id.sequence() > lastSequence.getOrDefault(id.sender(), 0L) + 1;
    }

    /** Asked before a chunk is sent, so those that are under way can still pass the bound a little. */
    boolean hasRoomFor(Chunk chunk) {
        long growth = growth(chunk);
        return growth == 0 || fileBytes + growth <= MAX_FILE_BYTES;
    }

    boolean take(Chunk chunk) {
        fileBytes += growth(chunk);
        var saved = chunks.computeIfAbsent(chunk.fileDigest(), _ -> new BitSet());
        boolean isNew = !saved.get(chunk.number());
        saved.set(chunk.number());
        return isNew;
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
                lastSequence.entrySet().stream()
                        .map(last -> new BatchId(last.getKey(), last.getValue()))
                        .toList(),
                chunks.entrySet().stream()
                        .map(file -> new LedgerState.SeenFile(
                                file.getKey(), file.getValue().toLongArray()))
                        .toList());
    }
}
