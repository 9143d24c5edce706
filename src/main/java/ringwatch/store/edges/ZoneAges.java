package ringwatch.store.edges;

import static ringwatch.store.edges.SortedEdges.ZONE_EDGES;

/**
 * About the highest ref in each zone of a run, so that reads step over what is forgotten and not yet erased. A zone is looked at when
 * a read first needs that. Any thread may, since all write the same.
 */
final class ZoneAges {
    private static final int STEP_BITS = Character.SIZE - 1;

    /** One call goes no further, so that it ends soon after the bucket that it began in. */
    private static final int MOST_ZONES = 64;

    private final Run run;
    private final int shift;

    /** How many steps above the run's lowest ref all of a zone's have ended, or 0 if that is not known yet. */
    private final char[] ends;

    ZoneAges(Run run) {
        this.run = run;
        long span = run.bounds().maxRef() - run.bounds().minRef();
        shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - STEP_BITS);
        ends = new char[Math.ceilDiv(run.size(), ZONE_EDGES)];
    }

    /** How many zones in a row, from this one on in a direction, surely have no edge with this ref or a higher one. */
    int zonesBelow(long ref, int first, int step) {
        long steps = (ref - run.bounds().minRef()) >> shift;
        int zones = 0;
        for (int zone = first; zones < MOST_ZONES && zone >= 0 && zone < ends.length; zone += step, zones++) {
            if (endOf(zone) > steps) {
                break;
            }
        }
        return zones;
    }

    private int endOf(int zone) {
        int end = ends[zone];
        if (end == 0) {
            long highest = 0;
            for (int index = zone * ZONE_EDGES; index < SortedEdges.zoneEnd(zone * ZONE_EDGES, run.size()); index++) {
                highest = Math.max(highest, run.ref(index));
            }
            end = (int) (((highest - run.bounds().minRef()) >> shift) + 1);
            ends[zone] = (char) end;
        }
        return end;
    }
}
