package ringwatch.pipeline.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import ringwatch.base.loop.Nanos;

/**
 * Chooses the node for some of this node's checks: itself, unless its queue is longer than another's by more than it costs
 * to go there and back. A helper tells its queue with the verdicts that it returns. From then on that queue is taken to
 * drain with the time and to grow with what this node adds. Owned by the front loop.
 */
public final class Helpers {
    static final int NOBODY = -1;

    private static final long DETOUR_NANOS = Nanos.millis(3);

    /** After this long at most, a helper that was silent or had a long queue is tried again. */
    private static final long SHUN_NANOS = Nanos.millis(100);

    /** Stands until a helper has told its own figure. */
    private static final long FIRST_CHECK_NANOS = Nanos.micros(500);

    /** How long a check would wait on a node, and what it would add to that. */
    public record Load(long queueNanos, long checkNanos) {}

    private static final class Helper {
        long heardNanos;
        long drainedNanos;
        long checkNanos = FIRST_CHECK_NANOS;

        Helper(long nowNanos) {
            heardNanos = nowNanos;
            drainedNanos = nowNanos;
        }
    }

    private final int self;
    private final Supplier<List<Integer>> checkers;
    private final IntPredicate canCheck;
    private final Int2ObjectOpenHashMap<Helper> helpers = new Int2ObjectOpenHashMap<>();
    private int turn;

    public Helpers(int self, Supplier<List<Integer>> checkers, IntPredicate canCheck) {
        this.self = self;
        this.checkers = checkers;
        this.canCheck = canCheck;
        this.turn = self;
    }

    /** A helper's handicap counts as if its queue were so much longer. */
    int choose(long ownQueueNanos, IntToLongFunction handicapNanos, long nowNanos) {
        long least = ownQueueNanos - DETOUR_NANOS;
        if (least <= 0) {
            return self;
        }
        var nodes = checkers.get();
        int best = self;
        turn = (turn + 1) % nodes.size();
        for (int i = 0; i < nodes.size() && least > 0; i++) {
            int node = nodes.get((turn + i) % nodes.size());
            if (node != self && canCheck.test(node)) {
                long nanos = queueNanos(node, nowNanos) + handicapNanos.applyAsLong(node);
                best = nanos < least ? node : best;
                least = Math.min(least, nanos);
            }
        }
        return best;
    }

    /** For checks that have timed out. They wait behind no queue that matters, so all nodes share them alike. */
    int next() {
        var nodes = checkers.get();
        for (int i = 0; i < nodes.size(); i++) {
            turn = (turn + 1) % nodes.size();
            if (canCheck.test(nodes.get(turn))) {
                return nodes.get(turn);
            }
        }
        return self;
    }

    long queueNanos(int node, long nowNanos) {
        return Math.max(0, helper(node, nowNanos).drainedNanos - nowNanos);
    }

    long silenceNanos(int node, long nowNanos) {
        return nowNanos - helper(node, nowNanos).heardNanos;
    }

    void onHeard(int node, Load load, long nowNanos) {
        var helper = helper(node, nowNanos);
        helper.heardNanos = nowNanos;
        helper.drainedNanos = nowNanos + Math.min(load.queueNanos, SHUN_NANOS);
        helper.checkNanos = load.checkNanos;
    }

    void onSilent(int node, long nowNanos) {
        helper(node, nowNanos).drainedNanos = nowNanos + SHUN_NANOS;
    }

    void onGiven(int node, int checks, long nowNanos) {
        var helper = helper(node, nowNanos);
        helper.drainedNanos = nowNanos + queueNanos(node, nowNanos) + checks * helper.checkNanos;
    }

    private Helper helper(int node, long nowNanos) {
        return helpers.computeIfAbsent(node, _ -> new Helper(nowNanos));
    }
}
