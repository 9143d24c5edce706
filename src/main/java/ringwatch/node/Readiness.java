package ringwatch.node;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.feed.Follower;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;
import ringwatch.cluster.parcel.ParcelPost;
import ringwatch.cluster.placement.PlacementController;
import ringwatch.cluster.placement.SixthSeat;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.pipeline.check.Check;
import ringwatch.pipeline.write.Checkpointer;
import ringwatch.pipeline.write.GraphWriter;

/** Says why a node should not be given work. Owned by the front loop. */
final class Readiness {
    static final String OUT_OF_TOUCH = "This node is behind the log, or cannot reach a majority of its members";

    private static final long LONGEST_WAIT_NANOS = Nanos.seconds(20);
    private static final long CURRENT_WRITER_NANOS = Nanos.millis(30);
    private static final int BARRIERS_PER_CHECK_LOOP = 300;

    private final int id;
    private final Machine machine;
    private final Ledger ledger;
    private final Presence presence;
    private final LongSupplier clock;
    private final Outbox outbox;
    private final Follower follower;
    private final GraphWriter writer;
    private final Checkpointer checkpointer;
    private final PlacementController placement;
    private final ParcelPost parcels;
    private final List<Check> checks;
    private final SeatWatch seatWatch;
    private final SixthSeat sixthSeat;
    private int barriersLeft;
    private boolean hasBeenReady;
    private boolean stopping;

    /** It was declared lost while it ran, and the log has yet to seat it again. */
    private boolean lacksItsSeat;

    private OptionalLong returnedNanos = OptionalLong.empty();

    /** Where the ledger stood when this node got back in touch. */
    private OptionalLong missedThrough = OptionalLong.empty();

    private OptionalLong waitingSinceNanos = OptionalLong.empty();

    Readiness(
            int id,
            Machine machine,
            Ledger ledger,
            Presence presence,
            LongSupplier clock,
            Outbox outbox,
            Follower follower,
            GraphWriter writer,
            Checkpointer checkpointer,
            PlacementController placement,
            ParcelPost parcels,
            List<Check> checks) {
        this.parcels = parcels;
        this.placement = placement;
        this.checkpointer = checkpointer;
        this.barriersLeft = BARRIERS_PER_CHECK_LOOP * machine.checkLoops();
        this.id = id;
        this.presence = presence;
        this.clock = clock;
        this.machine = machine;
        this.ledger = ledger;
        this.outbox = outbox;
        this.follower = follower;
        this.writer = writer;
        this.checks = checks;
        this.sixthSeat = new SixthSeat(id, presence::seated);
        this.seatWatch = new SeatWatch(machine.log(), clock.getAsLong());
    }

    /** The rehearsal has a stand-in for the log, so the real one is kept busy with barriers meanwhile. */
    void warmTheLog() {
        if (!machine.isWarm() && barriersLeft-- > 0) {
            outbox.barrier(this::warmTheLog);
        }
    }

    void onStopping() {
        stopping = true;
    }

    /** A node that starts waits for its seat anyway. */
    void onPlaced(Placement placed) {
        lacksItsSeat |= hasBeenReady && placed.lost().contains(id);
    }

    /** Empty if the node is ready. */
    String problem() {
        var placed = ledger.placement();
        lacksItsSeat = lacksItsSeat
                && placed.seats().contains(id)
                && (placed.lost().contains(id) || !presence.seated().contains(id));
        if (!outbox.isInTouch()) {
            returnedNanos = OptionalLong.of(clock.getAsLong());
            missedThrough = OptionalLong.empty();
            sixthSeat.onAway();
        } else if (missedThrough.isEmpty()) {
            missedThrough = OptionalLong.of(ledger.index());
        }
        var problem = find();
        hasBeenReady |= problem.isEmpty();
        var unmet = hasBeenReady ? "" : machine.transport().unmet(_ -> true);
        return unmet.isEmpty() ? problem : problem + ". " + unmet;
    }

    private String find() {
        var seat = machine.log().state();
        boolean hasSeat = seat.counts() && ledger.placement().seats().contains(id);
        // A hung disk soon holds up the writer too, and then only the others can tell.
        boolean logGoesOn = outbox.isInTouch() || presence.anyCanCheck();
        boolean seatStandsStill = seatWatch.standsStill(hasSeat, logGoesOn, clock.getAsLong());
        if (stopping) {
            return NodeStatus.STOPPING;
        } else if (seatStandsStill) {
            return NodeStatus.LOG_STANDS_STILL;
        } else if (placement.standsStill(id)) {
            return "This node has taken no checkpoint while the others took several. Its disk may hang";
        } else if (!hasBeenReady && ledger.placement().seats().contains(id) && !seat.counts()) {
            return seat.waitingFor().isEmpty()
                    ? "This node's seat in the log is catching up"
                    : "This node's seat in the log waits to hear from nodes " + seat.waitingFor();
        } else if (!outbox.isInTouch()) {
            return OUT_OF_TOUCH;
        } else if (lacksItsSeat) {
            return "This node was declared lost, and waits to get its seat in the log back";
        } else if (!writer.hasCaughtUp()) {
            return "This node is bringing its shards up to date";
        } else if (!hasBeenReady && !checkpointer.survivesRestart(ledger)) {
            // Once it is ready, an operator may count on it as one of the three disks.
            checkpointer.hurry();
            return "This node is forcing its shards to disk";
        } else if (!parcels.isComplete()) {
            return "This node is fetching the imported rows that it was to keep";
        } else if (!hasBeenReady && !machine.log().hasRemembered()) {
            return "This node is noting on disk how far the log has come";
        } else if (!hasBeenReady && !(machine.isWarm() && checks.stream().allMatch(Check::isWarm))) {
            return "This node is warming up";
        } else if (!hasBeenReady && waitsForOthers()) {
            return "This node waits for the others to warm up";
        } else if (isReturning()) {
            return canDecide() ? NodeStatus.WRITER_IS_BEHIND : "This node is working off what it has missed";
        } else if (sixthSeat.isAwaited(ledger.placement(), clock.getAsLong())) {
            return NodeStatus.AWAITS_SIXTH_SEAT;
        }
        return "";
    }

    /**
     * A node that is in touch again may still be a second behind, and its writer many. Its transfers would all time out, so it
     * leaves them to the others, if there are any.
     */
    private boolean isReturning() {
        if (returnedNanos.isPresent()
                && (isCurrent()
                        || !presence.anyCanCheck()
                        || clock.getAsLong() - returnedNanos.getAsLong() >= LONGEST_WAIT_NANOS)) {
            returnedNanos = OptionalLong.empty();
        }
        return returnedNanos.isPresent();
    }

    /** In a large import every writer lags, and no transfer waits for one. */
    private boolean isCurrent() {
        var own = presence.lastStatus(id).orElseThrow();
        return follower.isBulk()
                || (canDecide()
                        && own.writtenIndex() >= missedThrough.orElse(0)
                        && own.writerLagNanos() < CURRENT_WRITER_NANOS);
    }

    private boolean canDecide() {
        return !follower.isCatchingUp() && checks.stream().allMatch(Check::isWarm);
    }

    /** When all start together, the first would otherwise take all the traffic, and lean on nodes that have no core free. */
    private boolean waitsForOthers() {
        if (presence.statuses().anyMatch(NodeStatus::ready)) {
            return false;
        }
        long now = clock.getAsLong();
        waitingSinceNanos = OptionalLong.of(waitingSinceNanos.orElse(now));
        return now - waitingSinceNanos.getAsLong() < LONGEST_WAIT_NANOS
                && presence.statuses().anyMatch(other -> other.id() != id && other.rehearsing());
    }
}
