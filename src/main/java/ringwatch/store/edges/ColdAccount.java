package ringwatch.store.edges;

import java.util.ArrayList;
import java.util.List;
import ringwatch.store.Direction;
import ringwatch.store.Edges.Band;

/** One reader's view of an account in a cold run. It knows, from memory alone, which parts of a list the reader may need. */
final class ColdAccount {
    /** A read takes so many of the account's edges on either side along. They cost it little, and are as likely to be wanted. */
    private static final int NEARBY_EDGES = 64;

    final Run run;
    final ColdEntries entries;

    private final Summary summary;
    private final int outStart;
    private final int inStart;
    private final int inEnd;
    private final List<ColdPart> parts = new ArrayList<>();

    ColdAccount(Run run, ColdEntries entries, Directory directory, int slot) {
        this.run = run;
        this.entries = entries;
        summary = entries.summary;
        outStart = directory.start(slot, Direction.OUT);
        inStart = directory.start(slot, Direction.IN);
        inEnd = directory.end(slot, Direction.IN);
    }

    /** Gives all of a list. */
    void give(Direction direction, Source.Parts reader) {
        keep(start(direction), end(direction));
        parts.forEach(part -> part.giveTo(reader));
    }

    /** The parts outside which no edge can lie in the band. Mostly there are none. */
    List<ColdPart> candidates(Band band) {
        int from = start(band.direction());
        int to = end(band.direction());
        if (to - from <= SortedEdges.ZONE_EDGES) {
            add(summary.sieve(band), from, to);
        } else {
            addBuckets(band, from, to);
        }
        return parts;
    }

    List<ColdPart> parts() {
        return parts;
    }

    /** Where a read begins that needs this block first. */
    int firstToRead(int block) {
        return Math.min(block, entries.blockOf(Math.max(outStart, entries.firstOf(block) - NEARBY_EDGES)));
    }

    int lastToRead(int block) {
        return Math.max(block, entries.blockOf(Math.min(inEnd, entries.firstOf(block + 1) + NEARBY_EDGES) - 1));
    }

    private void addBuckets(Band band, int from, int to) {
        var sieve = summary.sieve(band);
        int last = SortKey.lastBucket(band);
        for (int bucket = SortKey.firstBucket(band), end = from; bucket <= last; ) {
            int start = summary.seek(end, to, bucket, sieve.firstPeriod());
            end = summary.seek(start, to, bucket, sieve.lastPeriod() + 1);
            if (end - start > SortedEdges.ZONE_EDGES) {
                // One period of a hub has many zones, whose first keys are exact.
                start = run.zoneStart(start, end, SortKey.firstKey(band, bucket));
                add(sieve, start, SortedEdges.zoneEnd(run.zoneStart(start, end, SortKey.endKey(band, bucket)), end));
            } else {
                add(sieve, start, end);
            }
            bucket = end == to ? Integer.MAX_VALUE : Math.max(bucket + 1, summary.bucket(end));
        }
    }

    /** Trims up to a zone from each end. */
    private void add(Summary.Sieve sieve, int from, int to) {
        int start = from;
        int end = to;
        while (start < end && start - from < SortedEdges.ZONE_EDGES && !summary.passes(sieve, start)) {
            start++;
        }
        while (start < end && to - end < SortedEdges.ZONE_EDGES && !summary.passes(sieve, end - 1)) {
            end--;
        }
        keep(start, end);
    }

    private void keep(int from, int to) {
        if (from < to) {
            parts.add(new ColdPart(this, from, to));
        }
    }

    private int start(Direction direction) {
        return direction == Direction.OUT ? outStart : inStart;
    }

    private int end(Direction direction) {
        return direction == Direction.OUT ? inStart : inEnd;
    }
}
