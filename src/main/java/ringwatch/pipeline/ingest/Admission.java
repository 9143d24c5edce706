package ringwatch.pipeline.ingest;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.feed.Broadcast;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;

/**
 * The rule for overload. Everything is let in until {@link Congestion} finds an overload. The node then <i>rations</i>: senders that
 * are over their {@linkplain FairShares share} get only the room that a {@link Window} leaves. That ends once nobody is refused.
 *
 * <p>Owned by the front loop. The threads that read requests apply the window themselves, so a refusal costs that loop nothing.
 */
public final class Admission {
    /** What one node takes in a stall of a second at its top speed. */
    static final int MAX_UNDER_WAY = 100_000;

    /** How often the nodes report their load, and the windows are steered. */
    static final long PERIOD_NANOS = Nanos.millis(50);

    /** The hard bound is this, and what is decided in so many periods. A lone sender gets half, which a stall of a second does not fill. */
    private static final int LEAST_BOUND = 2000;

    private static final int PERIODS_IN_BOUND = 60;
    private static final int FLOOR = 4;
    private static final long CALM_NANOS = Nanos.seconds(1);

    /** Behind a queue this long, whatever is let in would time out. A smaller window would not shorten it, so none is open. */
    private static final long HOPELESS_NANOS = Nanos.millis(80);

    /** By Little's law, a deadline holds what is decided in so many periods. */
    private static final double PERIODS_IN_DEADLINE = 2;

    /** A backlog keeps the queues long however small the window is, so the window is cut no further than this. */
    private static final double LEAST_PERIODS = 0.6;

    /** So many are taken to fit a deadline before any answer shows it. */
    private static final int TRUSTED = 50;

    /** A crowd fills the windows of all nodes in one moment, and the smallest cluster must decide that in time. */
    private static final int FIRST_WINDOW = 12;

    /** A jump may go this far beyond that before it is refused, queue or no queue. */
    private static final int MOST_OF_JUMP = 200;

    /** Nothing is in time for some seconds after a stall, so the highest rate fades slowly. */
    private static final double PEAK_KEPT = 0.99;

    private static final double SEVERE_HARM = 0.25;
    private static final int OPEN = Integer.MAX_VALUE;
    private static final long NOT_YET = Long.MAX_VALUE;

    private final int self;
    private final Broadcast broadcast;
    private final Ledger ledger;
    private final QueueDelay delay;
    private final FairShares shares = new FairShares();
    private final AnswerTimes answers = new AnswerTimes();
    private final Congestion congestion = new Congestion();
    private final Allowance allowance = new Allowance();
    private final Window window = new Window(FLOOR, MAX_UNDER_WAY);
    private final AtomicInteger underWay = new AtomicInteger();
    private final AtomicLong squares = new AtomicLong();
    private volatile int limit = OPEN;
    private volatile int bound = LEAST_BOUND;

    /** The hard bound has refused a request since the last tick. */
    private volatile boolean isFlooded;

    /** Some request has been refused in this period. */
    private volatile boolean refused;

    /** The window has refused one in this period. */
    private volatile boolean windowRefused;

    /** Some node has reported that in this period. */
    private boolean someWindowRefused;

    /** This node has heard of no transfer that was decided in time. */
    private volatile boolean isUntried = true;

    /** Checks from before this node first opened give way to new ones, so they say nothing of the load. {@link Backlogs} guards their alerts. */
    private long inheritedThrough = NOT_YET;

    private long periodStartNanos;
    private long rationsUntilNanos;
    private long reportsUntilNanos;
    private int inLog;
    private int inTime;
    private int lastOffered;

    /** The most that were decided in time in one of the last periods. */
    private double mostInTime;

    public Admission(Loop loop, Mesh mesh, Broadcast broadcast, Ledger ledger, QueueDelay delay) {
        this.self = mesh.self();
        this.broadcast = broadcast;
        this.ledger = ledger;
        this.delay = delay;
        periodStartNanos = loop.nowNanos();
        rationsUntilNanos = periodStartNanos;
        reportsUntilNanos = periodStartNanos;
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

    /** From any thread. Threads that race may together pass the window by a few requests, which its steering absorbs. */
    boolean hasRoomFor(Sender sender, int transfers) {
        int all = underWay.get();
        if (all + sender.underWay.get() > bound) {
            isFlooded = true;
            return false; // Nobody gets more than is then left, so a newcomer finds room beside a flood.
        } else if (!isRationing(sender)) {
            return true;
        }
        boolean fits = (all == 0 ? 0 : all + transfers / 2) < sender.windowPart * limit;
        if (!fits) {
            onWindowRefused();
        }
        return fits;
    }

    /** From any thread: how many of a request's lines find room. More than the whole window would time out, and others with them. */
    int roomFor(Sender sender, int transfers) {
        int lines = isRationing(sender) ? Math.clamp(limit, 1, transfers) : transfers;
        if (lines < transfers) {
            onWindowRefused();
        }
        return hasRoomFor(sender, lines) ? lines : 0;
    }

    private void onWindowRefused() {
        onRefused();
        if (!windowRefused) {
            windowRefused = true;
        }
    }

    private void onRefused() {
        if (!refused) {
            refused = true;
        }
    }

    /** From any thread: a request counts as demand, whether or not it finds room. */
    void onOffered(Sender sender, int transfers) {
        sender.offered.addAndGet(transfers);
        squares.addAndGet((long) transfers * transfers);
    }

    /**
     * From any thread: a request was refused because the node could take nothing. The refused will come back as a crowd, which must
     * not meet a backlog unchecked.
     */
    void onClosed(Sender sender, int transfers) {
        if (isRationing() || isUntried) {
            onOffered(sender, transfers);
        }
        onRefused();
    }

    /**
     * The node can take transfers again. Nothing shows yet what a cluster that has just started can carry, so a crowd that is being
     * refused at its door is rationed from the first moment.
     */
    void onOpened(long nowNanos) {
        inheritedThrough = inheritedThrough == NOT_YET ? ledger.lastPosition() : inheritedThrough;
        if (isUntried && refused && lastOffered > TRUSTED) {
            beginRationing(nowNanos);
            window.resize(FIRST_WINDOW);
            limit = room();
        }
    }

    /** From any thread. */
    void onAdmitted(Sender sender, int transfers) {
        underWay.addAndGet(transfers);
        sender.underWay.addAndGet(transfers);
    }

    /** For admitted transfers that are refused after all. */
    void onWithdrawn(Sender sender, int transfers) {
        onAdmitted(sender, -transfers);
    }

    /** An admitted transfer is on its way to the log. */
    void onLetIn(Sender sender) {
        inLog++;
        sender.given++;
    }

    void onAnswered(Sender sender, long tookNanos, boolean wasInTime) {
        onWithdrawn(sender, 1);
        inLog--;
        answers.add(tookNanos);
        inTime += wasInTime ? 1 : 0;
    }

    /** Whether more is in the log than this node has lately seen decided in a deadline. */
    boolean isFull() {
        return inLog >= fitsDeadline();
    }

    private double fitsDeadline() {
        return TRUSTED + PERIODS_IN_DEADLINE * mostInTime;
    }

    /** Whether the node is full because more is coming. A stall fills it too, but waiting would then only add to the delay. */
    boolean isFilledByJump(long nowNanos) {
        if (!isFull() || isRationing()) {
            return false;
        }
        congestion.onSign(nowNanos);
        int unreported = shares.unreported();
        return Math.max(unreported, lastOffered) > fitsDeadline() || congestion.isSurge(nowNanos, unreported);
    }

    /** For a node that a jump has filled: whether the answers show that the cluster cannot follow. With a surge, and as much again waiting, that is overload. */
    boolean cannotFollow(long nowNanos) {
        boolean cannot = delay.isLong() || inLog >= fitsDeadline() + MOST_OF_JUMP;
        if (cannot && underWay.get() >= 2 * fitsDeadline() && isSurge(nowNanos)) {
            beginRationing(nowNanos);
        }
        return cannot;
    }

    /** Whether it has over half an equal part of all that is under way. */
    boolean isLarge(Sender sender) {
        return 2L * sender.underWay.get() * shares.senders() > underWay.get();
    }

    private boolean isSurge(long nowNanos) {
        return congestion.isSurge(nowNanos, shares.unreported());
    }

    private void beginRationing(long nowNanos) {
        window.resize(mostInTime);
        rationsUntilNanos = nowNanos + CALM_NANOS;
        shares.findBystanders(nowNanos);
        shares.divide(nowNanos);
        limit = room();
    }

    /** From any thread. */
    boolean isRationing() {
        return limit != OPEN;
    }

    /** From any thread: whether a sender's requests must fit the window. */
    boolean isRationing(Sender sender) {
        return limit != OPEN && !shares.isWithin(sender);
    }

    long slowAnswerNanos() {
        return answers.quantileNanos(0.97);
    }

    long queueDelayNanos() {
        return delay.totalNanos();
    }

    void tick(long nowNanos, Map<String, Integer> hardChecks) {
        delay.sample();
        if (isFlooded && !isRationing()) {
            beginRationing(nowNanos);
        }
        isFlooded = false;
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            shares.findDear(hardChecks, isRationing(), nowNanos);
            int hard = hardChecks.values().stream().mapToInt(Integer::intValue).sum();
            int inherited = (int) ledger.owed().through(inheritedThrough).count();
            endPeriod(nowNanos, elapsedNanos, Math.max(0, ledger.owed().size() - hard - inherited));
        }
    }

    private void endPeriod(long nowNanos, long elapsedNanos, int backlog) {
        periodStartNanos = nowNanos;
        report(nowNanos);
        delay.estimate(nowNanos);
        if (delay.isLong() || isFull()) {
            congestion.onSign(nowNanos);
        }
        congestion.endPeriod(nowNanos, elapsedNanos, delay, backlog);
        shares.fade(elapsedNanos, isRationing());
        allowance.endPeriod(delay.lateShare(), isRationing() && shares.isSparingSome());
        if (!isRationing() || window.size() <= leastWindow()) {
            allowance.onBase(delay.slowNanos());
        }
        if (isRationing()) {
            steer(nowNanos);
        } else if (isOverload(nowNanos)) {
            beginRationing(nowNanos);
        }
        answers.fade();
        mostInTime = Math.max((inTime + mostInTime) / 2, PEAK_KEPT * mostInTime);
        bound = (int) Math.min(MAX_UNDER_WAY, LEAST_BOUND + PERIODS_IN_BOUND * mostInTime);
        inTime = 0;
        refused = false;
        windowRefused = false;
        someWindowRefused = false;
    }

    private boolean isOverload(long nowNanos) {
        // Slow hosts make queues long for a moment all the time. Whatever else goes on, that alone refuses nobody.
        boolean isSevere = delay.isLong() && (congestion.isBackedUp() || delay.harm() >= SEVERE_HARM);
        return (isSevere && (isSurge(nowNanos) || shares.isGivingDear()))
                || (delay.isLong() && congestion.stands())
                || (refused && congestion.isBackedUp())
                || isOverloadElsewhere();
    }

    /** Other windows keep the queues too short for this node to find the overload. Left open, it would take all that they refuse. */
    private boolean isOverloadElsewhere() {
        return someWindowRefused && delay.isLong();
    }

    private void steer(long nowNanos) {
        if (limit > 0) {
            boolean wasNeeded = refused || 2 * underWay.get() > window.size();
            long waitNanos = Math.max(delay.totalNanos(), delay.slowNanos() - allowance.nanos());
            window.steer(waitNanos, wasNeeded && window.size() < fitsDeadline());
            window.growTo(leastWindow());
        }
        shares.divide(nowNanos);
        rationsUntilNanos = refused || isOverloadElsewhere() ? nowNanos + CALM_NANOS : rationsUntilNanos;
        limit = rationsUntilNanos - nowNanos > 0 ? room() : OPEN;
    }

    private double leastWindow() {
        return Math.max(FLOOR, LEAST_PERIODS * mostInTime);
    }

    /** The backlog of a stall drains soonest if nothing is added to it, and its alerts are due. */
    private int room() {
        return delay.longestNanos() > HOPELESS_NANOS || congestion.isClearing() ? 0 : window.size();
    }

    private void report(long nowNanos) {
        var load = new Load(
                delay.own(), answers.summary(), inTime, squares.getAndSet(0), shares.takeDemands(), windowRefused);
        lastOffered = load.offered();
        hear(self, load, nowNanos);
        if (reportsUntilNanos - nowNanos > 0) {
            broadcast.send(load);
        }
    }

    private void hear(int from, Load load, long nowNanos) {
        delay.hear(from, load);
        shares.hear(load);
        congestion.hear(load);
        someWindowRefused |= load.windowRefused();
        if (isUntried && load.inTime() > 0) {
            isUntried = false;
        }
        if (!load.demands().isEmpty()) {
            reportsUntilNanos = nowNanos + CALM_NANOS;
        }
    }
}
