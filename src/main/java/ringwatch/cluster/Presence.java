package ringwatch.cluster;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.ledger.Ledger;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;
import ringwatch.model.Member;
import ringwatch.wire.WireId;

/**
 * Which nodes answer, and what they say of themselves. It asks everyone a few times a second, and at once when work
 * seems stuck at a node. It only steers work: a wrong guess costs time, never an answer.
 *
 * <p>Owned by the front loop. The questions about peers may be asked from any thread.
 */
public final class Presence {
    private static final long ROUTINE_NANOS = Nanos.millis(250);
    private static final long URGENT_NANOS = Nanos.millis(20);

    private static final long STALE_NANOS = Nanos.seconds(2);
    private static final long MIN_PATIENCE_NANOS = Nanos.millis(30);

    /** When all nodes are slow, moving work between them only adds to it. So patience grows with the usual round trip. */
    private static final int PATIENCE_ROUND_TRIPS = 6;

    private static final long MAX_ROUND_TRIP_NANOS = Nanos.millis(50);

    @WireId(3)
    record Ping() {}

    private static final class Peer {
        volatile @Nullable NodeStatus status;
        volatile boolean silent = true;
        volatile boolean doubted;
        volatile long heardNanos;
        long askedNanos;
        long unansweredSinceNanos;
        boolean unanswered;
        long roundTripNanos;

        Peer(long nowNanos) {
            heardNanos = nowNanos;
            askedNanos = nowNanos - ROUTINE_NANOS;
        }
    }

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final Leadership leadership;
    private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
    private volatile List<Member> introduced = List.of();

    private volatile long patienceNanos = MIN_PATIENCE_NANOS;

    public Presence(Loop loop, Mesh mesh, Ledger ledger, Leadership leadership) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.leadership = leadership;
        mesh.listen(NodeStatus.class, loop, (_, status) -> hear(status));
        mesh.listen(Ping.class, loop, (from, _) -> lastStatus(mesh.self()).ifPresent(own -> mesh.send(from, own)));
    }

    /** Names nodes that an old or empty ledger may not know yet. They may be the only ones left to catch up from. */
    public void introduce(List<Member> members) {
        introduced = members;
    }

    public void tick() {
        long now = loop.nowNanos();
        for (var member : members()) {
            if (member.id() != mesh.self()) {
                watch(member.id(), now);
            }
        }
        long[] roundTrips = peers.values().stream()
                .mapToLong(peer -> peer.roundTripNanos)
                .sorted()
                .toArray();
        // This node's own is 0, so with five nodes it takes three slow peers to move the median.
        patienceNanos = Math.max(MIN_PATIENCE_NANOS, PATIENCE_ROUND_TRIPS * roundTrips[(roundTrips.length - 1) / 2]);
    }

    /** Tells everyone how this node is, without being asked. */
    public void tellAll() {
        var own = lastStatus(mesh.self()).orElseThrow();
        members().forEach(member -> mesh.send(member.id(), own));
    }

    /** How long a node may be silent or behind before work is taken from it. */
    public long patienceNanos() {
        return patienceNanos;
    }

    /** Something that the node should have done is overdue. */
    public void doubt(int node) {
        peer(node).doubted = true;
    }

    /** It has left a ping unanswered, or has not been heard yet. */
    boolean isSilent(int node) {
        return peer(node).silent;
    }

    /** It answers, and says that it is ready. */
    public boolean isUp(int node) {
        var peer = peer(node);
        var status = peer.status;
        return !peer.silent && status != null && status.ready();
    }

    /** It is up, and its writer keeps pace. */
    public boolean isPrompt(int node) {
        return isUp(node) && lagNanos(node) < patienceNanos;
    }

    /**
     * Whether it is prompt enough to run its own checks. This node gives up its turns only well after the others would take
     * them, since their news of it is older, and a check that each leaves to the other times out.
     */
    public boolean takesTurns(int node) {
        return node == mesh.self() ? isUp(node) && lagNanos(node) < 2 * patienceNanos : isPrompt(node);
    }

    /** How far its writer is behind. */
    long lagNanos(int node) {
        var status = peer(node).status;
        return status == null ? 0 : status.writerLagNanos();
    }

    /** How long questions have lately waited on it. */
    long strainNanos(int node) {
        var status = peer(node).status;
        return status == null ? 0 : status.strainNanos();
    }

    /** The same for each node that checks. */
    public LongStream strainsNanos() {
        return statuses()
                .filter(status -> status.ready() && status.wholeShards().length > 0)
                .mapToLong(NodeStatus::strainNanos);
    }

    /** How long it has said nothing, at most since this node started. */
    public long awayNanos(int node) {
        return loop.nowNanos() - peer(node).heardNanos;
    }

    /** However old. */
    public Optional<NodeStatus> lastStatus(int node) {
        return Optional.ofNullable(peer(node).status);
    }

    /** Of all nodes heard from lately, this one included. */
    public Stream<NodeStatus> statuses() {
        return members().stream()
                .filter(member -> awayNanos(member.id()) < STALE_NANOS)
                .flatMap(member -> lastStatus(member.id()).stream());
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

    private void watch(int node, long now) {
        var peer = peer(node);
        if (peer.unanswered && now - peer.unansweredSinceNanos > patienceNanos) {
            peer.silent = true;
        }
        // A node that says it is not ready may say so for minutes, and all the others asking would only slow it.
        var status = peer.status;
        boolean isPreparing = !peer.silent && status != null && !status.ready();
        boolean urgent = peer.doubted || (!isPrompt(node) && !isPreparing && awayNanos(node) < ROUTINE_NANOS);
        if (now - peer.askedNanos >= (urgent ? URGENT_NANOS : ROUTINE_NANOS)) {
            peer.askedNanos = now;
            peer.doubted = false;
            if (!peer.unanswered) {
                peer.unanswered = true;
                peer.unansweredSinceNanos = now;
            }
            mesh.send(node, new Ping());
        }
    }

    /** Also for this node's own status. */
    public void hear(NodeStatus status) {
        var peer = peer(status.id());
        peer.status = status;
        peer.heardNanos = loop.nowNanos();
        if (peer.unanswered) {
            peer.roundTripNanos +=
                    (Math.min(peer.heardNanos - peer.unansweredSinceNanos, MAX_ROUND_TRIP_NANOS) - peer.roundTripNanos)
                            / 4;
        }
        peer.unanswered = false;
        peer.silent = false;
        leadership.hear(status.id(), status.term(), status.leader());
    }

    private Peer peer(int node) {
        var peer = peers.get(node);
        return peer != null ? peer : peers.computeIfAbsent(node, _ -> new Peer(loop.nowNanos()));
    }
}
