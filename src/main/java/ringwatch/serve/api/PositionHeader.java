package ringwatch.serve.api;

import java.util.List;
import ringwatch.base.config.Lineage;

/**
 * The number in {@code Ringwatch-Position}. A restore gives the positions beyond its backup to other events. So five digits that
 * name the restored cluster stand before such a position, and a number without them vouches for nothing beyond the backup.
 * Unlike a {@linkplain Cursors cursor} it stays a whole number, as the API has always described it.
 */
record PositionHeader(List<Lineage.Fork> forks) {
    private static final long POSITIONS = 10_000_000_000_000L;
    private static final int FIRST_MARK = 10_000;
    private static final int MARKS = 90_000;

    long of(long position) {
        return historyOf(position, 0) * POSITIONS + position;
    }

    /** How far the history that a number stands for is this cluster's too. It is 0 for one from a cluster that did not lead to this one. */
    long positionOf(long number) {
        long position = number % POSITIONS;
        for (var fork : forks.reversed()) {
            if (markOf(fork) == number / POSITIONS) {
                return position;
            }
            position = Math.min(position, fork.positions());
        }
        return number < POSITIONS ? position : 0;
    }

    /** Names the last restore after which the log came as far as a position or an alert, or is 0. */
    long historyOf(long position, long alert) {
        return forks.reversed().stream()
                .filter(fork -> position > fork.positions() || alert > fork.alerts())
                .mapToLong(PositionHeader::markOf)
                .findFirst()
                .orElse(0);
    }

    private static long markOf(Lineage.Fork fork) {
        return FIRST_MARK + (long) Math.floorMod(fork.mark().hashCode(), MARKS);
    }
}
