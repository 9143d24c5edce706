package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Comparator;
import java.util.List;

/** Tells a new batch from one that is sent again. It grows by 16 bytes for each start of a node. */
final class Repeats {
    private final Long2LongOpenHashMap lastSequence = new Long2LongOpenHashMap();

    Repeats(List<BatchId> state) {
        state.forEach(last -> lastSequence.put(last.sender(), last.sequence()));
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

    List<BatchId> state() {
        return lastSequence.long2LongEntrySet().stream()
                .map(last -> new BatchId(last.getLongKey(), last.getLongValue()))
                .sorted(Comparator.comparingLong(BatchId::sender))
                .toList();
    }
}
