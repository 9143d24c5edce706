package ringwatch.pipeline.ingest;

import java.util.concurrent.atomic.AtomicInteger;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;

/**
 * The rule for overload. All that the {@link Credit} covers is let in, until a queue {@linkplain StandingQueue stands} or a flood
 * is refused. From then on, until nobody is refused any more, senders that are over their {@linkplain FairShares share} get only the
 * room that a {@link Window} leaves.
 *
 * <p>Owned by the front loop. The threads that read requests apply the rule themselves, so a refusal costs that loop nothing.
 */
public final class Admission {
    /** What one node takes in a stall of a second at its top speed. */
    static final int MAX_UNDER_WAY = 100_000;

    /** How often the nodes report their load, and the windows are steered. */
    static final long PERIOD_NANOS = Nanos.millis(50);

    private static final int FLOOR = 4;
    private static final long CALM_NANOS = Nanos.seconds(1);
    private static final long HASTE_NANOS = Nanos.millis(150);

    /** With this much queue delay, whatever is let in would time out. */
    private static final long HOPELESS_NANOS = Nanos.millis(80);

    /** The part of the window that a sender may fill while it is ahead of the others. */
    private static final double AHEAD_PART = 0.75;

    private static final double PEAK_KEPT = 0.95;

    /** A node is ahead of its answers with more than this in the log: some on trust, and those of so many periods. */
    private static final int TRUSTED = 40;

    /** What a surge may add to that without being answered, even before a queue shows. */
    private static final int MOST_OF_SURGE = 200;

    private static final double PERIODS_AHEAD = 2.5;

    private static final int OPEN = Integer.MAX_VALUE;

    private final Mesh mesh;
    private final Ledger ledger;
    private final QueueDelay delay;
    private final FairShares shares = new FairShares();
    private final AnswerTimes answers = new AnswerTimes();
    private final Credit credit = new Credit();
    private final StandingQueue queue;
    private final Window window = new Window(FLOOR, MAX_UNDER_WAY);
    private final AtomicInteger underWay = new AtomicInteger();
    private final AtomicInteger requests = new AtomicInteger();
    private volatile int limit = OPEN;
    private volatile boolean refused;
    private volatile boolean isFlooded;
    private long periodStartNanos;
    private long overloadedUntilNanos;
    private long reportsUntilNanos;
    private long hasteUntilNanos;
    private long silentSinceNanos;
    private boolean hasAnswered;
    private int inLog;
    private int unreported;
    private int inTime;

    /** The most that were decided in time in one of the last periods. */
    private double mostInTime;

    public Admission(Loop loop, Mesh mesh, Ledger ledger, QueueDelay delay) {
        this.mesh = mesh;
        this.ledger = ledger;
        this.delay = delay;
        periodStartNanos = loop.nowNanos();
        queue = new StandingQueue(periodStartNanos);
        silentSinceNanos = periodStartNanos;
        overloadedUntilNanos = periodStartNanos;
        reportsUntilNanos = periodStartNanos;
        mesh.listen(Load.class, loop, (from, load) -> hear(from, load, loop.nowNanos()));
    }

    /** From any thread. */
    Sender sender(String name) {
        return shares.sender(name);
    }

    /** From any thread. Threads that race may together pass the window by a few requests, which its steering absorbs. */
    boolean hasRoomFor(Sender sender, int transfers) {
        if (!credit.covers(sender, transfers)) {
            onFlood();
            return false;
        }
        int all = underWay.get();
        int room = limit;
        if (room == OPEN || sender.share == Sender.Share.WITHIN) {
            return true;
        }
        double part = sender.share == Sender.Share.AHEAD ? AHEAD_PART : 1;
        boolean fits = (all == 0 ? 0 : all + transfers / 2) < part * room;
        if (!fits && !refused) {
            refused = true;
        }
        return fits;
    }

    /** From any thread. */
    void onAdmitted(Sender sender, int transfers) {
        underWay.addAndGet(transfers);
        credit.add(sender, transfers);
        requests.incrementAndGet();
        sender.underWay.addAndGet(transfers);
        sender.admitted.addAndGet(transfers);
    }

    /**
     * From any thread: a request was refused for being far beyond what is decided. That begins an overload, queue or no queue. If it
     * did not, the flood would soon pass for the usual rate, and its queue for a stall.
     */
    void onFlood() {
        isFlooded = true;
    }

    /** For admitted transfers that are refused after all. */
    void onWithdrawn(Sender sender, int transfers) {
        underWay.addAndGet(-transfers);
        credit.add(sender, -transfers);
        sender.underWay.addAndGet(-transfers);
    }

    /** An admitted transfer is on its way to the log. */
    void onLetIn() {
        inLog++;
    }

    boolean isAhead() {
        return ahead() >= 0;
    }

    /** A stall also leaves many unanswered, but it is no surge. */
    boolean isFarAhead(long nowNanos) {
        return ahead() >= MOST_OF_SURGE && queue.isSurging(nowNanos, shares.unreported());
    }

    private double ahead() {
        return inLog - TRUSTED - PERIODS_AHEAD * Math.max(inTime, mostInTime);
    }

    /** Whether it has over half an equal part of all that is under way. */
    boolean isLarge(Sender sender) {
        return 2L * sender.underWay.get() * shares.senders() > underWay.get();
    }

    void onAnswered(Sender sender, long position, long tookNanos, boolean wasInTime) {
        onWithdrawn(sender, 1);
        inLog--;
        hasAnswered = true;
        answers.add(tookNanos);
        if (wasInTime) {
            inTime++;
            unreported++;
        } else if (ledger.owed().contains(position)) {
            credit.onOwed(sender, position);
        }
    }

    long slowAnswerNanos() {
        return answers.slowNanos();
    }

    /** From any thread. */
    boolean isOverloaded() {
        return limit != OPEN;
    }

    /** Whether a sender's requests must fit the window. */
    boolean isRationing(Sender sender) {
        return limit != OPEN && sender.share != Sender.Share.WITHIN;
    }

    long queueDelayNanos() {
        return delay.totalNanos();
    }

    void tick(long nowNanos) {
        delay.measure(nowNanos, answers, isOverloaded());
        queue.onSilence(nowNanos, nowNanos - silentSinceNanos);
        silentSinceNanos = hasAnswered || underWay.get() == 0 ? nowNanos : silentSinceNanos;
        hasAnswered = false;
        boolean wasOverloaded = limit != OPEN;
        if (queue.stands(nowNanos, delay.totalNanos(), delay.longestNanos(), underWay.get() >= TRUSTED)
                || isFlooded
                || (wasOverloaded && (refused || delay.totalNanos() > Window.TARGET_NANOS))) {
            overloadedUntilNanos = nowNanos + CALM_NANOS;
            isFlooded = false;
        }
        boolean isOverloaded = overloadedUntilNanos - nowNanos > 0;
        if (isOverloaded && !wasOverloaded) {
            // By Little's law, what is decided in a period or two is what fits in about that time.
            window.resize(1.5 * mostInTime);
            hasteUntilNanos = nowNanos + HASTE_NANOS;
            shares.divide(true);
        }
        boolean isHopeless = delay.longestNanos() > HOPELESS_NANOS;
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            if (isOverloaded) {
                steer(nowNanos, isHopeless);
            }
            endPeriod(nowNanos);
        } else if (!isOverloaded && delay.isRising()) {
            report(nowNanos); // In a surge, each tick that the others lose costs timeouts.
        }
        limit = !isOverloaded ? OPEN : isHopeless ? 0 : window.size();
    }

    private void steer(long nowNanos, boolean isHopeless) {
        if (limit > 0) {
            window.steer(delay.totalNanos(), refused || 2 * underWay.get() > window.size());
        }
        shares.divide(isHopeless || hasteUntilNanos - nowNanos > 0);
    }

    private void endPeriod(long nowNanos) {
        report(nowNanos);
        answers.fade();
        credit.endPeriod(nowNanos - periodStartNanos, inTime, ledger.owed());
        shares.fade(nowNanos - periodStartNanos);
        periodStartNanos = nowNanos;
        mostInTime = Math.max(inTime, PEAK_KEPT * mostInTime);
        inTime = 0;
        refused = false;
    }

    private void report(long nowNanos) {
        var load = new Load(delay.own(), unreported, requests.getAndSet(0), shares.takeDemands());
        unreported = 0;
        if (!load.demands().isEmpty() || reportsUntilNanos - nowNanos > 0) {
            ledger.placement().members().forEach(member -> mesh.send(member.id(), load));
        }
    }

    private void hear(int from, Load load, long nowNanos) {
        delay.hear(from, load.waits());
        shares.hear(load);
        queue.onAdmitted(load.demands().stream().mapToInt(Load.Demand::admitted).sum(), load.requests());
        if (!load.demands().isEmpty()) {
            reportsUntilNanos = nowNanos + CALM_NANOS;
        }
    }
}
