package ringwatch.ledger;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import ringwatch.model.Chunk;

/** Tells a new batch from one that is sent again. It grows by 16 bytes for each start of a node, and a bit a chunk. */
final class Repeats {
    private final Map<Long, Long> lastSequence = new TreeMap<>();
    private final Map<String, BitSet> chunks = new TreeMap<>();

    Repeats(LedgerState.Seen seen) {
        seen.batches().forEach(last -> lastSequence.put(last.sender(), last.sequence()));
        seen.files().forEach(file -> chunks.put(file.digest(), BitSet.valueOf(file.chunks())));
    }

    /** Takes only a sender's next batch, so that one lost on the way cannot be overtaken. */
    boolean take(BatchId id) {
        boolean isNext = id.sequence() == lastSequence.getOrDefault(id.sender(), 0L) + 1;
        if (isNext) {
            lastSequence.put(id.sender(), id.sequence());
        }
        return isNext;
    }

    boolean take(Chunk chunk) {
        var saved = chunks.computeIfAbsent(chunk.fileDigest(), _ -> new BitSet());
        boolean isNew = !saved.get(chunk.number());
        saved.set(chunk.number());
        return isNew;
    }

    List<Integer> chunksOf(String fileDigest) {
        return chunks.getOrDefault(fileDigest, new BitSet()).stream().boxed().toList();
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
