package ringwatch.pipeline.check.mule;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/**
 * Has every node that checks read the neighbours of a new mule before its flag is saved, and likewise those that a row or an
 * identifier is about to give to an old one. Once that is saved, every check waits for what is still unread, since any payee may be
 * near. So the change's own request waits instead.
 *
 * <p>It changes nothing but who waits. Owned by the front loop.
 */
public final class ComingFlags {
    /** Then the flag is saved all the same, so that no slow node keeps a mule unflagged. */
    private static final long USUAL_WAIT_NANOS = Nanos.seconds(15);

    /** While this node still reads a hub's surroundings. Without them a full-size cluster decides under half of what it can. */
    public static final long MOST_WAIT_NANOS = Nanos.seconds(50);

    /** For the other nodes, after this one has read those. */
    private static final long GRACE_NANOS = Nanos.seconds(5);

    private static final long REPEAT_NANOS = Nanos.millis(500);

    @WireId(530)
    record Expect(long number, List<Event> events) {}

    @WireId(531)
    record Prepared(long number) {}

    private record Asker(int node, long number) {}

    /** One of this node's own requests. */
    private static final class Wait {
        final Expect message;
        final Runnable then;
        final long beganNanos;
        final Set<Integer> prepared = new HashSet<>();
        long askedNanos;
        long patienceNanos = USUAL_WAIT_NANOS;

        Wait(Expect message, Runnable then, long beganNanos) {
            this.message = message;
            this.then = then;
            this.beganNanos = beganNanos;
        }
    }

    private final Loop loop;
    private final Mesh mesh;
    private final MuleCheck check;
    private final Supplier<List<Integer>> holders;
    private final IntPredicate canCheck;
    private final Map<Long, Wait> waits = new LinkedHashMap<>();

    // All that other nodes ask during one reading go into the next.
    private final Map<Asker, List<Event>> queued = new LinkedHashMap<>();
    private final Map<Asker, List<Event>> served = new LinkedHashMap<>();

    /** It starts from the clock, so that an answer to an earlier process fits no request of this one. */
    private long lastNumber;

    public ComingFlags(Loop loop, Mesh mesh, MuleCheck check, Supplier<List<Integer>> holders, IntPredicate canCheck) {
        this.loop = loop;
        this.mesh = mesh;
        this.check = check;
        this.holders = holders;
        this.canCheck = canCheck;
        this.lastNumber = loop.nowNanos();
        mesh.listen(Expect.class, loop, this::onExpect);
        mesh.listen(Prepared.class, loop, this::onPrepared);
    }

    /** Goes on when the events may be saved, which is at once unless they bring a mule neighbours. */
    public void prepare(List<Event> events, Runnable then) {
        var coming = events.stream().filter(check::bringsNeighbours).toList();
        if (coming.isEmpty()) {
            then.run();
        } else {
            var wait = new Wait(new Expect(++lastNumber, coming), then, loop.nowNanos());
            waits.put(lastNumber, wait);
            ask(wait);
        }
    }

    public void tick() {
        serve();
        List.copyOf(waits.values()).forEach(this::review);
    }

    private void review(Wait wait) {
        // One that was away may have started anew.
        wait.prepared.removeIf(node -> !canCheck.test(node));
        long waitedNanos = loop.nowNanos() - wait.beganNanos;
        if (check.filters().isReadingAround(wait.message.events)) {
            wait.patienceNanos = Math.clamp(waitedNanos + GRACE_NANOS, USUAL_WAIT_NANOS, MOST_WAIT_NANOS);
        }
        if (awaited(wait).isEmpty() || waitedNanos >= wait.patienceNanos) {
            waits.remove(wait.message.number);
            wait.then.run();
        } else if (loop.nowNanos() - wait.askedNanos >= REPEAT_NANOS) {
            ask(wait);
        }
    }

    private void ask(Wait wait) {
        wait.askedNanos = loop.nowNanos();
        awaited(wait).forEach(node -> mesh.send(node, wait.message, Transport.Way.LARGE));
    }

    private List<Integer> awaited(Wait wait) {
        return holders.get().stream()
                .filter(node -> canCheck.test(node) && !wait.prepared.contains(node))
                .toList();
    }

    private void onPrepared(int from, Prepared answer) {
        var wait = waits.get(answer.number);
        if (wait != null) {
            wait.prepared.add(from);
            review(wait);
        }
    }

    private void onExpect(int from, Expect message) {
        var asker = new Asker(from, message.number);
        if (!served.containsKey(asker)) {
            queued.put(asker, message.events);
            serve();
        }
    }

    private void serve() {
        if ((served.isEmpty() && queued.isEmpty()) || check.isPreparing()) {
            return;
        }
        // A hub's surroundings hold up no other flag.
        for (var asker : List.copyOf(served.keySet())) {
            if (!check.filters().isReadingAround(Objects.requireNonNull(served.get(asker)))) {
                served.remove(asker);
                mesh.send(asker.node, new Prepared(asker.number));
            }
        }
        if (!queued.isEmpty()) {
            served.putAll(queued);
            check.prepare(queued.values().stream().flatMap(List::stream).toList());
            queued.clear();
        }
    }
}
