package ringwatch.cluster.mesh;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.WireId;

/**
 * How long a task has lately waited for its thread on each node: its <i>strain</i>. A busy host, a quota, pauses and too much work
 * all show in it. Each node measures its own, since that works while it gets no work too, and tells it with its answers and
 * pings. So nobody has to risk a transfer on finding out whether a starved node is better.
 *
 * <p>Owned by the front loop. Any thread may ask.
 */
public final class Strains {
    private static final long MEMORY_NANOS = Nanos.millis(500);
    private static final long HARMLESS_NANOS = Nanos.micros(600);
    private static final long REVIEW_NANOS = Nanos.millis(100);

    /** Less than this moves no work, and is not worth a frame. */
    private static final long LEAST_TOLD_NANOS = Nanos.micros(200);

    private static final long FORGET_NANOS = Nanos.seconds(2);

    /** A longer wait is a pause, and says little about the next. */
    private static final long LONGEST_WAIT_NANOS = Nanos.millis(25);

    @WireId(6)
    record Report(long nanos) {}

    private static final class Heard {
        volatile long nanos;
        volatile long atNanos;
    }

    private final Mesh mesh;
    private final Supplier<IntStream> checkers;
    private final PerNode<Heard> heard = new PerNode<>(Heard::new);
    private LongSupplier queueNanos = () -> 0;
    private double forCoreNanos;
    private double inQueueNanos;
    private volatile long ownNanos;
    private volatile long toleratedNanos = HARMLESS_NANOS;
    private long reviewedNanos;

    /** A node's strain is judged beside those of the checkers. */
    Strains(Loop loop, Mesh mesh, Supplier<IntStream> checkers) {
        this.mesh = mesh;
        this.checkers = checkers;
        reviewedNanos = loop.nowNanos();
        mesh.listen(Report.class, Codec.of(Report.class), (from, report) -> hear(from, report.nanos, loop.nowNanos()));
    }

    /** Before the node starts: names how long tasks have been waiting for the loops that check and answer. */
    public void watch(LongSupplier queueDelayNanos) {
        queueNanos = queueDelayNanos;
    }

    public void hear(int node, long nanos, long nowNanos) {
        var last = heard.of(node);
        last.atNanos = nowNanos;
        last.nanos = nanos;
    }

    public long ownNanos() {
        return ownNanos;
    }

    /** 0 for a node that has told nothing lately. */
    public long nanosOf(int node) {
        return node == mesh.self() ? ownNanos : heard.of(node).nanos;
    }

    /** The part of it that sets the node apart from those with room. */
    public long excessNanos(int node) {
        return Math.max(0, nanosOf(node) - toleratedNanos);
    }

    /** On the front loop: this node's excess as far as it comes from waits for a core, which hold its queues up as long again. */
    public long starvedNanos() {
        return Math.min(excessNanos(mesh.self()), (long) (2 * forCoreNanos));
    }

    /** How many transfers this node wants for each that a node with room gets. */
    public double weight() {
        double room = (double) toleratedNanos / (double) Math.max(1, ownNanos);
        return Math.min(1, room * room);
    }

    /** In the packet of another message to it. */
    void tell(int node) {
        if (ownNanos >= LEAST_TOLD_NANOS) {
            mesh.send(node, new Report(ownNanos));
        }
    }

    /** Measures by a tick that came so long after the last. Unlike a task, a timer also shows a pause of the whole machine. */
    void onTick(long gapNanos, long nowNanos) {
        double lateNanos = (double) Math.clamp(gapNanos - Presence.TICK_NANOS, 0, LONGEST_WAIT_NANOS);
        double spanNanos = Presence.TICK_NANOS + lateNanos;
        // A task that came before the tick was due fared as the tick did, and one that came after waited half as long.
        double waitNanos = lateNanos * (spanNanos - lateNanos / 2) / spanNanos;
        double weight = spanNanos / MEMORY_NANOS;
        forCoreNanos += weight * (waitNanos - forCoreNanos);
        inQueueNanos += weight * ((double) Math.min(queueNanos.getAsLong(), LONGEST_WAIT_NANOS) - inQueueNanos);
        ownNanos = (long) (forCoreNanos + inQueueNanos);
        if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
            reviewedNanos = nowNanos;
            review(nowNanos);
        }
    }

    /** A node has room unless its strain is a quarter above that of the best fifth. So some always have, however busy all are. */
    private void review(long nowNanos) {
        heard.nodes()
                .mapToObj(heard::of)
                .filter(last -> nowNanos - last.atNanos >= FORGET_NANOS)
                .forEach(last -> last.nanos = 0);
        long[] all = checkers.get().mapToLong(this::nanosOf).sorted().toArray();
        long easyNanos = all.length == 0 ? 0 : all[all.length / 5];
        toleratedNanos = Math.max(HARMLESS_NANOS, easyNanos + easyNanos / 4);
    }
}
