package ringwatch.cluster.placement;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.config.Sites;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.leader.HandOver;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.cluster.mesh.Presence;

/** On the leader, trims the log behind the checkpoints, enters losses and their ends, and has lost copies rebuilt. Owned by the front loop. */
public final class PlacementController {
    private static final Logger LOG = LoggerFactory.getLogger(PlacementController.class);
    private static final long ROUND_NANOS = Nanos.seconds(1);

    /** A new leader may have been cut off itself, so it listens this many rounds before it calls anyone gone. */
    private static final int ROUNDS_TO_SETTLE = 2;

    /** A node that is away pins the log. When this much has piled up behind it, it is not waited for any longer. */
    private static final long MAX_PINNED_BYTES = 2L << 30;

    /** However little room the others have, a node gets this long to come back. */
    private static final long RESTART_NANOS = Nanos.seconds(60);

    /** How often a leader looks whether a site has gone, since until it acts no member may be slow. */
    private static final long WATCH_NANOS = Nanos.millis(100);

    /** The log's pace is an average over about so many rounds. */
    private static final int PACE_ROUNDS = 20;

    private final Loop loop;
    private final Ledger ledger;
    private final Presence presence;
    private final BooleanSupplier leads;
    private final Consumer<Proposal> propose;
    private final HandOver handOver;
    private final long rebuildAfterNanos;
    private final Map<Integer, Long> logBytesWhenHeard = new HashMap<>();
    private final Map<Integer, Long> logStillSinceNanos = new HashMap<>();
    private final Map<Integer, Moment> lastUp = new HashMap<>();
    private final DeclaredLosses declaredLost;
    private final Standstills standstills;
    private final SeatOffers offers = new SeatOffers();
    private final CallOffs callOffs = new CallOffs();
    private final Heard nodes = new Heard();
    private long logBytes;
    private long logBytesAtLastRound;
    private volatile double logBytesPerRound;
    private long proposedVersion;
    private int roundsLed;
    private boolean hasRehearsed;

    private record Moment(long nanos, long logBytes) {}

    public PlacementController(
            Loop loop,
            Ledger ledger,
            Presence presence,
            BooleanSupplier leads,
            Consumer<Proposal> propose,
            HandOver handOver,
            DeclaredLosses declaredLost,
            Duration rebuildAfter) {
        this.loop = loop;
        this.ledger = ledger;
        this.presence = presence;
        this.leads = leads;
        this.propose = propose;
        this.handOver = handOver;
        this.declaredLost = declaredLost;
        this.rebuildAfterNanos = rebuildAfter.toNanos();
        this.standstills = new Standstills(rebuildAfterNanos, MAX_PINNED_BYTES);
    }

    public void start() {
        loop.every(ROUND_NANOS, this::round);
        loop.every(WATCH_NANOS, this::watchSites);
    }

    public void onApplied(Envelope.Opened entry) {
        logBytes += entry.bytesOnOneOf(ledger.placement().members().size());
        ledger.placement().lost().forEach(declaredLost::end);
    }

    /** From any thread: the node is not waited for, until it is heard from again. */
    public void declareLost(int node) {
        declaredLost.add(node, loop.nowNanos());
    }

    /** From any thread: the fresh declarations and their times, for the next start in this process. */
    public Map<Integer, Long> freshLosses() {
        return declaredLost.toldNanos();
    }

    public void recallLosses(Map<Integer, Long> toldNanos) {
        toldNanos.forEach(declaredLost::add);
    }

    /** From any thread: those that the placement has as lost, or that this node was told of. */
    public Set<Integer> declaredLost() {
        var all = new TreeSet<>(declaredLost.all());
        all.addAll(ledger.placement().lost());
        return all;
    }

    /** Whether the node answers but has taken no checkpoint, while most others took several. */
    public boolean standsStill(int node) {
        return standstills.standsStill(node);
    }

    /** From any thread. */
    public SiteReport siteReport() {
        var placement = ledger.placement();
        return new SiteReport(
                placement,
                placement.sitesLeft(),
                presence.statuses().toList(),
                logBytesPerRound * Duration.ofHours(1).toNanos() / ROUND_NANOS);
    }

    private void round() {
        double pace = logBytesPerRound;
        logBytesPerRound = pace + (logBytes - logBytesAtLastRound - pace) / PACE_ROUNDS;
        logBytesAtLastRound = logBytes;
        standstills.note(
                presence.statuses().toList(), ledger.placement().holders()::contains, logBytes, loop.nowNanos());
        presence.statuses().forEach(status -> declaredLost.end(status.id()));
        var lost = lostByNow();
        presence.statuses().forEach(status -> logBytesWhenHeard.put(status.id(), logBytes));
        presence.statuses().forEach(this::noteItsLog);
        var now = new Moment(loop.nowNanos(), logBytes);
        for (var member : ledger.placement().members()) {
            lastUp.merge(member.id(), now, (last, _) -> nodes.isUp(member.id()) ? now : last);
        }
        roundsLed = leads.getAsBoolean() ? roundsLed + 1 : 0;
        // A leader that moved its own seat away would leave the log without one until the next election.
        if (roundsLed <= ROUNDS_TO_SETTLE || handOver.isOwed() || isBehindTheLog()) {
            offers.forgetOpenOnes();
            rehearse();
            return;
        }
        var placement = ledger.placement();
        offers.note(placement.voters(), presence.seated(), ledger.index() - ledger.trimmedThrough(), loop.nowNanos());
        // A placement that is still on its way may call off a copy that has become whole meanwhile.
        boolean isPending = proposedVersion > placement.version();
        long trimPoint = trimPoint();
        if (trimPoint > ledger.trimmedThrough() && !isPending) {
            propose.accept(new Proposal.Trim(trimPoint));
        }
        Optional.of(placement.withLost(lost))
                .filter(next -> !next.lost().equals(placement.lost()))
                .or(() -> new Rebalance(placement, nodes, presence.seated(), offers, callOffs).next())
                .or(() -> isPending ? Optional.of(placement.renewed()) : Optional.empty())
                .ifPresent(this::place);
    }

    /** A first round loads classes for tens of milliseconds, and on a leader all transfers would wait for that. */
    private void rehearse() {
        var placement = ledger.placement();
        if (!hasRehearsed && presence.statuses().count() == placement.members().size()) {
            hasRehearsed = true;
            var _ = trimPoint();
            var _ = new Rebalance(placement, nodes, presence.seated(), new SeatOffers(), new CallOffs()).next();
        }
    }

    /** It does not wait to settle. If the leader is wrong, five seats are as safe, and the sixth soon comes back. */
    private void watchSites() {
        var placement = ledger.placement();
        if (leads.getAsBoolean() && proposedVersion <= placement.version() && !isBehindTheLog()) {
            var seats = new Reseating(placement, placement.sitesLeft(), nodes, presence.seated(), offers)
                    .withoutAbsentSeat();
            if (!seats.equals(placement.seats())) {
                place(placement.next(placement.members(), seats, placement.copies(), placement.retired()));
            }
        }
    }

    private void place(Placement next) {
        LOG.info(
                "Placement {}: {} shards are moving, the log's seats are {}, and the lost nodes {}",
                next.version(),
                next.moving(),
                next.seats(),
                next.lost());
        proposedVersion = next.version();
        propose.accept(new Proposal.Place(next));
    }

    private Set<Integer> lostByNow() {
        var lost = new TreeSet<>(declaredLost.keepFresh(loop.nowNanos()));
        lost.addAll(ledger.placement().lost());
        presence.statuses().forEach(status -> lost.remove(status.id()));
        return lost;
    }

    /** Until a leader has applied an entry of its own term, its placement may be of any age. */
    private boolean isBehindTheLog() {
        return presence.statuses().anyMatch(status -> status.leader() == status.id() && status.term() > ledger.term());
    }

    private void noteItsLog(NodeStatus status) {
        if (status.problem().equals(NodeStatus.LOG_STANDS_STILL)) {
            logStillSinceNanos.putIfAbsent(status.id(), loop.nowNanos());
            offers.onFailed(status.id(), loop.nowNanos());
        } else {
            logStillSinceNanos.remove(status.id());
        }
    }

    /** Three disks hold every shard through it, and no node that is still waited for would have to start afresh. */
    private long trimPoint() {
        long point = presence.statuses()
                .filter(status -> !nodes.isGone(status.id()))
                .mapToLong(NodeStatus::checkpointIndex)
                .min()
                .orElse(0);
        var copies = ledger.placement().copies();
        var sites = ledger.placement().sitesLeft();
        for (int shard = 0; shard < copies.size() && point > ledger.trimmedThrough(); shard++) {
            point = Math.min(point, onThreeDisksThrough(shard, copies.get(shard), sites));
        }
        return point;
    }

    /** While a shard moves, the three that are furthest on may lie in one site, which is not enough. */
    private long onThreeDisksThrough(int shard, List<Integer> copies, Sites sites) {
        int span = sites.binds() ? Math.min(2, sites.spanOf(copies)) : 1;
        var furthestFirst = copies.stream()
                .filter(node -> nodes.hasOnDisk(node, shard))
                .sorted(Comparator.comparingLong(this::checkpointOf).reversed())
                .toList();
        return IntStream.rangeClosed(Placement.COPIES, furthestFirst.size())
                .filter(disks -> sites.spanOf(furthestFirst.subList(0, disks)) >= span)
                .mapToLong(disks -> checkpointOf(furthestFirst.get(disks - 1)))
                .findFirst()
                .orElse(0);
    }

    private long checkpointOf(int node) {
        return presence.lastStatus(node).orElseThrow().checkpointIndex();
    }

    private final class Heard implements Rebalance.Nodes {
        @Override
        public boolean isGone(int node) {
            var logStillSince = logStillSinceNanos.get(node);
            return declaredLost.contains(node)
                    || ledger.placement().lost().contains(node)
                    || standstills.isOverdue(node)
                    || (logStillSince != null
                            && (loop.nowNanos() - logStillSince > rebuildAfterNanos || standstills.presses(node)))
                    || isTooLong(
                            presence.awayNanos(node),
                            logBytes - logBytesWhenHeard.computeIfAbsent(node, _ -> logBytes));
        }

        private boolean isTooLong(long nanos, long pinnedBytes) {
            return nanos > rebuildAfterNanos
                    || pinnedBytes > MAX_PINNED_BYTES
                    || (nanos > RESTART_NANOS && Standstills.presses(pinnedBytes, presence.statuses()));
        }

        @Override
        public boolean isUp(int node) {
            return (presence.isUp(node) || (!presence.isSilent(node) && hasSaid(node, NodeStatus.AWAITS_SIXTH_SEAT)))
                    && !standsStill(node);
        }

        private boolean hasSaid(int node, String problem) {
            return presence.lastStatus(node)
                    .filter(status -> status.problem().startsWith(problem))
                    .isPresent();
        }

        @Override
        public boolean isOverdue(int node) {
            var last = lastUp.get(node);
            return last != null && isTooLong(loop.nowNanos() - last.nanos, logBytes - last.logBytes);
        }

        @Override
        public boolean isGettingReady(int node) {
            return !presence.isSilent(node) && !isUp(node) && !isOverdue(node);
        }

        /** A site that has not been heard yet may just be the last to start, and one that was stopped the first to stop. */
        @Override
        public long siteAwayNanos(int node) {
            if (presence.lastStatus(node).isEmpty() || !presence.isSilent(node) || hasSaid(node, NodeStatus.STOPPING)) {
                return 0;
            }
            var sites = ledger.placement().sites();
            return ledger.placement().members().stream()
                    .filter(member -> sites.of(member.id()).equals(sites.of(node)))
                    .mapToLong(member -> presence.awayNanos(member.id()))
                    .min()
                    .orElse(0);
        }

        @Override
        public boolean mayHold(int node, int shard) {
            return presence.lastStatus(node)
                    .map(status ->
                            has(status.durableShards(), shard) && status.checkpointIndex() >= ledger.trimmedThrough())
                    .orElse(false);
        }

        @Override
        public boolean leads(int node) {
            return presence.lastStatus(node)
                    .filter(status -> status.leader() == node)
                    .isPresent();
        }

        @Override
        public boolean keepsParcels(int node) {
            return (!isGone(node) && !ledger.parcels().keptBy(node).isEmpty()) || areParcelsMoving();
        }

        /** A status from before the placement may not know who is leaving. */
        private boolean areParcelsMoving() {
            return !ledger.parcels().areAllReleased()
                    && presence.statuses()
                            .filter(status -> !isGone(status.id())
                                    && !ledger.placement().retired().contains(status.id()))
                            .anyMatch(status ->
                                    status.owesParcels() || current(status.id()).isEmpty());
        }

        @Override
        public long excessStrainNanos(int node) {
            return presence.strains().excessNanos(node);
        }

        @Override
        public int capacity(int node) {
            return presence.lastStatus(node).map(NodeStatus::capacity).orElse(0);
        }

        @Override
        public boolean hasRoomForLog(int node) {
            long pinnedBytes = ledger.placement().members().stream()
                    .filter(member -> !ledger.placement().shardsOf(member.id()).isEmpty())
                    .mapToLong(member -> logBytes - logBytesWhenHeard.getOrDefault(member.id(), logBytes))
                    .max()
                    .orElse(0);
            return !Standstills.presses(pinnedBytes, presence.lastStatus(node).stream());
        }

        @Override
        public boolean takesCopies(int node) {
            return presence.lastStatus(node).filter(NodeStatus::takesCopies).isPresent();
        }

        @Override
        public boolean hasOnDisk(int node, int shard) {
            return current(node)
                    .filter(status -> has(status.durableShards(), shard))
                    .isPresent();
        }

        @Override
        public boolean lacks(int node, int shard) {
            return !presence.isSilent(node)
                    && current(node)
                            .filter(status -> !has(status.durableShards(), shard) && !has(status.wholeShards(), shard))
                            .isPresent();
        }

        /** A status from before the placement may speak of a copy that has been dropped since. */
        private Optional<NodeStatus> current(int node) {
            return presence.lastStatus(node).filter(status -> status.writtenIndex() >= ledger.placementIndex());
        }

        private static boolean has(int[] shards, int shard) {
            return Arrays.binarySearch(shards, shard) >= 0;
        }
    }
}
