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

    /** A list that the filter of a run has let through. */
    private record Likely(Band band, Run run) {}

    private final List<Likely> likely = new ArrayList<>();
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
        prefetch.load();
        for (var list : prefetch.likely) {
            prefetch.noteParts(list.band, list.run);
        }
        DiskWaits.await(prefetch.fetches);
        for (var part : prefetch.longParts) {
            prefetch.noteZones(part);
        }
        prefetch.load();
        if (prefetch.sum == Long.MIN_VALUE) {
            sumWasRare = true;
        }
    }

    private void noteHomes(Band band, Shard shard) {
        var runs = shard.runs();
        for (int i = 0; i < runs.length; i++) {
            if (!runs[i].reaches(band, Shard.MAX_REF)) {
                continue;
            } else if (Shard.isFiltered(i)) {
                long word = runs[i].filterOffset(band.account(), band.direction());
                note(runs[i], word, word);
            } else {
                noteHome(band, runs[i]);
            }
        }
        for (var lists : shard.recent()) {
            sum += lists.reaches(band, Shard.MAX_REF) ? lists.peekHeads(band.account()) : 0;
        }
    }

    /** Most accounts stand a few slots past their home, and a list ends where the next slot's begin. */
    private void noteHome(Band band, Run run) {
        long home = run.homeOffset(band.account());
        note(run, home, home + LINE_BYTES);
    }

    private void noteParts(Band band, Shard shard) {
        var runs = shard.runs();
        for (int i = 0; i < runs.length; i++) {
            if (!runs[i].reaches(band, Shard.MAX_REF) || runs[i].form() == Run.Form.BARE) {
                continue;
            } else if (!Shard.isFiltered(i)) {
                noteParts(band, runs[i]);
            } else if (runs[i].mayHold(band.account(), band.direction())) {
                noteHome(band, runs[i]);
                likely.add(new Likely(band, runs[i]));
            }
        }
        for (var lists : shard.recent()) {
            sum += lists.reaches(band, Shard.MAX_REF) ? lists.length(band.account(), band.direction()) : 0;
        }
    }

    private void noteParts(Band band, Run run) {
        if (run.form() == Run.Form.COLD) {
            run.candidates(band).forEach(part -> part.want(band.direction() == Direction.OUT, fetches));
        } else {
            run.find(band.account(), band.direction(), (_, from, to) -> notePart(band, run, from, to));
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
        var band = part.band;
        int first = SortKey.firstBucket(band);
        var starts = new int[Math.clamp(SortKey.lastBucket(band) - first + 1L, 0, MOST_BUCKETS)];
        long key = SortKey.of(first, SortKey.timeOf(band, band.direction() == Direction.OUT));
        part.run.zoneStarts(part.from, part.to, key, starts, starts.length);
        for (int i = 0; i < starts.length; i++) {
            if (i == 0 || starts[i] != starts[i - 1]) {
                noteSamples(part.run, starts[i], SortedEdges.zoneEnd(starts[i], part.to));
            }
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
