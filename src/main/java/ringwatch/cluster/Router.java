package ringwatch.cluster;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import ringwatch.cluster.Question.Lane;
import ringwatch.cluster.Questions.Ask;
import ringwatch.cluster.Questions.Asker;
import ringwatch.cluster.Questions.Asks;
import ringwatch.cluster.Questions.Replies;
import ringwatch.ledger.Placement;
import ringwatch.loop.Coalescer;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;

/**
 * Takes the questions of one loop's jobs to copies of their shards, one message for each node. Any copy gives the same
 * answer, so when one falls silent it simply asks the next. Owned by its loop.
 */
public final class Router {
    private static final long SWEEP_NANOS = Nanos.millis(5);
    private static final long SLOW_PATIENCE_NANOS = Nanos.millis(100);

    /** A node that answers others is busy, not gone, and asking twice would only add to the load. It gets this many times longer. */
    private static final int BUSY_FACTOR = 16;

    private static final int MAX_BACKOFF_DOUBLINGS = 3;

    /**
     * Asking again is worth it while few answers are slow, but would feed an overload. So while a copy is up, only about one
     * question in this many goes to another early, apart from a burst of the next size.
     */
    private static final int QUESTIONS_PER_HEDGE = 20;

    private static final int MOST_HEDGES = 1000;

    private static final class Pending {
        final Ask ask;
        final Lane lane;
        final Job job;
        final Consumer<Object> then;
        int node = -1;
        int tries;
        long sentNanos;
        boolean turnedAway;
        boolean mayBeLost;

        Pending(Ask ask, Lane lane, Job job, Consumer<Object> then) {
            this.ask = ask;
            this.lane = lane;
            this.job = job;
            this.then = then;
        }
    }

    /** What goes to one node in one lane. */
    private static final class Line {
        List<Ask> asks = new ArrayList<>();
        long index;
        long heardNanos;
    }

    private final Loop loop;
    private final Asker asker;
    private final Shards shards;
    private final Mishaps mishaps;
    private final Long2ObjectLinkedOpenHashMap<Pending> pending = new Long2ObjectLinkedOpenHashMap<>();
    private final List<Line> lines = new ArrayList<>();
    private final Coalescer flushing;
    private boolean sweeping;
    private long nextId;
    private int hedgeCredit = MOST_HEDGES * QUESTIONS_PER_HEDGE;

    Router(Loop loop, Asker asker, Shards shards, Mishaps mishaps) {
        this.mishaps = mishaps;
        this.loop = loop;
        this.asker = asker;
        this.shards = shards;
        this.flushing = new Coalescer(loop, 0, this::flush);
    }

    public Loop loop() {
        return loop;
    }

    /** A job's reads, to be used on this router's loop. */
    public Reads reads(Job job) {
        return new Reads() {
            @Override
            @SuppressWarnings("unchecked") // The question's kind makes answers of its own type.
            public <A> void ask(int shard, Question<A> question, Consumer<A> then) {
                var ask = new Ask(nextId++, shard, shards.questions().kindOf(question), question);
                var waiting = new Pending(ask, question.lane(), job, (Consumer<Object>) then);
                if (question.delayNanos() > 0) {
                    loop.after(question.delayNanos(), () -> begin(waiting));
                } else {
                    begin(waiting);
                }
            }

            @Override
            public boolean isCalledOff() {
                return job.isCalledOff();
            }

            @Override
            public void after(long delayNanos, Consumer<Reads> rest) {
                loop.after(delayNanos, () -> job.step(rest, this, mishaps));
            }

            @Override
            public void slowly(Consumer<Reads> rest) {
                shards.slow().run(job, rest);
            }

            @Override
            public void inRoom(Tenant tenant, Tenant.Size size, Consumer<Reads> rest, Consumer<Reads> afresh) {
                shards.rooms(size).enter(job, tenant, rest, afresh);
            }
        };
    }

    /** From any thread: runs a job's next step on this router's loop, unless it is called off. */
    public void run(Job job, Consumer<Reads> step) {
        loop.execute(() -> runNow(job, step));
    }

    /** The same, for a caller on this router's loop. */
    public void runNow(Job job, Consumer<Reads> step) {
        job.step(step, reads(job), mishaps);
    }

    void onReplies(int from, Replies message) {
        if (!message.asker().equals(asker)) {
            return;
        }
        line(from, message.lane()).heardNanos = loop.nowNanos();
        for (var reply : message.replies()) {
            var waiting = reply.answer() == null ? pending.get(reply.id()) : pending.remove(reply.id());
            if (waiting == null || waiting.job.isCalledOff()) {
                continue;
            }
            if (reply.answer() != null) {
                waiting.job.step(waiting.then, reply.answer(), mishaps);
            } else if (waiting.node == from && waiting.tries < Placement.COPIES) {
                send(waiting);
            } else if (waiting.node == from) {
                waiting.turnedAway = true;
            }
        }
    }

    private void begin(Pending waiting) {
        hedgeCredit = Math.min(hedgeCredit + 1, MOST_HEDGES * QUESTIONS_PER_HEDGE);
        pending.put(waiting.ask.id(), waiting);
        send(waiting);
    }

    private void send(Pending waiting) {
        waiting.node = shards.copyAfter(waiting.ask.shard(), waiting.node, waiting.tries++);
        waiting.sentNanos = loop.nowNanos();
        waiting.turnedAway = false;
        waiting.mayBeLost = false;
        var line = line(waiting.node, waiting.lane);
        line.asks.add(waiting.ask);
        line.index = Math.max(line.index, waiting.job.index());
        flushing.request();
        if (!sweeping) {
            sweeping = true;
            loop.after(SWEEP_NANOS, this::sweep);
        }
    }

    private void flush() {
        var lanes = Lane.values();
        for (int i = 0; i < lines.size(); i++) {
            var line = lines.get(i);
            if (!line.asks.isEmpty()) {
                shards.send(i / lanes.length, new Asks(asker, lanes[i % lanes.length], line.index, line.asks));
                line.asks = new ArrayList<>();
                line.index = 0;
            }
        }
    }

    private void sweep() {
        long now = loop.nowNanos();
        for (var all = pending.values().iterator(); all.hasNext(); ) {
            var waiting = all.next();
            if (waiting.job.isCalledOff()) {
                all.remove();
            } else if (now - waiting.sentNanos >= shards.quickPatienceNanos()) {
                if (now - line(waiting.node, waiting.lane).heardNanos >= shards.quickPatienceNanos()) {
                    shards.doubt(waiting.node);
                }
                waiting.mayBeLost |= shards.isAway(waiting.node);
                if ((isOverdue(waiting, now) || isMisplaced(waiting)) && mayAskAgain(waiting, now)) {
                    send(waiting);
                }
            } else if (waiting.tries == 1) {
                break; // All the rest were asked later still.
            }
        }
        sweeping = !pending.isEmpty();
        if (sweeping) {
            loop.after(SWEEP_NANOS, this::sweep);
        }
    }

    private boolean mayAskAgain(Pending waiting, long now) {
        boolean isHopeless = waiting.turnedAway
                || waiting.mayBeLost
                || !shards.isUp(waiting.node)
                || now - waiting.sentNanos >= BUSY_FACTOR * shards.quickPatienceNanos();
        if (isHopeless) {
            return true;
        }
        boolean hasCredit = hedgeCredit >= QUESTIONS_PER_HEDGE;
        hedgeCredit -= hasCredit ? QUESTIONS_PER_HEDGE : 0;
        return hasCredit;
    }

    /** Patience is for slow answers, not for a copy that is behind or away, or that was away when the question came. */
    private boolean isMisplaced(Pending waiting) {
        return ((waiting.tries == 1 || waiting.mayBeLost) && shards.hasPrompterCopy(waiting.ask.shard(), waiting.node))
                || (waiting.mayBeLost && shards.isUp(waiting.node));
    }

    private boolean isOverdue(Pending waiting, long now) {
        long patience = waiting.lane == Lane.QUICK
                ? shards.quickPatienceNanos()
                : SLOW_PATIENCE_NANOS + shards.quickPatienceNanos();
        long waited = now - waiting.sentNanos;
        if (waited < patience << Math.min((waiting.tries - 1) / 2, MAX_BACKOFF_DOUBLINGS)) {
            return false;
        }
        return waiting.turnedAway
                || now - line(waiting.node, waiting.lane).heardNanos >= patience
                || waited >= BUSY_FACTOR * patience;
    }

    private Line line(int node, Lane lane) {
        int at = node * Shards.LANES + lane.ordinal();
        while (lines.size() <= at) {
            var line = new Line();
            line.heardNanos = loop.nowNanos();
            lines.add(line);
        }
        return lines.get(at);
    }
}
