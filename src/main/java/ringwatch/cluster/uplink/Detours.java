package ringwatch.cluster.uplink;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Deadline;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport.Way;

/**
 * Finds a route to a leader that this node cannot reach while other members can, since moving the lead takes several deadlines.
 * When the log shows nothing of what was offered, the node <i>knocks</i> by every route, and takes a detour only if that alone is
 * answered. A leader that stalls answers by all routes or by none, so a stall changes nothing. Owned by the front loop.
 */
public final class Detours {
    /** So long a wait for the log leaves the time to find a route and still be in time. */
    private static final long SUSPECT_NANOS = Nanos.millis(20);

    private static final long KNOCK_GAP_NANOS = Nanos.millis(40);

    /** After the first answer, the direct one has this long. */
    private static final long GRACE_NANOS = Nanos.millis(8);

    /**
     * How often a detour is compared with the direct route, and a direct route that has answered is doubted. All nodes knock when the
     * leader is slow, and a round of knocks costs it ten packets or more.
     */
    private static final long REVIEW_NANOS = Nanos.millis(250);

    /** A detour that has answered no knock for so long is given up, since the direct route may work one way. */
    private static final long DEAD_NANOS = Nanos.millis(500);

    /** A knock would wait behind a message this large, and lose to the idle routes. */
    private static final int LARGE_BYTES = 128 << 10;

    private static final long AFTER_LARGE_NANOS = Nanos.millis(300);

    @WireId(240)
    record Passed(int origin, int target, byte[] frame) {}

    @WireId(241)
    record Knock(long sentNanos, int via) {}

    @WireId(242)
    record Answer(Knock knock) {}

    /**
     * All knocks since a route was last chosen. An answer to any of them counts, since a round trip may outlast many gaps.
     *
     * @param answered the routes that were answered, the quickest first
     */
    private record Round(long beganNanos, List<Integer> answered) {}

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final Leadership leadership;

    private Route route;
    private @Nullable Round round;
    private boolean hasAnsweredDirectly;
    private long knockedNanos;
    private long sentLargeNanos;

    /** A node that runs has something for the leader several times a second. */
    private final Waking waking;

    public Detours(Loop loop, Mesh mesh, Ledger ledger, Leadership leadership) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.leadership = leadership;
        route = new Route(leadership.current(), Route.DIRECT);
        knockedNanos = loop.nowNanos() - KNOCK_GAP_NANOS;
        sentLargeNanos = loop.nowNanos() - AFTER_LARGE_NANOS;
        waking = new Waking(loop.nowNanos(), Deadline.USUAL);
        mesh.listen(Passed.class, Codec.of(Passed.class), (_, passed) -> pass(passed));
        mesh.listen(Knock.class, Codec.of(Knock.class), (from, knock) -> send(from, knock.via, new Answer(knock)));
        mesh.listen(Answer.class, loop, this::onAnswer);
    }

    /** A new leader is tried directly. */
    Route route() {
        if (!route.leader().equals(leadership.current())) {
            route = new Route(leadership.current(), Route.DIRECT);
            round = null;
            hasAnsweredDirectly = false;
        }
        return route;
    }

    void send(Uplink.Message message) {
        long now = loop.nowNanos();
        waking.onRunning(now);
        int leader = route().leader().node();
        if (leader == ReplicatedLog.NOBODY) {
            return;
        }
        if (message.bytes() >= LARGE_BYTES) {
            sentLargeNanos = now;
        }
        send(leader, route.via(), message);
        if (route.isDetour()) {
            knockAfter(REVIEW_NANOS);
        }
    }

    /** The log has for so long shown nothing of what was offered. */
    void onSilence(long silenceNanos) {
        if (silenceNanos >= SUSPECT_NANOS) {
            if (round != null && round.answered.isEmpty() && loop.nowNanos() - round.beganNanos >= DEAD_NANOS) {
                route = new Route(route.leader(), Route.DIRECT);
            }
            knockAfter(round == null && hasAnsweredDirectly ? REVIEW_NANOS : KNOCK_GAP_NANOS);
        }
    }

    private void knockAfter(long gapNanos) {
        long now = loop.nowNanos();
        int leader = route().leader().node();
        boolean isDue = now - knockedNanos >= gapNanos && now - sentLargeNanos >= AFTER_LARGE_NANOS;
        if (isDue && leader != ReplicatedLog.NOBODY && leader != mesh.self()) {
            knockedNanos = now;
            if (round == null) {
                round = new Round(now, new ArrayList<>());
            }
            send(leader, Route.DIRECT, new Knock(now, Route.DIRECT));
            ledger.placement().seats().stream()
                    .filter(member -> member != leader && member != mesh.self())
                    .forEach(member -> send(leader, member, new Knock(now, member)));
        }
    }

    private void onAnswer(int from, Answer answer) {
        if (from != route().leader().node() || round == null || answer.knock.sentNanos - round.beganNanos < 0) {
            return;
        }
        var open = round;
        open.answered.add(answer.knock.via);
        if (open.answered.size() == 1) {
            loop.after(GRACE_NANOS, () -> choose(open));
        }
    }

    private void choose(Round ended) {
        var leader = route().leader();
        if (ended.equals(round)) {
            route = new Route(leader, best(ended.answered));
            hasAnsweredDirectly = !route.isDetour();
            round = null;
        }
    }

    private int best(List<Integer> answered) {
        if (answered.contains(Route.DIRECT)) {
            return Route.DIRECT;
        }
        return answered.contains(route.via()) ? route.via() : answered.getFirst();
    }

    /** From any thread. */
    private void send(int to, int via, Object message) {
        if (via == Route.DIRECT) {
            mesh.send(to, message, Way.AT_ONCE);
        } else {
            mesh.send(via, new Passed(mesh.self(), to, mesh.frame(message)), Way.AT_ONCE);
        }
    }

    /** From any thread. What is dropped is sent again, unless its sender has given it up meanwhile. */
    private void pass(Passed passed) {
        if (passed.target == mesh.self()) {
            mesh.receive(passed.origin, passed.frame);
        } else if (!waking.mayBeStale(loop.nowNanos())) {
            mesh.send(passed.target, passed, Way.AT_ONCE);
        }
    }
}
