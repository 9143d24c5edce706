package ringwatch.pipeline.ingest;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.feed.Broadcast;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.pipeline.check.SearchCosts;

/**
 * The rule for overload. A {@link Limiter} keeps what is in flight in time, and the rest waits in the {@link WaitingRoom}. If that queue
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

    /** A sender that has had more than its share leaves the rest of the limit to the others. */
    private static final double ROOM_WHEN_AHEAD = 0.8;

    private static final long REPORTS_FOR_NANOS = Nanos.seconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final long LOG_EVERY_NANOS = Nanos.seconds(1);

    final Limiter limiter;
    final Deadline deadline;

    private final int self;
    private final Broadcast broadcast;
    private final SearchCosts searches;
    private final InFlight inFlight;
    private final FairShares shares = new FairShares();
    private final ClusterLoad cluster = new ClusterLoad();
    private final Overload overload = new Overload();

    /** Admitted and not answered, whether they wait or are in flight. */
    private final AtomicInteger underWay = new AtomicInteger();

    // In this period.
    private final AtomicInteger shed = new AtomicInteger();
    private final AtomicInteger turnedAway = new AtomicInteger();

    // As of the last period, for any thread.
    private volatile int limit;
    private volatile long queueDelayNanos;

    private boolean hadCrowd;
    private long periodStartNanos;
    private long reportsUntilNanos;
    private long loggedNanos;

    public Admission(
            Loop loop, Mesh mesh, Broadcast broadcast, Ledger ledger, SearchCosts searches, Deadline deadline) {
        this.deadline = deadline;
        this.self = mesh.self();
        this.broadcast = broadcast;
        this.searches = searches;
        inFlight = new InFlight(ledger, searches, deadline);
        limiter = new Limiter(self, loop, inFlight, cluster, overload, deadline);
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
        } else if (!limiter.refuses() || hasSpareRoom(sender, lines) || shares.isWithin(sender)) {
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
        submission.isSpared = shares.isWithin(sender);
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
        sender.distinct.addAndGet(transfers);
        turnedAway.addAndGet(transfers);
    }

    void onClosedByStall() {
        if (limiter.hadRoomToSpare()) {
            overload.onClosedByStall();
        }
    }

    /**
     * The node can take transfers again. After an outage, a crowd that is still being refused is an overload from the first moment. A
     * stall that the queue has sat out is too short to gather one, though at a high rate its refusals are as many.
     */
    void onOpened() {
        if (hadCrowd && turnedAway.get() > 0 && cluster.isIdle() && !hasQueueToDrain()) {
            overload.begin();
            limiter.onCrowd();
            limit = limiter.limit();
        }
    }

    /** From any thread. */
    boolean isShedding() {
        return overload.isShedding();
    }

    /** How many transfers have hard searches, on all nodes. */
    int hardTransfers() {
        return cluster.hard();
    }

    /** Whether a stall has left a queue that may drain without shedding. */
    boolean hasQueueToDrain() {
        return cluster.hasOverdue() && limiter.hadRoomToSpare();
    }

    boolean isInLongStall() {
        return overload.isInLongStall(cluster, limiter.isFlooded());
    }

    boolean mayLetOverdueIn() {
        return overload.mayDrain(underWay.get() - inFlight.size());
    }

    /** Shares lag behind a flood, so a sender that seemed the largest when its request came may since have proved within its own. */
    boolean spares(Submission submission) {
        submission.isSpared |= shares.isWithin(submission.sender);
        return submission.isSpared;
    }

    /** For the lines of a large request, which get what the others leave. */
    boolean hasRoomForBulk(Submission submission) {
        return inFlight.size() < limiter.limit()
                || (shares.isWithin(submission.sender) && limiter.hasRoomWithinShare(submission));
    }

    void onAnswered(Ticket ticket, boolean timedOut) {
        count(ticket.submission.sender, -1);
        limiter.onAnswered(ticket, timedOut);
    }

    void removeChecked(long nowNanos) {
        inFlight.removeChecked(nowNanos);
    }

    /** From any thread. */
    long queueDelayNanos() {
        return queueDelayNanos;
    }

    void tick(long nowNanos, Supplier<Load.Queued> queued, boolean hasBulk) {
        removeChecked(nowNanos);
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos < PERIOD_NANOS) {
            return;
        }
        periodStartNanos = nowNanos;
        hadCrowd = turnedAway.getAndSet(0) > CROWD;
        var answers = inFlight.takeAnswers();
        report(answers, queued.get(), nowNanos);
        shares.endPeriod(elapsedNanos);
        limiter.endPeriod(answers, hasBulk, shares.isFlooded());
        cluster.endPeriod(nowNanos);
        limit = limiter.limit();
        queueDelayNanos = limiter.queueDelayNanos();
        if (isShedding() && nowNanos - loggedNanos >= LOG_EVERY_NANOS) {
            loggedNanos = nowNanos;
            LOG.info("Shedding {}: {}", limiter.isFlooded() ? "a flood" : "load", limiter.describe());
        }
    }

    private boolean hasSpareRoom(Sender sender, int lines) {
        return underWay.get() + Math.min(lines, limit) / 2 < (sender.isAhead ? ROOM_WHEN_AHEAD : 1) * limit;
    }

    private void count(Sender sender, int moreUnderWay) {
        underWay.addAndGet(moreUnderWay);
        sender.underWay.addAndGet(moreUnderWay);
    }

    /** A node that has long had nothing to tell stays silent. */
    private void report(Load.Answers answers, Load.Queued queued, long nowNanos) {
        searches.takeWork().forEach((sender, work) -> shares.sender(sender).searched += work);
        int hard = searches.hardTransfers();
        var load = new Load(answers, queued, shed.getAndSet(0), hard, limiter.levels(), shares.takeDemands());
        hear(self, load, nowNanos);
        if (!load.demands().isEmpty() || queued.all() > 0 || answers.count() > 0 || hard > 0) {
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
