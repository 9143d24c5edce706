package ringwatch.check.trail;

import static ringwatch.graph.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Keeps one hub's {@link ThinnedList} true as transfers are announced. Guarded by the lock of {@link DeadEnds}. */
final class Thinning {
    /** More dead ends than this at one payee are kept as if followed, so that no announcement has many to look through. */
    private static final int MAX_AT_ONE_PAYEE = 64;

    private static final long[] NONE = {};

    final long hub;

    /** The payments that no leg follows yet, by payee, as in a slice. */
    private final Long2ObjectOpenHashMap<long[]> deadEnds = new Long2ObjectOpenHashMap<>();

    private final List<long[]> newlyKept = new ArrayList<>();
    private ThinnedList list = ThinnedList.EMPTY;
    private long throughMicros = list.throughMicros();
    private long surveyed;

    Thinning(long hub) {
        this.hub = hub;
    }

    long surveyed() {
        return surveyed;
    }

    ThinnedList list() {
        if (!newlyKept.isEmpty() || throughMicros != list.throughMicros()) {
            list = list.with(newlyKept, throughMicros);
            newlyKept.clear();
        }
        return list;
    }

    void onAnnounced(Leg leg) {
        follow(leg, -1);
    }

    /** Takes in a survey, and the legs that were announced between its position and now. */
    void extend(Survey survey, List<Leg> missed) {
        long[] edges = survey.slice().edges();
        for (int at = 0; at < edges.length; at += STRIDE) {
            long[] others = deadEnds.getOrDefault(edges[at], NONE);
            if (survey.followed().get(at / STRIDE) || others.length == MAX_AT_ONE_PAYEE * STRIDE) {
                newlyKept.add(Arrays.copyOfRange(edges, at, at + STRIDE));
            } else {
                long[] more = Arrays.copyOf(others, others.length + STRIDE);
                System.arraycopy(edges, at, more, others.length, STRIDE);
                deadEnds.put(edges[at], more);
            }
        }
        surveyed += edges.length / STRIDE;
        long before = throughMicros;
        throughMicros = survey.slice().cutTime();
        missed.forEach(leg -> follow(leg, before));
    }

    private void follow(Leg leg, long afterMicros) {
        if (leg.payer() == hub && leg.timeMicros() > afterMicros && leg.timeMicros() <= throughMicros) {
            // A payment that arrives late may have been followed long ago.
            newlyKept.add(new long[] {leg.payee(), leg.amount(), leg.timeMicros(), leg.ref()});
        }
        long[] edges = deadEnds.get(leg.payer());
        if (edges != null) {
            var stillDead = new LongArrayList(edges.length);
            for (int at = 0; at < edges.length; at += STRIDE) {
                long amount = edges[at + 1];
                if (leg.timeMicros() > edges[at + 2]
                        && leg.amount() <= amount
                        && leg.amount() >= Heading.FORWARD.least(amount)) {
                    newlyKept.add(Arrays.copyOfRange(edges, at, at + STRIDE));
                } else {
                    stillDead.addElements(stillDead.size(), edges, at, STRIDE);
                }
            }
            if (stillDead.size() < edges.length) {
                deadEnds.put(leg.payer(), stillDead.toLongArray());
            }
        }
    }
}
