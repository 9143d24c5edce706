package ringwatch.cluster.log.ratis;

import org.jspecify.annotations.Nullable;

/**
 * While answers are slow, all members stand before any hears of another, and the vote splits. So one gives way to a rival with a
 * better claim. It does not do so twice running, since that rival may be unable to win. Any thread may call.
 */
final class Rivals {
    private static final int ELECTIONS_BETWEEN = 3;

    private final Timers timers;
    private volatile @Nullable Stopwatch sinceGivingWay;

    Rivals(Timers timers) {
        this.timers = timers;
    }

    void onBetterClaim() {
        var since = sinceGivingWay;
        var between = timers.stretched(Settings.ELECTION_MAX).multipliedBy(ELECTIONS_BETWEEN);
        if (timers.stretch() > 1 && (since == null || since.passed(between))) {
            sinceGivingWay = new Stopwatch();
        }
    }

    boolean givesWay() {
        var since = sinceGivingWay;
        return since != null && !since.passed(timers.stretched(Settings.ELECTION_MAX));
    }
}
