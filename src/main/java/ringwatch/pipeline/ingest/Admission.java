package ringwatch.pipeline.ingest;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.feed.Broadcast;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.pipeline.check.SearchCosts;

/**
 * The rule for overload. A {@link ConcurrencyLimit} keeps what is in flight in time, and the rest waits in the {@link WaitingRoom}. If that queue
 * stands, the nodes {@linkplain Overload shed} what the senders have beyond their {@linkplain FairShares shares}.
 *
 * <p>Owned by the front loop. The threads that read requests shed most of them themselves, unparsed.
 */
public final class Admission {
    /** How often the nodes report their load, and the limits are steered. */
    static final long PERIOD_NANOS = Nanos.millis(50);

    /** What one node takes in a stall of a second at its top speed. */
    private static final int MAX_UNDER_WAY = 100_000;

    /** So many refused in a period are a crowd. */
    private static final int CROWD = 50;

    /** What does not fit a share leaves the rest of the limit to what does, and more if its sender has had more than its share. */
    private static final double SPARE_ROOM = 0.85;

    private static final double ROOM_WHEN_AHEAD = 0.7;

    private static final long REPORTS_FOR_NANOS = Nanos.seconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final long LOG_EVERY_NANOS = Nanos.seconds(1);

    final Limiter limiter;
    final InFlight inFlight;
    final Deadline deadline;

    private final int self;
    private final Broadcast broadcast;
    private final SearchCosts searches;
    private final ClusterLoad cluster;
    private final LatencyTarget target;
    private final ConcurrencyLimit limit;
    private final Overload overload;
    private final Stalls stalls;
    private final FairShares shares = new FairShares();

    /** Admitted and not answered, whether they wait or are in flight. */
    private final AtomicInteger underWay = new AtomicInteger();

    // In this period.
    private final AtomicInteger shed = new AtomicInteger();
    private final AtomicInteger turnedAway = new AtomicInteger();

    // As of the last period, for any thread.
    private volatile int room;
    private volatile long queueDelayNanos;

    private boolean hadCrowd;
    private long periodStartNanos;
    private long reportsUntilNanos;
    private long loggedNanos;

    public Admission(
            Loop loop,
            Mesh mesh,
            Broadcast broadcast,
            Ledger ledger,
            SearchCosts searches,
            Presence presence,
            Deadline deadline) {
        this.deadline = deadline;
        this.self = mesh.self();
        this.broadcast = broadcast;
        this.searches = searches;
        cluster = new ClusterLoad(self);
        target = new LatencyTarget(cluster);
        limit = new ConcurrencyLimit(cluster, target);
        overload = new Overload(cluster, target);
        stalls = new Stalls(cluster, loop.nowNanos());
        inFlight = new InFlight(ledger, searches, presence, deadline, limit);
        limiter = new Limiter(limit, inFlight, cluster, overload, deadline);
        periodStartNanos = loop.nowNanos();
        reportsUntilNanos = periodStartNanos;
        loggedNanos = periodStartNanos;
        mesh.listen(Load.class, loop, (from, load) -> {
            if (from != self) {
                hear(from, load, loop.nowNanos());
            }
        });
    }

    /** From any thread. */
    Sender sender(String name) {
        return shares.sender(name);
    }

    /**
     * From any thread: whether to shed a request unread. Its fingerprint decides whether it is in the part that fits its sender's share,
     * so its resends meet the same verdict at every node. Chosen at random, most would be refused a few times and then get in, and those
     * refusals would cost more than a slight excess does. The rest still gets any room that is spare.
     */
    boolean shedsUnread(Sender sender, int fingerprint) {
        int lines = sender.lastRequestSize;
        double part = sender.fittingPart;
        if (Integer.toUnsignedLong(HashCommon.murmurHash3(fingerprint)) < part * 0x1p32) {
            sender.distinct.addAndGet((int) Math.round(lines / part));
            return false;
        } else if (!isShedding() || hasSpareRoom(sender, lines)) {
            return false;
        }
        sender.offered.addAndGet(lines);
        onShed(lines);
        return true;
    }

    /** From any thread: whether a request may wait. Nobody gets more than is then left, so a newcomer finds room beside a flood. */
    boolean admits(Submission submission) {
        var sender = submission.sender;
        int lines = submission.waiting();
        if (sender.lastRequestSize != lines) {
            sender.lastRequestSize = lines;
        }
        if (underWay.get() + sender.underWay.get() > MAX_UNDER_WAY) {
            sender.offered.addAndGet(lines);
            onShed(lines);
            return false;
        }
        submission.onWithdrawn = withdrawn -> count(sender, -withdrawn);
        onAdmitted(sender, lines);
        return true;
    }

    /** From any thread. */
    void onAdmitted(Sender sender, int transfers) {
        sender.offered.addAndGet(transfers);
        count(sender, transfers);
    }

    /** From any thread. */
    void onShed(int transfers) {
        shed.addAndGet(transfers);
    }

    /** From any thread: so many were refused because the node could take nothing. They will come back. */
    void onClosed(Sender sender, int transfers) {
        sender.offered.addAndGet(transfers);
        turnedAway.addAndGet(transfers);
    }

    /**
     * The node can take transfers again. After an outage, a crowd that is still being refused is an overload from the first moment. A
     * stall that the queue has sat out is too short to gather one, though at a high rate its refusals are as many.
     */
    void onOpened() {
        if (hadCrowd && turnedAway.get() > 0 && !cluster.hasAnswers() && !hasQueueToDrain()) {
            overload.begin();
            limit.endPeriod(inFlight.size(), true);
            room = limit.size();
        }
    }

    /** From any thread. */
    boolean isShedding() {
        return overload.isShedding();
    }

    /** Whether the cluster is so full that an overdue request may yet be shed. */
    boolean maySoonShed() {
        return overload.isNear();
    }

    /** How many transfers have hard searches, on all nodes. */
    int hardTransfers() {
        return cluster.hard();
    }

    /** Whether a stall has left a queue that may drain without shedding. */
    boolean hasQueueToDrain() {
        return overload.hasQueue();
    }

    /** Whether transfers are shed or wait, here or inside the cluster. Work that is less urgent should then give way. */
    boolean isBusy() {
        return isShedding() || overload.hasQueue() || target.isQueued();
    }

    /** How many transfers wait at this node, but for the lines of large requests. */
    int waiting() {
        return underWay.get() - inFlight.size();
    }

    void onAnswered(Ticket ticket, boolean timedOut, long nowNanos) {
        count(ticket.submission.sender, -1);
        inFlight.onAnswered(ticket, timedOut, nowNanos);
    }

    /** From any thread: how much longer answers take than their trips through the log. */
    long queueDelayNanos() {
        return queueDelayNanos;
    }

    void tick(long nowNanos, WaitingRoom waitingRoom, boolean hasBulk) {
        inFlight.removeChecked(nowNanos);
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos < PERIOD_NANOS) {
            return;
        }
        periodStartNanos = nowNanos;
        inFlight.reviewHelpers();
        int closedTo = turnedAway.getAndSet(0);
        hadCrowd = closedTo > CROWD;
        report(inFlight.takeAnswers(target.slowNanos()), waitingRoom.review(stalls), nowNanos);
        boolean isStuck = cluster.isStalled() && inFlight.size() >= limit.size();
        cluster.endPeriod(elapsedNanos, nowNanos, isStuck || (isShedding() && target.isKept()), hasBulk);
        stalls.endPeriod(elapsedNanos, nowNanos, inFlight.size() >= limit.size());
        shares.endPeriod(elapsedNanos, target.slack());
        overload.endPeriod(closedTo > 0, stalls.excused() > 0, inFlight.requestSize());
        waitingRoom.shed(nowNanos);
        target.endPeriod(
                overload.isTight() || hasBulk,
                inFlight.size() > 2 * Math.max(limit.size(), limit.sizeForBulk()),
                isShedding() && cluster.isFlooded());
        limit.endPeriod(inFlight.size(), overload.isTight());
        limiter.endPeriod(target.isKept());
        room = limit.size();
        queueDelayNanos = cluster.hasAnswers() ? Math.max(0, cluster.latencyNanos() - cluster.logNanos()) : 0;
        if (isShedding() && nowNanos - loggedNanos >= LOG_EVERY_NANOS) {
            loggedNanos = nowNanos;
            LOG.info("Shedding load: {}", describe());
        }
    }

    private String describe() {
        return String.format(
                Locale.ROOT,
                "%d in flight here, limit %d. The cluster decides %.0f a second in time, at best %.0f, in %.0f ms"
                        + " (log %.0f, target %.0f), %.1f%% late, with %d waiting",
                inFlight.size(),
                limit.size(),
                cluster.inTimeRate() * (double) Nanos.seconds(1),
                cluster.bestIn(Nanos.seconds(1)),
                cluster.latencyNanos() / 1e6,
                cluster.logNanos() / 1e6,
                target.nanos() / 1e6,
                100 * cluster.lateShare(),
                cluster.queued().all());
    }

    private boolean hasSpareRoom(Sender sender, int lines) {
        return underWay.get() + Math.min(lines, room) / 2 < (sender.isAhead ? ROOM_WHEN_AHEAD : SPARE_ROOM) * room;
    }

    private void count(Sender sender, int moreUnderWay) {
        underWay.addAndGet(moreUnderWay);
        sender.underWay.addAndGet(moreUnderWay);
    }

    /** A node that has long had nothing to tell stays silent. */
    private void report(Load.Answers answers, Load.Queued queued, long nowNanos) {
        searches.takeWork().forEach((sender, work) -> shares.sender(sender).searched += work);
        int hard = searches.hardTransfers();
        var load = new Load(answers, queued, shed.getAndSet(0), hard, target.levels(), shares.takeDemands());
        hear(self, load, nowNanos);
        if (!load.isIdle() || hard > 0) {
            reportsUntilNanos = nowNanos + REPORTS_FOR_NANOS;
        }
        if (reportsUntilNanos - nowNanos > 0) {
            broadcast.send(load);
        }
    }

    private void hear(int from, Load load, long nowNanos) {
        cluster.hear(from, load, nowNanos);
        shares.hear(load.demands());
    }
}
