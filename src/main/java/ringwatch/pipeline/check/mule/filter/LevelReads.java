package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;

/**
 * The reads that find the relatives of one level's names. Used under the lock, but for its volatile fields.
 *
 * <p>It works in passes. A pass takes all the entries that are queued, and sends their reads in waves. When it ends, the
 * next level is complete as far as this one was when it began.
 */
final class LevelReads {
    /** Gets an answer, and passes it on under the lock. */
    private interface Fetch<A> {
        void start(Reads via, Consumer<A> then);
    }

    /** Its question is made when it is sent, for the lane that it is given. */
    private record Read<A>(Function<Question.Lane, Fetch<A>> fetch, Consumer<A> then) {}

    /** A pass with more reads than this is long, and keeps out of the quick lane. */
    private static final int QUICK_READS = 64;

    /** Waves that no check waits for are this many times smaller. */
    private static final int BACKGROUND_DIVISOR = 8;

    /** During an import, reads that can wait gather for so many notices. Each pass costs a packet to most nodes. */
    private static final int NOTICES_PER_BULK_PASS = 64;

    /** All nodes renew their filters at the same moment, each with millions of reads, and their checks need those cores and disks. */
    static final long REST_NANOS_FOR_A_READ = Nanos.millis(1);

    /** The next level is complete through this position. */
    volatile long covered = -1;

    volatile boolean isLong;

    /** No entry below this address still needs its reads. */
    int doneBelow;

    private final Notices notices;
    private final Thresholds limits;
    private final IntConsumer plan;
    private final LinkGraph graph;
    private final Queue<Read<?>> ready = new ArrayDeque<>();
    private IntArrayList queued = new IntArrayList(0);
    private IntArrayList pass = new IntArrayList(0);
    private int taken;

    /** So many of the pass's entries have all their answers. */
    private int settled;

    private boolean isHandedOver;
    private int unanswered;
    private int reads;
    private long target = -1;
    private int passEnd;
    private long passNotice;

    /** {@code plan} gives {@link #add} the reads for an entry. */
    LevelReads(LinkGraph.Context context, LinkGraph graph, int doneBelow, IntConsumer plan) {
        this.notices = context.notices();
        this.limits = context.limits();
        this.doneBelow = doneBelow;
        this.passEnd = doneBelow;
        this.plan = plan;
        this.graph = graph;
    }

    void queue(int entry) {
        queued.add(entry);
        doneBelow = Math.min(doneBelow, entry);
        passEnd = Math.min(passEnd, entry);
    }

    boolean isIdle() {
        return queued.isEmpty() && settled == pass.size();
    }

    /** The reads that are planned, and have no answer yet. */
    int backlog() {
        return ready.size() + unanswered;
    }

    /** The other reads anew for the entries that are unfinished here, and answers that are still to come are dropped. */
    void handOverTo(LevelReads other) {
        isHandedOver = true;
        pass.subList(settled, pass.size()).forEach((int entry) -> other.queue(entry));
        queued.forEach((int entry) -> other.queue(entry));
    }

    /** The read joins the pass that is under way. */
    <A> void add(int shard, Function<Question.Lane, Question<A>> question, Consumer<A> then) {
        add(new Read<A>(
                lane -> {
                    var made = question.apply(lane);
                    return (via, taker) -> via.ask(shard, made, answer -> notices.change(() -> taker.accept(answer)));
                },
                then));
    }

    /** The same for an answer that is on its way already. {@code source} is used under the lock, and gives it there. */
    <A> void await(Consumer<Consumer<A>> source, Consumer<A> then) {
        add(new Read<A>(_ -> (_, taker) -> notices.change(() -> source.accept(taker)), then));
    }

    /** Says that the rest of the pass is long work. */
    void slowDown() {
        isLong = true;
    }

    /**
     * Goes on with its pass, or begins another, unless a wave is under way.
     *
     * @param canWait only a check could need another pass before the next notice, and it would {@link Filters#hurry}
     */
    void advance(long levelCovered, int logEnd, boolean isAwaited, boolean canWait) {
        if (unanswered > 0 || sendWave(isAwaited)) {
            return;
        } else if (canWait
                && notices.isBulk
                && !queued.isEmpty()
                && notices.count - passNotice < NOTICES_PER_BULK_PASS) {
            return;
        }
        target = levelCovered;
        passEnd = logEnd;
        if (!queued.isEmpty()) {
            pass = queued;
            queued = new IntArrayList(0);
            taken = 0;
            settled = 0;
            passNotice = notices.count;
        }
        sendWave(isAwaited);
    }

    private void add(Read<?> read) {
        ready.add(read);
        isLong |= ++reads > QUICK_READS;
    }

    /** Returns false if the pass has ended instead. */
    private boolean sendWave(boolean isAwaited) {
        int most =
                isAwaited || notices.isBulk ? limits.waveReads() : Math.ceilDiv(limits.waveReads(), BACKGROUND_DIVISOR);
        settled = ready.isEmpty() ? taken : settled;
        while (ready.size() < most && taken < pass.size()) {
            plan.accept(pass.getInt(taken++));
        }
        if (ready.isEmpty()) {
            covered = Math.max(covered, target);
            doneBelow = passEnd;
            settled = taken;
            reads = 0;
            isLong = false;
            return false;
        }
        var longLane = isAwaited ? Question.Lane.SLOW : Question.Lane.BACKGROUND;
        var wave = new ArrayList<Consumer<Reads>>();
        while (wave.size() < most && !ready.isEmpty()) {
            wave.add(sender(ready.remove(), isLong ? longLane : Question.Lane.QUICK));
        }
        unanswered = wave.size();
        Consumer<Reads> sendAll = via -> wave.forEach(send -> send.accept(via));
        boolean rests = isLong && graph.isLeisurely.getAsBoolean();
        notices.send(isLong, rests ? via -> via.after(REST_NANOS_FOR_A_READ * wave.size(), sendAll) : sendAll);
        return true;
    }

    private <A> Consumer<Reads> sender(Read<A> read, Question.Lane lane) {
        var fetch = read.fetch.apply(lane);
        return via -> fetch.start(via, answer -> {
            if (!isHandedOver) {
                read.then.accept(answer);
                if (--unanswered == 0) {
                    graph.advance();
                }
            }
        });
    }
}
