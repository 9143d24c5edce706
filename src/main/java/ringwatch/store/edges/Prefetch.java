package ringwatch.store.edges;

import static ringwatch.store.edges.SortedEdges.ZONE_EDGES;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import ringwatch.store.Direction;
import ringwatch.store.DiskWaits;
import ringwatch.store.Edges.Band;
import ringwatch.store.Fetch;

/**
 * Brings into the processor's cache what the slices of some bands will read. A slice waits for one cache miss after
 * another: the directory, the list, and in a long list a zone. Here each step is taken for all bands and runs together.
 * Its loads are first noted and then made in one tight loop, because misses overlap only if few instructions part them.
 * Likewise it fetches together what they will need from the disk.
 */
final class Prefetch {
    static final int LINE_BYTES = 64;
    private static final int USUAL_LINES = 8;

    /** No processor has more misses under way at once. */
    private static final int MOST_NOTED = 64;

    /** The amounts that can follow a leg span so many. */
    private static final int MOST_BUCKETS = 4;

    /** Of a longer list's zone keys a search reads too few to load them all. */
    private static final int MOST_KEY_BYTES = 8 * LINE_BYTES;

    /** Java has no instruction to prefetch, and its compiler keeps only loads whose values might matter. */
    @SuppressWarnings("UnusedVariable")
    private static volatile boolean sumWasRare;

    private record LongPart(Band band, Run run, int from, int to) {}

    private final List<LongPart> longParts = new ArrayList<>();
    private final List<Fetch> fetches = new ArrayList<>();

    /** Each load is of a run, at an offset. */
    private final Run[] notedRuns;

    private final long[] notedOffsets;
    private int noted;

    private long sum;

    private Prefetch(int bands) {
        notedRuns = new Run[Math.clamp((long) USUAL_LINES * bands, 1, MOST_NOTED)];
        notedOffsets = new long[notedRuns.length];
    }

    static void run(List<Band> bands, LongFunction<Shard> shardOf) {
        var prefetch = new Prefetch(bands.size());
        for (var band : bands) {
            prefetch.noteHomes(band, shardOf.apply(band.account()));
        }
        prefetch.load();
        for (var band : bands) {
            prefetch.noteParts(band, shardOf.apply(band.account()));
        }
        DiskWaits.await(prefetch.fetches);
        prefetch.load();
        prefetch.longParts.forEach(prefetch::noteZones);
        prefetch.load();
        if (prefetch.sum == Long.MIN_VALUE) {
            sumWasRare = true;
        }
    }

    private void noteHomes(Band band, Shard shard) {
        for (var run : shard.runs()) {
            if (run.reaches(band, Shard.MAX_REF)) {
                long home = run.homeOffset(band.account());
                note(run, home, home);
            }
        }
        for (var lists : shard.recent()) {
            sum += lists.reaches(band, Shard.MAX_REF) ? lists.peekHeads(band.account()) : 0;
        }
    }

    private void noteParts(Band band, Shard shard) {
        for (var run : shard.runs()) {
            if (!run.reaches(band, Shard.MAX_REF)) {
                continue;
            }
            if (run.form() == Run.Form.COLD) {
                run.candidates(band).forEach(part -> part.want(band.direction() == Direction.OUT, fetches));
            } else if (run.form() == Run.Form.WHOLE) {
                run.find(band.account(), band.direction(), (_, from, to) -> notePart(band, run, from, to));
            }
        }
        for (var lists : shard.recent()) {
            sum += lists.reaches(band, Shard.MAX_REF) ? lists.length(band.account(), band.direction()) : 0;
        }
    }

    private void notePart(Band band, Run run, int from, int to) {
        if (to - from <= SortedEdges.SHORT_EDGES) {
            note(run, run.entryOffset(from), run.entryOffset(to));
            return;
        }
        long first = run.firstKeyOffset(from / ZONE_EDGES);
        long last = run.firstKeyOffset((to - 1) / ZONE_EDGES);
        if (last - first <= MOST_KEY_BYTES) {
            note(run, first, last);
        }
        if (to - from <= ZONE_EDGES) {
            noteSamples(run, from, to);
        } else {
            longParts.add(new LongPart(band, run, from, to));
        }
    }

    private void noteZones(LongPart part) {
        int first = Slicer.firstBucket(part.band);
        int last = Math.min(Slicer.lastBucket(part.band), first + MOST_BUCKETS - 1);
        for (int bucket = first, previous = -1; bucket <= last; bucket++) {
            int start = part.run.zoneStart(Math.max(previous, part.from), part.to, Slicer.nearKey(part.band, bucket));
            if (start != previous) {
                noteSamples(part.run, start, SortedEdges.zoneEnd(start, part.to));
            }
            previous = start;
        }
    }

    private void noteSamples(Run run, int from, int to) {
        for (int index = SortedEdges.firstSample(from); index < to; index += SortedEdges.SAMPLED) {
            long amount = run.entryOffset(index) + Long.BYTES;
            note(run, amount, amount + Long.BYTES);
        }
    }

    private void note(Run run, long firstOffset, long lastOffset) {
        for (long line = firstOffset & -LINE_BYTES; line <= lastOffset; line += LINE_BYTES) {
            if (noted == notedRuns.length) {
                load();
            }
            notedRuns[noted] = run;
            notedOffsets[noted++] = line;
        }
    }

    private void load() {
        long loaded = 0;
        for (int i = 0; i < noted; i++) {
            loaded += notedRuns[i].peek(notedOffsets[i]);
        }
        sum += loaded;
        noted = 0;
    }
}
