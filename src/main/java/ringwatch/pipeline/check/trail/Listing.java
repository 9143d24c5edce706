package ringwatch.pipeline.check.trail;

import java.util.List;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;

/** All that one round asks of one group of shards. With {@code skipExempt}, an exempt account has no edges. */
@WireId(403)
record Listing(long position, boolean skipExempt, Question.Lane lane, List<Wanted> probes) implements Question<Listed> {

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
        for (var probe : probes) {
            edges += probe.limit();
        }
        return probes.size() <= BRIEF_PROBES && edges <= BRIEF_EDGES;
    }
}
