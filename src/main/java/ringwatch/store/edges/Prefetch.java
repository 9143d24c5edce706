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
 * another: the filter, the directory and the list. Here each step is taken for all bands and runs together.
 * Its loads are first noted and then made in one tight loop, because misses overlap only if few instructions part them.
 * Likewise it fetches together what they will need from the disk.
 */
final class Prefetch {
    static final int LINE_BYTES = 64;
    private static final int USUAL_LINES = 6;

    /** No processor has more misses under way at once. */
    private static final int MOST_NOTED = 64;

    /** Of a longer list's zone keys a search reads too few to load them all. */
    private static final int MOST_KEY_BYTES = 8 * LINE_BYTES;

    /** Java has no instruction to prefetch, and its compiler keeps only loads whose values might matter. */
    @SuppressWarnings("UnusedVariable")
    private static volatile boolean sumWasRare;

    /** A list that the filter of a run has let through. */
    private record Likely(Band band, Run run) {}

    private final List<Likely> likely = new ArrayList<>();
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
            }
            if (Shard.isFiltered(i)) {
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
            }
            if (!Shard.isFiltered(i)) {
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
            run.find(band.account(), band.direction(), (_, from, to) -> notePart(run, from, to));
        }
    }

    private void notePart(Run run, int from, int to) {
        if (to - from <= SortedEdges.SHORT_EDGES) {
            note(run, run.entryOffset(from), run.entryOffset(to));
            return;
        }
        long first = run.firstKeyOffset(from / ZONE_EDGES);
        long last = run.firstKeyOffset((to - 1) / ZONE_EDGES);
        if (last - first <= MOST_KEY_BYTES) {
            note(run, first, last);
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
