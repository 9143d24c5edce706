package ringwatch.store.edges;

import java.util.ArrayList;
import ringwatch.store.Edges.Band;
import java.util.List;
/** Finds, from memory alone, the parts of a list on disk outside which no edge can lie in a band. Mostly there are none. */
final class Candidates {
    private final Run run;
    private final ColdEntries entries;
    private final Summary summary;
    private final Summary.Sieve sieve;
    private final List<ColdPart> parts = new ArrayList<>();

    private Candidates(Run run, ColdEntries entries, Band band) {
        this.run = run;
        this.entries = entries;
        summary = entries.summary;
        sieve = summary.sieve(band);
    }

    static List<ColdPart> of(Run run, ColdEntries entries, Band band, int from, int to) {
        var candidates = new Candidates(run, entries, band);
        if (to - from <= SortedEdges.ZONE_EDGES) {
            candidates.add(from, to);
        } else {
            candidates.addBuckets(band, from, to);
        }
        return candidates.parts;
    }

    private void addBuckets(Band band, int from, int to) {
        int last = Slicer.lastBucket(band);
        for (int bucket = Slicer.firstBucket(band), end = from; bucket <= last; ) {
            int start = summary.seek(end, to, bucket, sieve.firstPeriod());
            end = summary.seek(start, to, bucket, sieve.lastPeriod() + 1);
            if (end - start > SortedEdges.ZONE_EDGES) {
                // One period of a hub has many zones, whose first keys are exact.
                start = run.zoneStart(start, end, Slicer.firstKey(band, bucket));
                add(start, SortedEdges.zoneEnd(run.zoneStart(start, end, Slicer.endKey(band, bucket)), end));
            } else {
                add(start, end);
            }
            bucket = end == to ? Integer.MAX_VALUE : Math.max(bucket + 1, summary.bucket(end));
        }
    }

    /** Trims up to a zone from each end. */
    private void add(int from, int to) {
        int start = from;
        int end = to;
        while (start < end && start - from < SortedEdges.ZONE_EDGES && !summary.passes(sieve, start)) {
            start++;
        }
        while (start < end && to - end < SortedEdges.ZONE_EDGES && !summary.passes(sieve, end - 1)) {
            end--;
        }
        if (start < end) {
            parts.add(new ColdPart(run, entries, start, end, parts));
        }
    }
}
