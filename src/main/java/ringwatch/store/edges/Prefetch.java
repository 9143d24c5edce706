package ringwatch.store.edges;

import static ringwatch.store.edges.SortedEdges.ZONE_EDGES;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import ringwatch.store.Edges.Band;

/**
 * Brings into the processor's cache what the slices of some bands will read. A slice waits for one cache miss after
 * another: the directory, the list, and in a long list a zone. Here each step is taken for all bands and runs together.
 * Its loads are first noted and then made in one tight loop, because misses overlap only if few instructions part them.
 */
final class Prefetch {
    private static final int LINE_BYTES = 64;
    private static final int USUAL_LINES = 16;

    /** The amounts that can follow a leg span so many. */
    private static final int MOST_BUCKETS = 4;

    /** Of a longer list's zone keys a search reads too few to load them all. */
    private static final int MOST_KEY_BYTES = 8 * LINE_BYTES;

    /** Java has no instruction to prefetch, and its compiler keeps only loads whose values might matter. */
    @SuppressWarnings("UnusedVariable")
    private static volatile boolean sumWasRare;

    private record LongPart(Band band, Run run, int from, int to) {}

    private final List<LongPart> longParts = new ArrayList<>();

    /** Each load is of a run, at an offset. */
    private final ObjectArrayList<Run> notedRuns;

    private final LongArrayList notedOffsets;

    private long sum;

    private Prefetch(int bands) {
        notedRuns = new ObjectArrayList<>(USUAL_LINES * bands);
        notedOffsets = new LongArrayList(USUAL_LINES * bands);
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
        prefetch.load();
        prefetch.longParts.forEach(prefetch::noteZones);
        prefetch.load();
        if (prefetch.sum == Long.MIN_VALUE) {
            sumWasRare = true;
        }
    }

    private void noteHomes(Band band, Shard shard) {
        for (var run : shard.runs()) {
            if (run.bounds().reaches(band)) {
                long home = run.homeOffset(band.account());
                note(run, home, home);
            }
        }
        for (var lists : shard.recent()) {
            sum += lists.bounds().reaches(band) ? lists.peekHeads(band.account()) : 0;
        }
    }

    private void noteParts(Band band, Shard shard) {
        for (var run : shard.runs()) {
            if (run.bounds().reaches(band)) {
                run.find(band.account(), band.direction(), (_, from, to) -> notePart(band, run, from, to));
            }
        }
        for (var lists : shard.recent()) {
            sum += lists.bounds().reaches(band) ? lists.length(band.account(), band.direction()) : 0;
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
            notedRuns.add(run);
            notedOffsets.add(line);
        }
    }

    private void load() {
        long[] offsets = notedOffsets.elements();
        long loaded = 0;
        for (int i = 0, size = notedRuns.size(); i < size; i++) {
            loaded += notedRuns.get(i).peek(offsets[i]);
        }
        sum += loaded;
        notedRuns.clear();
        notedOffsets.clear();
    }
}
