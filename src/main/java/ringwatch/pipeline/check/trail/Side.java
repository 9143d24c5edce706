package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Rules;
import ringwatch.pipeline.check.trail.Trail.Stage;

/** All the trails of one heading in a ring search. */
final class Side {
    /** A ring's other accounts are the judged transfer's two and at most this many more. */
    static final int INNER_ACCOUNTS = Rules.MAX_LEGS - 2;

    private static final int THIN_TRAILS = ProbeOrder.THIN_WORK / Probe.LOOKUP_WORK;

    final Heading heading;

    /** Oldest first. Trails that have closed are taken out by {@link #narrow}. */
    final List<Trail> open = new ObjectArrayList<>();

    private final Scope scope;
    private final Arrivals arrivals;
    private final Arrivals seams;
    private boolean mayCrossSeam = true;
    private @Nullable Bounds allowed;

    Side(Heading heading, Scope scope) {
        this.heading = heading;
        this.scope = scope;
        var dominance = new Dominance(INNER_ACCOUNTS, true);
        this.arrivals = new Arrivals(dominance);
        this.seams = new Arrivals(dominance);
        admit(ObjectArrayList.of(Trail.root(heading, scope)));
    }

    long trailsHeld() {
        return arrivals.size() + seams.size();
    }

    /** Whether a trail can be extended. One that cannot is of use only if it closes a ring as it stands. */
    boolean canGoOn(Trail trail) {
        return trail.legs <= INNER_ACCOUNTS && trail.account != scope.goal(heading);
    }

    /**
     * Whether a new trail or its twin may be open, as far as the opposite side is known. Any ring through one that is not was there to be
     * found when it came, so it need not be filed.
     */
    boolean isOfUse(Trail trail) {
        return canGoOn(trail) && (allows(trail) || mayHaveOpenTwin(trail.stage, trail.legs));
    }

    /** False only if no next leg of this trail makes one that {@link #isOfUse}. */
    boolean mayGoOnAfter(Trail trail) {
        int legs = trail.legs + 1;
        return legs <= INNER_ACCOUNTS
                && (mayBeOpen(trail.nextStage(), legs) || mayHaveOpenTwin(trail.nextStage(), legs));
    }

    boolean hasReached(long account) {
        return arrivals.has(account);
    }

    /** Tries a trail of the other side against all of this side's, open or not. */
    Optional<Join> join(Trail opposite) {
        return arrivals.join(opposite, scope);
    }

    /** Keeps and opens the new trails that are needed, with their twins, and takes the others from the list. */
    void admit(List<Trail> trails) {
        open(trails, arrivals);
        open(twinsOf(trails), seams);
    }

    List<Trail> twinsOf(List<Trail> trails) {
        var twins = new ObjectArrayList<Trail>();
        for (var trail : trails) {
            if (hasTwin(trail)) {
                twins.add(trail.acrossSeam(scope));
            }
        }
        return twins;
    }

    boolean hasTwin(Trail trail) {
        return mayCrossSeam && trail.stage == Stage.NEAR;
    }

    /** Hands the open trails and their rivals over. This side can then no longer be joined against. */
    Descent descend(long maxTrails) {
        var descent = new Descent(open, arrivals, maxTrails);
        open.clear();
        return descent;
    }

    Bounds bounds() {
        open.removeIf(trail -> !trail.isOpen());
        return new Bounds(open);
    }

    void narrow(Bounds opposite) {
        open.removeIf(trail -> !trail.isOpen() || !opposite.narrow(trail));
        heed(opposite);
    }

    /** Takes the bounds for its new trails, and leaves the open ones as they are. */
    void heed(Bounds opposite) {
        mayCrossSeam &= opposite.allowsSeam();
        allowed = opposite;
    }

    /** Narrows one trail by the last bounds, and returns whether it is still open. */
    boolean allows(Trail trail) {
        return allowed == null || allowed.narrow(trail);
    }

    /** The likely work of listing the next legs of every open trail. */
    long workLeft() {
        long work = 0;
        for (var trail : open) {
            work += Probe.workLeft(trail);
        }
        return work;
    }

    /** Adds the first probes of the trails that its answers would open, if those are all and few. */
    void addLikelyIfThin(List<Search.Answer> answers, List<Probe> likely) {
        int before = likely.size();
        long unlisted = 0;
        for (var answer : answers) {
            var trail = answer.trail();
            if (trail.heading != heading) {
                continue;
            }
            unlisted += answer.slice().remaining();
            long[] edges = answer.slice().edges();
            for (int at = 0; at < edges.length && unlisted == 0; at += STRIDE) {
                var next = trail.then(edges[at], edges[at + 1], edges[at + 2], edges[at + 3], scope);
                if (trail.mayEnter(next.account, scope) && canGoOn(next) && allows(next)) {
                    likely.add(new Probe(next, ProbeOrder.likelyLimit(next)));
                }
            }
        }
        if (unlisted > 0 || likely.size() - before > THIN_TRAILS) {
            likely.subList(before, likely.size()).clear();
        }
    }

    private boolean mayBeOpen(Stage stage, int legs) {
        return allowed == null || allowed.mayAllow(stage, legs, heading);
    }

    private boolean mayHaveOpenTwin(Stage stage, int legs) {
        return mayCrossSeam && stage == Stage.NEAR && mayBeOpen(Stage.SEAM, legs);
    }

    private void open(List<Trail> trails, Arrivals among) {
        among.admit(trails);
        open.addAll(trails);
    }
}
