package ringwatch.ingest;

import ringwatch.loop.Nanos;

/**
 * Bounds the transfers that this node has under way, so that those it lets in are decided in time.
 *
 * <p>A steered window holds what the cluster has shown that it can decide. A calm node lets in more: a little on trust,
 * and its steady traffic even through a stall. A refusal or a standing queue makes it crowded, and then only the window
 * counts, until nobody is refused any more. Owned by the front loop.
 */
final class Admission {
    private static final int FLOOR = 8;

    /** What a stall leaves behind drains sooner than this. */
    private static final int SLOW_PERIODS_TO_CROWD = 10;

    private static final double SLOW_MEDIAN_MILLIS = 105;

    /** Longer than the second after which refused senders come back. */
    private static final int PERIODS_TO_CALM = 12;

    private static final double UNUSED_DECAY = 0.98;

    /** A request that waits for room keeps this much of its deadline, beside what the last answer took. */
    private static final long MARGIN_NANOS = Nanos.millis(35);

    /** After a start of all, a crowd's bound rises from the first figure to the last in 6 s, and then only the window counts. */
    private static final double FIRST_COLD_LIMIT = 2;

    private static final double LAST_COLD_LIMIT = 40;
    private static final double THAW = 1.05;

    private final int assumed;
    private final Senders senders = new Senders();
    private final Steering steering = new Steering(FLOOR);
    private final Allowance allowance;
    private long periodStartNanos;
    private boolean refused;
    private boolean paused;
    private boolean hasLetIn;
    private double coldLimit = Double.POSITIVE_INFINITY;
    private int underWay;
    private int mostUnderWay;
    private double trusted;
    private double trustedInCluster;
    private int unsaved;
    private int savedInPeriod;
    private double savedByAverageNode;
    private long lastTookNanos;
    private int slowPeriods;
    private int crowdedPeriodsLeft;

    /** Until it has answers, the node assumes that the cluster can decide so many of its transfers within a deadline. */
    Admission(int assumed, long nowNanos) {
        this.assumed = assumed;
        this.trusted = assumed;
        this.allowance = new Allowance(nowNanos);
        this.periodStartNanos = nowNanos;
    }

    /** The sooner the first answers can come, the less needs to be let in without them. */
    void onLogTrip(long usualNanos) {
        steering.usual().onLogTrip(usualNanos);
        if (underWay == 0) {
            trusted = assumed * Math.min(1, steering.usual().expectedMillis() / Steering.LATE_MILLIS);
            lastTookNanos = Nanos.millis((long) steering.usual().expectedMillis());
        }
    }

    /** While the others are quiet a node may use their trust too, which the checks owed in the ledger show. */
    void onLedger(int checkers, int owed) {
        steering.onOwed(owed);
        boolean othersAreQuiet = owed - (underWay - unsaved) < trusted;
        trustedInCluster = othersAreQuiet ? trusted * checkers - owed : 0;
    }

    /** How long work has lately waited for the threads of the average node. */
    void onStrain(long meanNanos) {
        steering.usual().onStrain(meanNanos);
    }

    /** The log shows so many more transfers for each node that checks, whoever let them in. */
    void onSavedInCluster(double perNode) {
        savedByAverageNode += perNode;
    }

    /** Whether a request of this age that finds no room should wait for answers to make some. */
    boolean shouldWait(String sender, int transfers, long ageNanos) {
        return !isCrowded()
                && ageNanos + lastTookNanos + MARGIN_NANOS < Nanos.millis(Steering.LATE_MILLIS)
                && !hasRoomFor(sender, transfers);
    }

    /** The request is refused otherwise. */
    boolean admits(String sender, int transfers) {
        boolean admits = hasRoomFor(sender, transfers);
        senders.onAsked(sender, transfers);
        if (!admits) {
            refused = true;
            crowdedPeriodsLeft = isCrowded() ? crowdedPeriodsLeft : PERIODS_TO_CALM;
        }
        return admits;
    }

    /** The cluster takes nothing for now. The quiet that follows is no sign that the crowd has gone. */
    void onRefusedForWantOfHeadroom() {
        paused = true;
    }

    /** Senders wait for a cluster that is starting. Its code is still slow, so they get in by degrees. */
    void onRefusedWhileAllStart() {
        if (!hasLetIn) {
            coldLimit = FIRST_COLD_LIMIT;
            crowdedPeriodsLeft = PERIODS_TO_CALM;
        }
    }

    void onLetIn(String sender, int transfers) {
        hasLetIn = true;
        underWay += transfers;
        unsaved += transfers;
        mostUnderWay = Math.max(mostUnderWay, underWay);
        allowance.spend(transfers);
        senders.addUnderWay(sender, transfers);
        if (!isCrowded()) {
            steering.keepWithin(Math.min(underWay, trusted), Double.MAX_VALUE);
        }
    }

    void onSaved() {
        unsaved--;
        savedInPeriod++;
    }

    /** The time leaves out any wait for room. */
    void onAnswered(String sender, long tookNanos) {
        underWay--;
        lastTookNanos = tookNanos;
        senders.addUnderWay(sender, -1);
        steering.onAnswered(tookNanos, mostUnderWay);
    }

    void tick(long nowNanos) {
        allowance.tick(nowNanos);
        long elapsed = nowNanos - periodStartNanos;
        if (elapsed < Steering.PERIOD_NANOS) {
            return;
        }
        steering.onShare(savedByAverageNode == 0 ? 1 : savedInPeriod / savedByAverageNode);
        var period = steering.endPeriod(refused);
        judgeCrowd(period, allowance.isStall(period, elapsed));
        allowance.onPeriod(period, elapsed);
        if (!isCrowded()) {
            steering.keepWithin(
                    steering.ampleFor(allowance.inTimePerMilli()),
                    Math.max(2 * mostUnderWay, UNUSED_DECAY * steering.window()));
        }
        senders.age();
        if (hasLetIn) {
            coldLimit = coldLimit < LAST_COLD_LIMIT ? coldLimit * THAW : Double.POSITIVE_INFINITY;
        }
        periodStartNanos = nowNanos;
        mostUnderWay = underWay;
        refused = false;
        paused = false;
        savedInPeriod = 0;
        savedByAverageNode = 0;
    }

    boolean isCrowded() {
        return crowdedPeriodsLeft > 0;
    }

    /** A quiet sender gets in even at the bound, so that one bank's flood cannot starve the others. */
    private boolean hasRoomFor(String sender, int transfers) {
        double limit = isCrowded() ? Math.min(steering.window(), coldLimit) : Math.max(steering.window(), trusted);
        int half = transfers / 2;
        return underWay == 0
                || underWay + half < limit
                || (!isCrowded()
                        && (allowance.covers(underWay) || unsaved + half < Math.min(trusted, trustedInCluster)))
                || (senders.isLight(sender, transfers, limit) && underWay <= 2 * Math.max(limit, Intake.MAX_UNPACED));
    }

    /** A crowded node refuses during a stall at any load, so that keeps it crowded no longer than the stall lasts. */
    private void judgeCrowd(Steering.Period period, boolean isStall) {
        if (!period.isEmpty()) {
            slowPeriods = period.medianMillis() > SLOW_MEDIAN_MILLIS ? slowPeriods + 1 : 0;
        }
        boolean queueStands =
                slowPeriods >= SLOW_PERIODS_TO_CROWD || steering.lateness().callsForRefusals();
        if ((!period.isEmpty() && queueStands) || (refused && !isStall)) {
            crowdedPeriodsLeft = PERIODS_TO_CALM;
        } else if (isCrowded() && !refused && !paused) {
            crowdedPeriodsLeft--;
        }
    }
}
