package ringwatch.cluster.mesh;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;

/**
 * Which nodes answer, and what they say of themselves. It asks everyone a few times a second, and at once when work
 * seems stuck at a node. It only steers work: a wrong guess costs time, never an answer.
 *
 * <p>Owned by the front loop. The questions about peers may be asked from any thread.
 */
public final class Presence {
    /** What clients are told for as long as {@link #awaitsShards}. */
    public static final String AWAITS_SHARDS = "No copy of some shard is in service yet";

    /** Between the end of one tick and the next. */
    public static final long TICK_NANOS = Nanos.millis(10);

    private static final long ROUTINE_NANOS = Nanos.millis(250);

    /**
     * While transfers flow, two nodes without a seat ask each other only once in so much for each node of the cluster, up to the next.
     * Pings grow with the square of the nodes, and such a node is doubted at once when it owes an answer.
     */
    private static final long SPARING_NANOS_PER_NODE = Nanos.millis(20);

    private static final long MOST_SPARING_NANOS = Nanos.millis(750);

    private static final long URGENT_NANOS = Nanos.millis(20);

    /** A node that leaves a ping unanswered for this long is silent. One that is merely slow is left to {@link Strains}. */
    private static final long SILENT_NANOS = Nanos.millis(100);

    private static final long PROMPT_NANOS = Nanos.millis(30);
    private static final long STALE_NANOS = Nanos.seconds(2);

    /** A writer that has applied nothing for so long, with entries to apply, is cut off from the log or hangs. */
    private static final long STANDSTILL_NANOS = Nanos.millis(1500);

    /** Time for a ping that is due to be late. */
    private static final long SLACK_NANOS = Nanos.millis(30);

    /** With the sender's status if its last ping was answered. Then both ways work, and the receiver need not ask too. */
    @WireId(3)
    record Ping(@Nullable NodeStatus status) {}

    private static final class Peer {
        volatile @Nullable NodeStatus status;
        volatile boolean silent = true;
        volatile boolean doubted;
        volatile boolean onlyKeepsLog;
        volatile long heardNanos;
        /** When its writer was last heard to move, or to have nothing to do. */
        long keptUpNanos;

        long askedNanos;
        /** Until then it needs no routine ping. */
        long excusedNanos;

        long unansweredSinceNanos;
        boolean unanswered;

        Peer(long nowNanos) {
            heardNanos = nowNanos;
            keptUpNanos = nowNanos;
            askedNanos = nowNanos - ROUTINE_NANOS;
            excusedNanos = nowNanos;
        }
    }

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final Leadership leadership;
    private final Strains strains;
    private final PerNode<Peer> peers;
    private volatile List<Member> introduced = List.of();
    private volatile boolean awaitsShards = true;

    private long tickedNanos;
    private long liveTransfers;
    private long sparingUntilNanos;

    public Presence(Loop loop, Mesh mesh, Ledger ledger, Leadership leadership) {
        this.loop = loop;
        this.peers = new PerNode<>(() -> new Peer(loop.nowNanos()));
        this.mesh = mesh;
        this.ledger = ledger;
        this.leadership = leadership;
        this.tickedNanos = loop.nowNanos();
        this.sparingUntilNanos = tickedNanos;
        this.strains = new Strains(
                loop,
                mesh,
                () -> ledger.placement().checkers().stream()
                        .mapToInt(Integer::intValue)
                        .filter(this::isUp));
        mesh.listen(NodeStatus.class, loop, (_, status) -> hear(status));
        mesh.listen(Ping.class, loop, this::onPing);
    }

    public Strains strains() {
        return strains;
    }

    /** Names nodes that an old or empty ledger may not know yet. They may be the only ones left to catch up from. */
    public void introduce(List<Member> members) {
        introduced = members;
    }

    public void tick() {
        long now = loop.nowNanos();
        // After a pause of its own, the answers may be waiting in this node's queue.
        boolean wasPaused = now - tickedNanos > SILENT_NANOS / 2;
        strains.onTick(now - tickedNanos, now);
        tickedNanos = now;
        if (ledger.owed().liveTransfers() != liveTransfers) {
            liveTransfers = ledger.owed().liveTransfers();
            sparingUntilNanos = now + ROUTINE_NANOS;
        }
        for (var member : members()) {
            peer(member.id()).onlyKeepsLog = !member.holdsGraph();
            if (member.id() != mesh.self()) {
                watch(member.id(), now, wasPaused);
            }
        }
    }

    /** Tells everyone how this node is, without being asked. */
    public void tellAll() {
        var own = lastStatus(mesh.self()).orElseThrow();
        members().forEach(member -> mesh.send(member.id(), own, Transport.Way.AT_ONCE));
    }

    /** It may be lost, and is if no leader is known. */
    public void tellLeader(Object message) {
        int leader = leadership.current().node();
        if (leader >= 0) {
            mesh.send(leader, message, Transport.Way.AT_ONCE);
        }
    }

    /** Something that the node should have done is overdue. */
    public void doubt(int node) {
        peer(node).doubted = true;
    }

    /** It has left a ping unanswered, or has not been heard yet. */
    public boolean isSilent(int node) {
        return peer(node).silent;
    }

    public boolean onlyKeepsLog(int node) {
        return peer(node).onlyKeepsLog;
    }

    /** It answers, and says that it is ready. */
    public boolean isUp(int node) {
        var peer = peer(node);
        var status = peer.status;
        return !peer.silent && status != null && status.ready();
    }

    /** It is up, and its questions would be answered. A node on one side of a partition may still reach the leader. */
    public boolean canCheck(int node) {
        return isUp(node) && lastStatus(node).orElseThrow().reachesEveryShard();
    }

    public boolean anyCanCheck() {
        return peers.nodes().anyMatch(this::canCheck);
    }

    /** Whether this node hears some copy of each, on a graph node. One that is still loading or replaying answers nothing. */
    public boolean reachesEveryShard() {
        var reached = new BitSet();
        for (var member : members()) {
            var peer = peer(member.id());
            var status = peer.status;
            if (member.holdsGraph() && member.mirrorOf() == null && !peer.silent && status != null) {
                boolean standsStill = peer.heardNanos - peer.keptUpNanos > STANDSTILL_NANOS;
                for (int shard : status.wholeShards()) {
                    if (!standsStill || hearsEveryCopy(shard)) {
                        reached.set(shard);
                    }
                }
            }
        }
        return reached.cardinality() == ledger.placement().copies().size();
    }

    /** Then no other node could do better, so even a copy that stands still counts: that is a stall, and not a cut. */
    private boolean hearsEveryCopy(int shard) {
        return ledger.placement().copies().get(shard).stream().noneMatch(this::isSilent);
    }

    /**
     * Whether this node has been unready, and no node has reached every shard since. The log returns from an outage before the
     * shards do, and a transfer that was saved in between would wait for its alerts for as long as they take to load.
     */
    public boolean awaitsShards() {
        return awaitsShards;
    }

    private boolean anyReachesEveryShard() {
        return statuses().anyMatch(status -> !isSilent(status.id()) && status.reachesEveryShard());
    }

    /** It is up, and its writer kept pace when it last spoke. */
    public boolean isPrompt(int node) {
        return isUp(node) && lastStatus(node).orElseThrow().writerLagNanos() < PROMPT_NANOS;
    }

    /** How long it has said nothing, at most since this node started. */
    public long awayNanos(int node) {
        return loop.nowNanos() - peer(node).heardNanos;
    }

    /** However old. */
    public Optional<NodeStatus> lastStatus(int node) {
        return Optional.ofNullable(peer(node).status);
    }

    /** The positions of the transfers whose searches have proved hard on another node, which is still at them. */
    public Set<Long> hardElsewhere() {
        return statuses()
                .filter(status -> status.id() != mesh.self() && canCheck(status.id()))
                .flatMap(status -> status.hardChecks().stream())
                .flatMap(hard -> hard.positions().stream())
                .collect(Collectors.toSet());
    }

    /** Of all nodes heard from lately, this one included. */
    public Stream<NodeStatus> statuses() {
        long now = loop.nowNanos();
        var members = members();
        var heard = new ArrayList<NodeStatus>(members.size());
        for (var member : members) {
            var peer = peer(member.id());
            var status = peer.status;
            if (status != null && now - peer.heardNanos < STALE_NANOS) {
                heard.add(status);
            }
        }
        return heard.stream();
    }

    /**
     * Who sits in the log now, where the placement names those who should. It is the leader's word, or else that of the member
     * which is furthest on, and is empty if no member has been heard.
     */
    public Set<Integer> seated() {
        int leader = leadership.current().node();
        return statuses()
                .filter(status -> !status.seats().isEmpty())
                .max(Comparator.comparing((NodeStatus status) -> status.id() == leader)
                        .thenComparingLong(NodeStatus::writtenIndex))
                .map(status -> Set.copyOf(status.seats()))
                .orElse(Set.of());
    }

    private List<Member> members() {
        var placement = ledger.placement();
        if (introduced.isEmpty()) {
            return placement.members();
        }
        int nextId = placement.nextId();
        return Stream.concat(placement.members().stream(), introduced.stream().filter(member -> member.id() >= nextId))
                .toList();
    }

    private void watch(int node, long now, boolean wasPaused) {
        var peer = peer(node);
        if (wasPaused) {
            peer.unanswered = false;
        } else if (peer.unanswered && now - peer.unansweredSinceNanos > SILENT_NANOS) {
            peer.silent = true;
        }
        // A ping may be lost, so it is repeated, but only a few times before the node counts as silent.
        boolean urgent = !peer.silent && (peer.doubted || peer.unanswered);
        long sinceNanos = now - peer.askedNanos;
        if (urgent
                ? sinceNanos >= URGENT_NANOS
                : sinceNanos >= routineNanos(node, now) && now - peer.excusedNanos >= 0) {
            peer.askedNanos = now;
            peer.doubted = false;
            mesh.send(node, new Ping(peer.unanswered || peer.silent ? null : peer(mesh.self()).status));
            strains.tell(node);
            if (!peer.unanswered) {
                peer.unanswered = true;
                peer.unansweredSinceNanos = now;
            }
        }
    }

    private long routineNanos(int node, long now) {
        var placement = ledger.placement();
        if (now - sparingUntilNanos >= 0
                || peer(node).silent
                || placement.seats().contains(node)
                || placement.seats().contains(mesh.self())) {
            return ROUTINE_NANOS;
        }
        return Math.clamp(placement.members().size() * SPARING_NANOS_PER_NODE, ROUTINE_NANOS, MOST_SPARING_NANOS);
    }

    private void onPing(int from, Ping ping) {
        lastStatus(mesh.self()).ifPresent(own -> mesh.send(from, own));
        strains.tell(from);
        var peer = peer(from);
        if (ping.status != null && !peer.silent && !peer.unanswered) {
            hear(ping.status);
            peer.excusedNanos = loop.nowNanos() + routineNanos(from, loop.nowNanos()) + SLACK_NANOS;
        }
    }

    /** Also for this node's own status. */
    public void hear(NodeStatus status) {
        var peer = peer(status.id());
        var last = peer.status;
        if (last == null || last.writtenIndex() != status.writtenIndex() || status.writtenIndex() >= ledger.index()) {
            peer.keptUpNanos = loop.nowNanos();
        }
        peer.status = status;
        peer.heardNanos = loop.nowNanos();
        peer.unanswered = false;
        peer.silent = false;
        if (status.id() == mesh.self() && (awaitsShards || !status.ready())) {
            awaitsShards = !anyReachesEveryShard();
        }
        leadership.hear(status.id(), status.term(), status.leader());
    }

    private Peer peer(int node) {
        return peers.of(node);
    }
}
