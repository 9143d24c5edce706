package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.stream.IntStream;
import ringwatch.pipeline.check.RecentLegs;
import ringwatch.store.Direction;
import ringwatch.store.Edges;

/** Turns slices at a head start's base into slices at its transfer's position. For one round. */
final class Overlay {
    private static final int TIME = 2;
    private static final int REF = 3;

    private final RecentLegs recent;
    private final long position;
    private final LongArrayList edges = new LongArrayList();

    Overlay(RecentLegs recent, long position) {
        this.recent = recent;
        this.position = position;
    }

    Edges.Slice on(Wanted wanted, Edges.Slice slice) {
        var direction = wanted.band().direction();
        edges.clear();
        recent.find(wanted.band(), position, edges);
        if (slice.remaining() > 0) {
            dropBeyond(slice.cut(), direction);
        }
        if (edges.isEmpty()) {
            return slice;
        }
        boolean areMany = edges.size() / STRIDE > wanted.limit();
        // They are nearly always the latest, which come first in an in-list.
        edges.addElements(direction == Direction.IN ? edges.size() : 0, slice.edges());
        return areMany
                ? nearest(wanted.limit(), direction, slice)
                : new Edges.Slice(edges.toLongArray(), slice.cut(), slice.remaining());
    }

    /** Moves the cut back, so that a flood at one account does not make every slice of it long. */
    private Edges.Slice nearest(int limit, Direction direction, Edges.Slice slice) {
        int count = edges.size() / STRIDE;
        var rising = Comparator.comparingLong(Edges.Cut::time).thenComparingLong(Edges.Cut::ref);
        var cut = IntStream.range(0, count)
                .mapToObj(
                        edge -> new Edges.Cut(edges.getLong(edge * STRIDE + TIME), edges.getLong(edge * STRIDE + REF)))
                .sorted(direction == Direction.OUT ? rising : rising.reversed())
                .toList()
                .get(limit - 1);
        dropBeyond(cut, direction);
        return new Edges.Slice(edges.toLongArray(), cut, slice.remaining() + count - limit);
    }

    private void dropBeyond(Edges.Cut cut, Direction direction) {
        long[] longs = edges.elements();
        int kept = 0;
        for (int at = 0; at < edges.size(); at += STRIDE) {
            if (cut.isPast(direction, longs[at + TIME], longs[at + REF])) {
                System.arraycopy(longs, at, longs, kept, STRIDE);
                kept += STRIDE;
            }
        }
        edges.size(kept);
    }
}
