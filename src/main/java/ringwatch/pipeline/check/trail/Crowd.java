package ringwatch.pipeline.check.trail;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The many trails that end at one account, as spans of trail time: from each one's last leg until {@link Dominance} has others
 * stand in for it. Few spans hold any one moment, so a join tries those alone, and costs little more than at a quiet account.
 */
final class Crowd {
    /** With fewer trails it is cheaper to try them all. */
    static final int LEAST_TRAILS = 8;

    /** By time, as a search tree whose root is in the middle of each range. */
    private final Trail[] trails;

    /** For the root of each range, the latest end of a span in it. */
    private final long[] lastEnds;

    Crowd(List<Trail> rivals) {
        trails = rivals.stream()
                .sorted(Comparator.comparingLong(trail -> trail.time))
                .toArray(Trail[]::new);
        lastEnds = new long[trails.length];
        noteEnds(0, trails.length);
    }

    /** The opposite trail's last leg either follows one of these, or lies across the seam from it and within the window. */
    Optional<Join> join(Trail opposite, Scope scope) {
        var join = join(opposite, scope, -opposite.time - 1, 0, trails.length);
        return join.isPresent() || opposite.stage != Trail.Stage.NEAR
                ? join
                : join(opposite, scope, scope.window() - opposite.time, 0, trails.length);
    }

    private Optional<Join> join(Trail opposite, Scope scope, long moment, int from, int to) {
        int root = (from + to) >>> 1;
        if (from == to || lastEnds[root] <= moment) {
            return Optional.empty();
        }
        var join = join(opposite, scope, moment, from, root);
        if (join.isPresent() || trails[root].time > moment) {
            return join;
        }
        join = trails[root].replacedAt > moment ? Join.of(opposite, trails[root], scope) : join;
        return join.isPresent() ? join : join(opposite, scope, moment, root + 1, to);
    }

    private long noteEnds(int from, int to) {
        if (from == to) {
            return Long.MIN_VALUE;
        }
        int root = (from + to) >>> 1;
        lastEnds[root] = Math.max(trails[root].replacedAt, Math.max(noteEnds(from, root), noteEnds(root + 1, to)));
        return lastEnds[root];
    }
}
