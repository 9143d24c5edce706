package ringwatch.store.edges;

import java.util.List;
import java.util.stream.Stream;
import ringwatch.store.Direction;
import ringwatch.store.Edges.Band;
import ringwatch.store.Edges.Slice;
import ringwatch.store.Ref;

/**
 * Where a shard's edges are at one moment. A reader takes it once, and so sees no edge twice and misses none.
 *
 * @param epoch how often the shard was dropped. Slow work that began in an earlier epoch is thrown away
 * @param runs oldest first
 * @param recent oldest first
 */
record Shard(int epoch, Run[] runs, Recent[] recent) {
    static final Shard EMPTY = new Shard(0, new Run[0], new Recent[0]);
    static final long MAX_REF = (1L << EntryLayout.MAX_REF_BITS) - 1;

    /** The highest ref that a position can have. */
    static long lastRefOf(long position) {
        return Ref.of(position + 1, 0) - 1;
    }

    Slice slice(Band band, int limit, long maxRef) {
        var slicer = new Slicer(band, limit, maxRef);
        find(band, maxRef, slicer);
        return slicer.finish();
    }

    /** Gives the parts of a band's list that may reach into its time. Those that are likely to hold its near end come first. */
    void find(Band band, long maxRef, Source.Parts parts) {
        int sources = runs.length + recent.length;
        for (int step = 0; step < sources; step++) {
            int i = band.direction() == Direction.OUT ? step : sources - 1 - step;
            Source source = i < runs.length ? runs[i] : recent[i - runs.length];
            if (source.reaches(band, maxRef) && (i >= runs.length || mayHold(i, band.account(), band.direction()))) {
                source.find(band, parts);
            }
        }
    }

    /** Gives the parts of a whole list, but for runs wholly above a ref. */
    void find(long account, Direction direction, long maxRef, Source.Parts parts) {
        for (int i = 0; i < runs.length; i++) {
            if (runs[i].bounds().minRef() <= maxRef && mayHold(i, account, direction)) {
                runs[i].find(account, direction, parts);
            }
        }
        for (var lists : recent) {
            lists.find(account, direction, parts);
        }
    }

    /** The oldest run has most lists, so its filter would only add a cache miss. */
    static boolean isFiltered(int run) {
        return run > 0;
    }

    private boolean mayHold(int run, long account, Direction direction) {
        return !isFiltered(run) || runs[run].mayHold(account, direction);
    }

    List<Source> sources() {
        return Stream.<Source>concat(Stream.of(runs), Stream.of(recent)).toList();
    }

    Shard dropped() {
        return new Shard(epoch + 1, EMPTY.runs, EMPTY.recent);
    }

    Shard withRuns(List<Run> replacement) {
        return new Shard(epoch, replacement.toArray(Run[]::new), recent);
    }

    /** Puts some recent lists in the place of the oldest few. */
    Shard withOldestRecent(int replaced, List<Recent> replacement) {
        var kept = Stream.of(recent).skip(replaced);
        return new Shard(epoch, runs, Stream.concat(replacement.stream(), kept).toArray(Recent[]::new));
    }

    Shard withNewest(Recent lists) {
        return new Shard(
                epoch, runs, Stream.concat(Stream.of(recent), Stream.of(lists)).toArray(Recent[]::new));
    }
}
