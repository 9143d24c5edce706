package ringwatch.pipeline.ingest;

import java.util.Locale;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.check.Timeline;

/** Says how much may go in at this node now, and steers the {@link ConcurrencyLimit} that decides it. Owned by the front loop. */
final class Limiter {
    /** The limit before any answer, and when a crowd waits at all nodes, which the smallest cluster must decide in time. */
    private static final int FIRST_LIMIT = 50;

    private static final int LIMIT_FOR_CROWD = 12;

    /**
     * Cuts end at what this node has lately had decided in this time, since so few cannot be what makes answers slow. Slow answers may
     * also be only those of a pause, and then the transfers behind it need more room.
     */
    private static final long FLOOR_NANOS = Nanos.millis(30);

    private static final long PAUSE_NANOS = Nanos.millis(60);
    private static final long FLOOR_MEMORY_NANOS = Nanos.seconds(25);

    /** Multiples of the time that the log takes. In an overload, some of that is a wait for the nodes' own cores. */
    private static final double ROOM_OF_LOG = 1.7;

    private static final double ROOM_OF_LOG_IN_OVERLOAD = 1.25;
    private static final int LEAST_LIMIT = 4;
    private static final int SMALLEST_CLUSTER = 5;

    /** A load of this share of the proven rate needs no shedding. */
    private static final double FITTING = 0.9;

    /** What is decided in this time may be in flight beyond the limit: for senders within their share, and after a pause. */
    private static final long SLACK_NANOS = Nanos.millis(250);

    /** That, and two full requests, may stay unused. */
    private static final int UNUSED = 2 * Intake.MAX_UNPACED;

    /** In an overload a burst would fill whatever is unused, so there the limit is at most this multiple of what the target needs. */
    private static final double MOST_IN_OVERLOAD = 1.5;

    /** A request waits at most so long before it is overdue. In an overload all would wait that long, so there it is less. */
    private static final long PATIENCE_NANOS = Nanos.millis(60);

    private static final long PATIENCE_IN_OVERLOAD_NANOS = Nanos.millis(20);

    /** It is less still when answers take most of the deadline, but enough to see some room freed. */
    private static final long LEAST_PATIENCE_NANOS = Nanos.millis(8);

    private final int self;
    private final Loop loop;
    private final InFlight inFlight;
    private final ClusterLoad cluster;
    private final Overload overload;
    private final Deadline deadline;
    private final LatencyTarget target = new LatencyTarget();
    private final ConcurrencyLimit limit = new ConcurrencyLimit(FIRST_LIMIT);
    private final ProvenRate provenRate = new ProvenRate();
    private final OwnTimeouts ownTimeouts = new OwnTimeouts();
    private final Aftermath aftermath = new Aftermath();
    private final Excess excess = new Excess();
    private final Throughput throughput = new Throughput(FLOOR_MEMORY_NANOS);

    /** The mean of all nodes' answers, and of this node's last few, which show a queue before any report does. */
    private long latencyNanos;

    private long ownLatencyNanos;

    /** Of the request that a transfer has lately come in. */
    private double requestSize = 1;

    private boolean isFlooded;

    Limiter(int self, Loop loop, InFlight inFlight, ClusterLoad cluster, Overload overload, Deadline deadline) {
        this.deadline = deadline;
        this.self = self;
        this.loop = loop;
        this.inFlight = inFlight;
        this.cluster = cluster;
        this.overload = overload;
    }

    int limit() {
        return isFlooded && overload.isShedding()
                ? Math.max(LEAST_LIMIT, (int) (limit.size() * ownTimeouts.partOfLimit()))
                : limit.size();
    }

    int inFlight() {
        return inFlight.size();
    }

    /** Whether a flood lasts, or its {@link Aftermath} is being shed. */
    boolean isFlooded() {
        return isFlooded;
    }

    /** From any thread: whether what finds no room is refused, if its sender is over its share. */
    boolean refuses() {
        return overload.isShedding() && !excess.isOver();
    }

    /** A cluster that times transfers out in calm has no room to drain a stall's queue beside its resends, and had better shed at once. */
    boolean hadRoomToSpare() {
        return provenRate.isUsuallyInTime();
    }

    LatencyTarget.Levels levels() {
        return target.levels();
    }

    /** How much longer than the base answers take. */
    long queueDelayNanos() {
        return Math.max(0, latencyNanos - target.levels().baseNanos());
    }

    /** Whether a request that finds nobody ahead may go in whole. */
    boolean hasRoomFor(Submission submission) {
        return goesWhole(limit() - inTheWay(), submission.waiting())
                && roomOf(submission.sender) >= submission.waiting();
    }

    /** A sender of costly transfers may have no more work in flight than half the limit allows of the usual ones. */
    int roomOf(Sender sender) {
        return !sender.isCostly() ? Integer.MAX_VALUE : (int) Math.ceil(limit() / sender.weight / 2) - sender.inFlight;
    }

    /** A new sender may be the head of a flood, so it passes the limit by only a part of what it has lately been given. */
    boolean hasRoomWithinShare(Submission submission) {
        var sender = submission.sender;
        return 4 * sender.inFlight <= sender.given()
                ? inFlight() < limit() + FIRST_LIMIT + throughput.in(SLACK_NANOS)
                : goesWhole(limit() - (overload.isDrainingAStall() ? inTheWay() : inFlight()), submission.waiting());
    }

    /** How many of a request's lines may go in now. */
    int roomFor(Submission submission) {
        return roomBeside(inTheWay(), submission);
    }

    /** It waits while many timed-out checks do. Unless it is urgent, it leaves a fifth of the limit to those that are yet to come. */
    int roomForOverdue(Submission submission, boolean isUrgent) {
        if (inFlight.unchecked() > LIMIT_FOR_CROWD + throughput.in(FLOOR_NANOS + PAUSE_NANOS)) {
            return 0;
        }
        return roomBeside(inFlight() + (isUrgent ? 0 : limit() / 5), submission);
    }

    /** Whether it has waited its time for room, or has too little left. One that will not be shed gains nothing by waiting for that. */
    boolean isOverdue(Submission submission, long nowNanos) {
        long expectedNanos = Math.max(latencyNanos, ownLatencyNanos);
        long spareNanos = Timeline.BUDGET_NANOS - expectedNanos;
        boolean mayBeShed = overload.isShedding() && !submission.hasBegun();
        long leastNanos = mayBeShed && isFlooded
                ? LEAST_PATIENCE_NANOS
                : PATIENCE_IN_OVERLOAD_NANOS * (overload.isShedding() ? 1 : 2);
        long patienceNanos = Math.clamp(
                spareNanos - expectedNanos, leastNanos, mayBeShed ? PATIENCE_IN_OVERLOAD_NANOS : PATIENCE_NANOS);
        patienceNanos =
                Math.min(patienceNanos, Math.max(LEAST_PATIENCE_NANOS, spareNanos * 2 / 3 - LEAST_PATIENCE_NANOS));
        return nowNanos - submission.queuedNanos > deadline.stretch(patienceNanos)
                || (!submission.isSpared
                        && nowNanos - submission.arrivedNanos > deadline.stretch(Math.max(PATIENCE_NANOS, spareNanos)));
    }

    void onLetIn(Submission submission, int transfers) {
        var sender = submission.sender;
        inFlight.add(transfers, submission.isOverdue, loop.nowNanos());
        limit.onUsed(inFlight());
        sender.given += transfers;
        sender.inFlight += transfers;
    }

    void onAnswered(Ticket ticket, boolean timedOut) {
        long now = loop.nowNanos();
        inFlight.onAnswered(ticket, timedOut, target.slowNanos(), now);
        requestSize += ((ticket.submission.isPaced() ? 1 : ticket.submission.transfers.size()) - requestSize) / 256;
        long tookNanos = Math.min(now - ticket.letInNanos, Timeline.BUDGET_NANOS);
        ownLatencyNanos += (tookNanos - ownLatencyNanos) / 16;
        long slowestNanos = Math.max(tookNanos, Math.max(ownLatencyNanos, latencyNanos));
        if (slowestNanos < target.quickNanos()) {
            limit.onQuickAnswer(ticket.company, slowestNanos, target.nanos());
        }
    }

    /** After an outage the limit starts small, and slow start finds the rest. */
    void onCrowd() {
        limit.resize(Math.max(LIMIT_FOR_CROWD, floor()));
    }

    /** Large requests have a limit of their own. */
    void steerBulk(ConcurrencyLimit bulk) {
        bulk.steer(latencyNanos, target.bulkNanos(), 0);
    }

    /** {@code own} are this node's answers in the period, which the cluster's sums must include by now. */
    void endPeriod(Load.Answers own, boolean hasBulk, boolean isFarTooMuch) {
        throughput.endPeriod(own.count() - own.late());
        boolean fits = cluster.offered() < FITTING * provenRate.in(Admission.PERIOD_NANOS);
        overload.endPeriod(cluster, isSlow(), fits, loop.nowNanos());
        aftermath.endPeriod(provenRate.lately(), overload.isShedding(), isFarTooMuch);
        if (aftermath.isOn() && overload.isSaturated() && !overload.isShedding()) {
            // Paced resends fill the cluster without making a queue.
            overload.begin();
        }
        excess.endPeriod(cluster.offered(), provenRate.lately(), overload.isShedding());
        isFlooded = isFarTooMuch || (aftermath.isOn() && overload.isShedding());
        if (cluster.hasAnswers()) {
            latencyNanos = cluster.latencyNanos();
            ownTimeouts.endPeriod(own.count(), own.late(), cluster.lateShare());
            target.endPeriod(cluster, overload.isShedding() || hasBulk, isFlooded && provenRate.isNearlyMet());
            provenRate.endPeriod(cluster, overload.isShedding(), isFlooded);
            limit.steer(latencyNanos, target.nanos(), cluster.lateShare());
        } else if (inFlight() == 0 && !cluster.hasQueue()) {
            latencyNanos = ownLatencyNanos = target.levels().baseNanos();
        }
        limit.endPeriod(inFlight(), floor(), UNUSED + throughput.in(SLACK_NANOS), cap());
    }

    /** For the node's log. */
    String describe() {
        return String.format(
                Locale.ROOT,
                "%d in flight here, limit %d, floor %.0f. The cluster decides %.0f a second of %.0f proven, in %.0f ms"
                        + " (log %.0f, base %.0f, target %.0f), %.1f%% late, with %d overdue",
                inFlight(),
                limit(),
                floor(),
                cluster.throughput().lately() * (double) Nanos.seconds(1) / Admission.PERIOD_NANOS,
                provenRate.in(Nanos.seconds(1)),
                latencyNanos / 1e6,
                cluster.logNanos() / 1e6,
                target.levels().baseNanos() / 1e6,
                target.nanos() / 1e6,
                100 * cluster.lateShare(),
                cluster.overdue());
    }

    /** By the nodes' mean too, or one that has had little would go on getting little. */
    private double cap() {
        if (!overload.isShedding()) {
            return Double.MAX_VALUE;
        }
        double mean = cluster.throughput().atBestIn(target.nanos()) / cluster.busyNodes();
        return Math.max(LIMIT_FOR_CROWD, MOST_IN_OVERLOAD * Math.max(mean, throughput.atBestIn(target.nanos())));
    }

    /** Only in an overload is a request cut to the limit. It then begins once half of it fits, or half of the limit is free. */
    private int roomBeside(int others, Submission submission) {
        int free = Math.max(0, limit() - others);
        int lines = Math.min(submission.waiting(), roomOf(submission.sender));
        if (!overload.isShedding()) {
            return goesWhole(free, lines) ? lines : 0;
        }
        return submission.hasBegun() || 2 * free >= Math.min(lines, limit()) ? Math.min(lines, free) : 0;
    }

    /** A request that is large beside the limit would hardly ever fit, so any room will do for it. */
    private boolean goesWhole(int free, int lines) {
        return free >= (2 * lines <= limit() ? lines : 1);
    }

    /** What a pause or a stall has made late anyway does not keep out the transfers behind it. */
    private int inTheWay() {
        if (inFlight() < limit() || overload.isShedding()) {
            return inFlight();
        }
        int inTime = cluster.hasOverdue() ? inFlight() - inFlight.givingWay() : inFlight.young(loop.nowNanos());
        int mostLate = ((int) throughput.in(SLACK_NANOS)) * (cluster.hasOverdue() ? 2 : 1);
        return Math.max(inTime, inFlight() - mostLate);
    }

    /** However slow the answers are, it allows the rate that any cluster can carry. */
    private double floor() {
        double leastPerNano = FairShares.LEAST_PER_SECOND / Nanos.seconds(1);
        double least = leastPerNano * (double) latencyNanos / Math.min(SMALLEST_CLUSTER, cluster.busyNodes());
        double proven =
                Math.max(throughput.in(FLOOR_NANOS), cluster.throughput().in(FLOOR_NANOS) / cluster.busyNodes());
        if (overload.isYoung()) {
            // Two requests often meet by chance.
            double pair = Math.min(2 * requestSize, throughput.in(Nanos.seconds(1)));
            proven = Math.max(
                    overload.isSaturated()
                            ? proven
                            : throughput.in(Math.min(target.roomyNanos() + PAUSE_NANOS, LatencyTarget.HIGHEST_NANOS)),
                    pair);
        }
        return Math.max(Math.max(LEAST_LIMIT, least), Math.max(proven, ownPart() * provenRate.in(roomNanos())));
    }

    /** Of the cluster's transfers, and at least an equal one. */
    private double ownPart() {
        return Math.max(1.0 / cluster.busyNodes(), isFlooded ? 0 : cluster.partOfferedTo(self));
    }

    /** Whether the latency is over its target, with more in flight than the proven rate needs. */
    private boolean isSlow() {
        return latencyNanos > target.nanos()
                && (latencyNanos > roomNanos() || cluster.throughput().in(latencyNanos) > provenRate.in(roomNanos()));
    }

    /** Answers that take so long say nothing against the load. A log that is far away or short of a core is no quicker under less. */
    private long roomNanos() {
        double ofLog = isFlooded ? 0 : overload.isShedding() ? ROOM_OF_LOG_IN_OVERLOAD : ROOM_OF_LOG;
        return Math.max(target.roomyNanos(), (long) (ofLog * (double) cluster.logNanos()));
    }
}
