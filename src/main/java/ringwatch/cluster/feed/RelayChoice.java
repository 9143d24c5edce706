package ringwatch.cluster.feed;

import java.util.List;
import java.util.OptionalInt;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.RecentPast;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;

/**
 * Chooses the source of a node without a seat for the length of one large import. Four members cannot send all of it to
 * every node, so they feed the first few, and each of the others has it relayed by a node with a lower id. A node stays
 * with its source while it keeps up, so slow nodes end up relaying to nobody. Owned by the front loop.
 */
final class RelayChoice {
    /** So many nodes read from the members. At first, each of the others reads from the node this many places before it. */
    static final int CHAINS = 8;

    /** A node lags if it lacks what another had written this long ago. Statuses are up to half as old. */
    private static final long LAG_NANOS = Nanos.millis(500);

    /** Only the members still have what is this old. */
    private static final long FAR_NANOS = Nanos.seconds(2);

    /** The stay doubles while the node goes on lagging: it may be slow itself, and each move sends a window twice. */
    private static final long FIRST_STAY_NANOS = Nanos.seconds(1);

    private static final long LONGEST_STAY_NANOS = Nanos.seconds(8);

    private final int self;
    private final Ledger ledger;
    private final Presence presence;
    private final Leadership leadership;
    private final RecentPast newest = new RecentPast();
    private int source = ReplicatedLog.NOBODY;
    private boolean isTurnedAway;
    private long reviewNanos;
    private long stayNanos = FIRST_STAY_NANOS;
    private int turn;

    RelayChoice(int self, Ledger ledger, Presence presence, Leadership leadership) {
        this.self = self;
        this.ledger = ledger;
        this.presence = presence;
        this.leadership = leadership;
    }

    /** The source no longer has what comes next. */
    void onTurnedAway() {
        isTurnedAway = true;
    }

    /** Called on each tick. Gives the node to fetch from anew, if any. */
    OptionalInt review(long now, long through, boolean isBackedUp) {
        newest.note(now, presence.statuses().mapToLong(NodeStatus::writtenIndex).reduce(through, Math::max));
        boolean lags = through < newest.at(now - LAG_NANOS);
        if (source == ReplicatedLog.NOBODY || isTurnedAway) {
            return move(now, isTurnedAway ? List.of() : relays(now));
        } else if (isBackedUp || now - reviewNanos < 0) {
            return OptionalInt.empty();
        } else if (lags || source == leadership.current().node()) {
            stayNanos = Math.min(2 * stayNanos, LONGEST_STAY_NANOS);
            return move(now, through < newest.at(now - FAR_NANOS) ? List.of() : relays(now));
        }
        stayNanos = FIRST_STAY_NANOS;
        var relays = ledger.placement().seats().contains(source) ? relays(now) : List.<Integer>of();
        return relays.isEmpty() ? OptionalInt.empty() : move(now, relays);
    }

    /** To one of the relays, or else to a member. The first choice spreads the nodes evenly, and later ones take turns. */
    private OptionalInt move(long now, List<Integer> relays) {
        var members = members();
        if (relays.isEmpty() && members.isEmpty()) {
            return OptionalInt.empty();
        }
        source = relays.isEmpty() ? members.get((self + turn) % members.size()) : relays.get(turn % relays.size());
        turn += 1 + self % CHAINS * 2;
        isTurnedAway = false;
        reviewNanos = now + stayNanos;
        return OptionalInt.of(source);
    }

    /** Those of the nodes just before this one that keep up, the furthest first. The head of a chain has none. */
    private List<Integer> relays(long now) {
        var placement = ledger.placement();
        var before = placement.checkers().stream()
                .filter(node -> node < self && !placement.seats().contains(node))
                .sorted()
                .toList();
        long dueIndex = newest.at(now - LAG_NANOS);
        return before.size() < CHAINS
                ? List.of()
                : before.subList(before.size() - CHAINS, before.size()).stream()
                        .filter(node -> node != source && presence.isUp(node))
                        .filter(node -> presence.lastStatus(node).orElseThrow().writtenIndex() >= dueIndex)
                        .toList();
    }

    private List<Integer> members() {
        return ledger.placement().seats().stream()
                .filter(node -> node != leadership.current().node() && presence.isUp(node))
                .toList();
    }
}
