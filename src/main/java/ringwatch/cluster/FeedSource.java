package ringwatch.cluster;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import ringwatch.ledger.Ledger;
import ringwatch.log.ReplicatedLog;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;

/**
 * Chooses the member that streams the log to this node. Each node has its usual one, which spreads the nodes evenly over
 * the members that do not lead. When that is silent, the others are asked only whether they have more, since taking the
 * same entries from several would multiply the traffic just when it is heaviest. Owned by the follower's loop.
 */
final class FeedSource {
    static final long SILENCE_NANOS = Nanos.millis(15);

    /** Once another member is known to have more, the stream gets this long to bring it, and longer if it is large. */
    private static final long GRACE_NANOS = Nanos.millis(5);

    private static final long GRACE_NANOS_PER_BYTE = 200;
    private static final long RETURN_NANOS = Nanos.seconds(1);

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final Presence presence;
    private final Leadership leadership;
    private final BooleanSupplier isBackedUp;
    private int source = ReplicatedLog.NOBODY;
    private long through;
    private long choices;
    private long reviewedNanos;
    private long quietSinceNanos;

    /** The last source had trimmed what comes next, so there is no stream to wait for. */
    private boolean turnedAway;

    private boolean owesConfirmation;
    private int turn;

    FeedSource(
            Loop loop, Mesh mesh, Ledger ledger, Presence presence, Leadership leadership, BooleanSupplier isBackedUp) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.presence = presence;
        this.leadership = leadership;
        this.isBackedUp = isBackedUp;
        this.through = ledger.index();
        this.turn = mesh.self();
        this.quietSinceNanos = loop.nowNanos();
        this.reviewedNanos = quietSinceNanos - RETURN_NANOS;
        mesh.listen(FeedServer.Ahead.class, loop, this::onAhead);
    }

    /** This node has all through an index, the last of it from the given node, which may be itself. */
    void onProgress(int from, long index) {
        through = index;
        turnedAway = false;
        quietSinceNanos = loop.nowNanos();
        if (from == mesh.self()) {
            leaveSource();
        }
    }

    /** Part of a stream came, whether or not it was news. */
    void onStreamed(int from) {
        owesConfirmation |= from == source;
    }

    void onTrimmed(int from) {
        turnedAway |= from == source;
    }

    /** A node that is backed up confirms nothing, which stops the stream. */
    void confirm() {
        if (owesConfirmation && source != ReplicatedLog.NOBODY && !isBackedUp.getAsBoolean()) {
            owesConfirmation = false;
            quietSinceNanos = loop.nowNanos();
            mesh.send(source, new FeedServer.Confirm(through));
        }
    }

    void tick() {
        long now = loop.nowNanos();
        confirm();
        if (isBackedUp.getAsBoolean()) {
            return;
        }
        if (now - quietSinceNanos >= SILENCE_NANOS) {
            quietSinceNanos = now;
            var members = members();
            mesh.send(members.get(Math.floorMod(turn++, members.size())), new FeedServer.Watch(through));
        } else if (now - reviewedNanos >= RETURN_NANOS && source != ReplicatedLog.NOBODY) {
            reviewedNanos = now;
            int usual = usual();
            if (usual != source && presence.isPrompt(usual)) {
                choose(usual);
            }
        }
    }

    private void onAhead(int from, FeedServer.Ahead ahead) {
        long askedAfter = ahead.after();
        long choicesBefore = choices;
        loop.after(turnedAway ? 0 : GRACE_NANOS + ahead.bytes() * GRACE_NANOS_PER_BYTE, () -> {
            if (through == askedAfter && choices == choicesBefore && !isBackedUp.getAsBoolean()) {
                choose(from);
            }
        });
    }

    private void leaveSource() {
        if (source != ReplicatedLog.NOBODY) {
            mesh.send(source, new FeedServer.Stop());
            source = ReplicatedLog.NOBODY;
        }
    }

    private void choose(int member) {
        leaveSource();
        source = member;
        choices++;
        turnedAway = false;
        reviewedNanos = loop.nowNanos();
        quietSinceNanos = reviewedNanos;
        mesh.send(member, new FeedServer.Fetch(through));
    }

    private int usual() {
        int leader = leadership.current().node();
        var followers = ledger.placement().seats().stream()
                .filter(node -> node != leader && node != mesh.self())
                .toList();
        return followers.get(mesh.self() % followers.size());
    }

    /** The ledger's seats may be long out of date on a node that was away, so those who claim one count too. */
    private List<Integer> members() {
        return Stream.concat(
                        ledger.placement().seats().stream(),
                        presence.statuses().filter(NodeStatus::seated).map(NodeStatus::id))
                .filter(node -> node != mesh.self())
                .distinct()
                .toList();
    }
}
