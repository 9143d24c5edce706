package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import ringwatch.pipeline.check.RecentLegs;
import ringwatch.store.Direction;
import ringwatch.store.Edges;

/** Turns slices at a head start's base into slices at its transfer's position. For one round. */
final class Overlay {
    private static final int TIME = 2;

    private final RecentLegs recent;
    private final long position;
    private final LongArrayList edges = new LongArrayList();

    Overlay(RecentLegs recent, long position) {
        this.recent = recent;
        this.position = position;
    }

    Edges.Slice on(Wanted wanted, Edges.Slice slice) {
        var band = wanted.band();
        var heading = band.direction() == Direction.OUT ? Heading.FORWARD : Heading.BACKWARD;
        edges.clear();
        recent.find(slice.remaining() == 0 ? band : throughCut(band, slice.cutTime()), position, edges);
        if (edges.isEmpty()) {
            return slice;
        }
        boolean areMany = edges.size() / STRIDE > wanted.limit();
        // They are nearly always the latest, which come first in an in-list.
        edges.addElements(heading == Heading.BACKWARD ? edges.size() : 0, slice.edges());
        return areMany
                ? nearest(wanted.limit(), heading, slice)
                : new Edges.Slice(edges.toLongArray(), slice.cutTime(), slice.remaining());
    }

    /** Moves the cut back, so that a flood at one account does not make every slice of it long. */
    private Edges.Slice nearest(int limit, Heading heading, Edges.Slice slice) {
        var times = new long[edges.size() / STRIDE];
        Arrays.setAll(times, edge -> heading.time(edges.getLong(edge * STRIDE + TIME)));
        Arrays.sort(times);
        long cut = times[limit - 1];
        var kept = new LongArrayList();
        for (int at = 0; at < edges.size(); at += STRIDE) {
            if (heading.time(edges.getLong(at + TIME)) <= cut) {
                kept.addElements(kept.size(), edges.elements(), at, STRIDE);
            }
        }
        int beyond = times.length - kept.size() / STRIDE;
        return new Edges.Slice(kept.toLongArray(), heading.time(cut), slice.remaining() + beyond);
    }

    private static Edges.Band throughCut(Edges.Band band, long cutTime) {
        boolean isOut = band.direction() == Direction.OUT;
        return new Edges.Band(
                band.account(),
                band.direction(),
                band.minAmount(),
                band.maxAmount(),
                isOut ? band.minTime() : cutTime,
                isOut ? cutTime : band.maxTime());
    }
}
