package ringwatch.pipeline.check.trail;

import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.store.Direction;
import ringwatch.store.Edges;

/**
 * All that one round asks of one group of shards. With {@code skipExempt}, an exempt account has no edges.
 *
 * @param probes {@link #FIELDS} longs each
 */
@WireId(403)
record Listing(long position, boolean skipExempt, Question.Lane lane, long[] probes) implements Question<Listed> {
    static final int FIELDS = 9;

    private static final int BRIEF_PROBES = 32;
    private static final int BRIEF_EDGES = 4096;

    /** A listing that the ring check answers, from its {@link DeadEnds} if those know every leg through {@code judged}. */
    @WireId(404)
    record Onward(Listing listing, long judged) implements Question<Listed> {
        @Override
        public Lane lane() {
            return listing.lane;
        }

        @Override
        public boolean isBrief() {
            return listing.isBrief();
        }
    }

    @Override
    public boolean isBrief() {
        long edges = 0;
        for (int number = 0; number < size(); number++) {
            edges += limit(number);
        }
        return size() <= BRIEF_PROBES && edges <= BRIEF_EDGES;
    }

    int size() {
        return probes.length / FIELDS;
    }

    void set(int number, Wanted wanted) {
        var band = wanted.band();
        int at = number * FIELDS;
        probes[at] = band.account();
        probes[at + 1] = band.minAmount();
        probes[at + 2] = band.maxAmount();
        probes[at + 3] = band.minTime();
        probes[at + 4] = band.maxTime();
        probes[at + 5] = band.direction() == Direction.OUT ? wanted.limit() : -wanted.limit();
        probes[at + 6] = wanted.followedBy();
        probes[at + 7] = band.pastRef();
        probes[at + 8] = band.unwanted();
    }

    Edges.Band band(int number) {
        int at = number * FIELDS;
        var direction = probes[at + 5] > 0 ? Direction.OUT : Direction.IN;
        return new Edges.Band(
                probes[at],
                direction,
                probes[at + 1],
                probes[at + 2],
                probes[at + 3],
                probes[at + 4],
                probes[at + 7],
                probes[at + 8]);
    }

    int limit(int number) {
        return (int) Math.abs(probes[number * FIELDS + 5]);
    }

    long followedBy(int number) {
        return probes[number * FIELDS + 6];
    }
}
