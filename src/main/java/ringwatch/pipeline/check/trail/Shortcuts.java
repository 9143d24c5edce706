package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tries to finish one search along {@link KnownLegs}, without asking any shard. It may miss a ring, because the real
 * search goes on as if it were not there. What it finds is a ring like any other.
 */
final class Shortcuts {
    /** A hunt may follow this many known legs, and one more for each edge that the search may list. */
    private static final int LEAST_LEGS = 1024;

    /** Looking up a trail's known legs costs as much as following this many. */
    private static final int LOOKUP_LEGS = 8;

    /** Amounts that differ by at most one part in this many count as the same. */
    private static final int ALIKE_AMOUNTS = 32;

    private final KnownLegs known;
    private final Scope scope;
    private final Half ahead;
    private final Half behind;
    private final LongArrayList found = new LongArrayList();
    private Optional<Join> join = Optional.empty();

    Shortcuts(KnownLegs known, Scope scope, Side forward, Side backward) {
        this.known = known;
        this.scope = scope;
        this.ahead = new Half(forward);
        this.behind = new Half(backward);
    }

    /** Goes on where it last stopped, and from the open trails that are new since. */
    Optional<Join> hunt(long work) {
        ahead.start(behind);
        behind.start(ahead);
        long left = LEAST_LEGS + work;
        // Once one half has run out, it has found nearly every known leg by which the other could come to it.
        while (left > 0 && join.isEmpty() && !ahead.waiting.isEmpty() && !behind.waiting.isEmpty()) {
            left -= ahead.step(behind) + behind.step(ahead);
        }
        return join;
    }

    /** The trails of one heading that end in known legs. */
    private final class Half {
        private final Side side;
        private final Long2ObjectOpenHashMap<Trail> reached = new Long2ObjectOpenHashMap<>();
        private final ArrayDeque<Trail> waiting = new ArrayDeque<>();

        Half(Side side) {
            this.side = side;
        }

        void start(Half opposite) {
            for (var trail : side.open) {
                if (!trail.recalled && join.isEmpty()) {
                    trail.recalled = true;
                    if (trail.stage != Trail.Stage.SEAM) {
                        join = opposite.join(trail);
                    }
                    if (known.isBusy(trail)) {
                        waiting.add(trail);
                    }
                }
            }
        }

        /** Extends the oldest waiting trail, and returns what that cost, in legs. */
        int step(Half opposite) {
            var trail = waiting.poll();
            if (trail == null || !side.allows(trail)) {
                return 1;
            }
            found.clear();
            known.findNext(trail, found);
            long[] edges = found.elements();
            for (int at = 0; at < found.size() && join.isEmpty(); at += STRIDE) {
                var rivals = reached.get(edges[at]);
                if (scope.sees(edges[at + 3])
                        && !isOutdone(trail, edges[at + 1], edges[at + 2], rivals)
                        && trail.mayEnter(edges[at], scope)) {
                    arrive(trail.then(edges[at], edges[at + 1], edges[at + 2], edges[at + 3], scope), rivals, opposite);
                }
            }
            return LOOKUP_LEGS + found.size() / STRIDE;
        }

        private Optional<Join> join(Trail opposite) {
            return Join.find(opposite, reached.get(opposite.account), scope);
        }

        private void arrive(Trail trail, @Nullable Trail rivals, Half opposite) {
            join = opposite.side.join(trail);
            join = join.isPresent() ? join : opposite.join(trail);
            if (side.canGoOn(trail)) {
                trail.sameAccount = rivals;
                reached.put(trail.account, trail);
                waiting.add(trail);
                if (side.hasTwin(trail)) {
                    waiting.add(trail.acrossSeam(scope));
                }
            }
        }

        /** Of the trail that a next leg would make. Rougher than {@link Dominance}, and far cheaper. */
        private static boolean isOutdone(Trail trail, long amount, long timeMicros, @Nullable Trail first) {
            for (var rival = first; rival != null; rival = rival.sameAccount) {
                if (rival.time <= trail.heading.time(timeMicros)
                        && rival.legs <= trail.legs + 1
                        && rival.stage == trail.nextStage()
                        && Math.abs(rival.amount - amount) <= amount / ALIKE_AMOUNTS) {
                    return true;
                }
            }
            return false;
        }
    }
}
