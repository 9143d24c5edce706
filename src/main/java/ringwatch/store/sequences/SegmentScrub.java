package ringwatch.store.sequences;

import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import ringwatch.store.Scrub;

/** Verifies the live blocks and the indexes of the files that some shards have now. */
final class SegmentScrub implements Scrub {
    private record Task(ShardContents shard, Segment segment) {}

    private final Queue<Task> tasks = new ArrayDeque<>();
    private final int stepBytes;
    private int nextBlock;

    SegmentScrub(List<ShardContents> shards, int stepBytes) {
        this.stepBytes = stepBytes;
        shards.forEach(shard -> shard.segments().forEach(segment -> tasks.add(new Task(shard, segment))));
    }

    @Override
    public OptionalLong step() {
        var task = tasks.peek();
        if (task == null) {
            return OptionalLong.empty();
        }
        var places = task.shard.liveFrom(task.segment, nextBlock, stepBytes);
        try {
            return OptionalLong.of(places.isEmpty() ? finish(task.segment.verifyFooter()) : verify(places));
        } catch (Segment.Deleted _) {
            return OptionalLong.of(finish(0));
        }
    }

    private int verify(List<Place> places) {
        var first = places.getFirst();
        var part = first.segment().readUncached(first.offset(), places.getLast().end() - first.offset());
        for (var place : places) {
            var _ = place.in(part, first.offset());
        }
        nextBlock = places.getLast().block() + 1;
        return part.length;
    }

    private int finish(int bytes) {
        tasks.remove();
        nextBlock = 0;
        return bytes;
    }
}
