package ringwatch.cluster.leader;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.ClusterClock;
import ringwatch.cluster.mesh.Leadership;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;
import ringwatch.cluster.uplink.Outbox;

/**
 * One node's opinion of the leader. It pings the members, and works out what each would add to a batch's trip if it
 * led. Each ping tells its member whether this node's batches would come back much sooner under it. Owned by the front loop.
 */
public final class LeaderPoll {
    /** A large cluster pings less often. */
    private static final long GAP_NANOS = Nanos.millis(65);

    private static final long GAP_NANOS_PER_NODE = Nanos.millis(5);

    /** Each gap is longer by a few of these. A starved machine runs at fixed periods, and a steady beat could always meet it awake. */
    private static final long STAGGER_NANOS = Nanos.millis(10);

    /** A trip meets the leader's network and processor about this often: as a batch, as acknowledgements, as a commit. */
    private static final int MEETINGS_PER_TRIP = 3;

    /** A longer round trip was a stall, and says little about the next. */
    private static final long LONGEST_ROUND_TRIP_NANOS = Nanos.millis(100);

    /** A leader that costs this much gets no transfer decided in time. */
    static final long USELESS_NANOS = Nanos.millis(150);

    /**
     * @param term of the leader that the opinion is about
     * @param tripNanos how long this node's batches take to come back committed
     * @param leaderNanos what the leader adds to this node's trips
     * @param yoursNanos what the member that is pinged would add in its place
     * @param rank how many other members would add less
     */
    record Opinion(long term, long tripNanos, long leaderNanos, long yoursNanos, int rank) {}

    /** Carries no opinion for a member that could not lead. */
    @WireId(101)
    record Ping(long sentNanos, @Nullable Opinion opinion) {}

    /**
     * @param diskNanos how long its entries wait for its disk
     * @param reach how many nodes it hears, or 0 if it is not fit to lead
     * @param caution from a leader, how much longer than usual the others should wait before they take its lead
     * @param wallMicros its clock, for the {@link ClusterClock}
     */
    @WireId(102)
    record Pong(long sentNanos, long diskNanos, int reach, int caution, long wallMicros) {}

    /** Averages over the last four pings or so. */
    private static final class Member {
        long roundTripNanos;

        /** Over the last hundred. A busy host's bad spells come back, so a member that is quick just now may not stay so. */
        long usualRoundTripNanos;

        /** Of late. */
        long leastRoundTripNanos = LONGEST_ROUND_TRIP_NANOS;

        /** The part of a round trip that is only the way to another site. */
        long distanceNanos;

        long diskNanos;
        int reach;
        int caution;
        boolean owesAnswer;
        long askedNanos;

        /** An answer that is overdue already shows that the member is at least that slow. */
        long costNanos(long nowNanos) {
            return diskNanos
                    + Math.max(
                            MEETINGS_PER_TRIP * (roundTripNanos - distanceNanos),
                            owesAnswer ? nowNanos - askedNanos : 0);
        }

        /** What it would cost over a longer time. */
        long outlookNanos(long nowNanos) {
            return costNanos(nowNanos) + 2 * MEETINGS_PER_TRIP * usualRoundTripNanos;
        }
    }

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final Leadership leadership;
    private final Outbox outbox;
    private final ClusterClock clock;
    private final Map<Integer, Member> members = new HashMap<>();
    private long pingedNanos;
    private long rounds;
    private boolean wasAlarmed;
    private long seenIndex;
    private long seenTerm;

    /** When the log last moved, or this node last had nothing to wait for. */
    private long movedNanos;

    public LeaderPoll(Loop loop, Mesh mesh, Ledger ledger, Leadership leadership, Outbox outbox, ClusterClock clock) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.leadership = leadership;
        this.outbox = outbox;
        this.clock = clock;
        pingedNanos = loop.nowNanos();
        movedNanos = loop.nowNanos();
        mesh.listen(Pong.class, loop, this::onPong);
    }

    /** Stands in for a member that does nothing but tell the time, as the third of a rehearsal does. */
    public static void onlyTellTime(Mesh mesh, LongSupplier wallMicros) {
        mesh.listen(Pong.class, Runnable::run, (_, _) -> {});
        mesh.listen(
                Ping.class,
                Runnable::run,
                (from, ping) -> mesh.send(from, new Pong(ping.sentNanos, 0, 0, 1, wallMicros.getAsLong())));
        mesh.open();
    }

    static long gapNanos(Ledger ledger) {
        return GAP_NANOS + GAP_NANOS_PER_NODE * ledger.placement().members().size();
    }

    /** A node that is catching up or has stopped reading the log has slow trips of its own making, and so no opinion. */
    public void tick(boolean keepsUp) {
        long now = loop.nowNanos();
        var leader = leadership.current();
        if (ledger.index() != seenIndex || leader.term() != seenTerm || outbox.unsavedBytes() == 0 || !keepsUp) {
            seenIndex = ledger.index();
            seenTerm = leader.term();
            movedNanos = now;
        }
        // Members hear opinions only by the pings, so neither an alarm nor its end can wait.
        boolean isAlarmed = keepsUp && outbox.tripNanos() >= Candidacy.FATAL_TRIP_NANOS;
        long gapNanos = isAlarmed || wasAlarmed ? GAP_NANOS : gapNanos(ledger);
        if (now - pingedNanos < gapNanos + rounds % 5 * STAGGER_NANOS) {
            return;
        }
        rounds++;
        wasAlarmed = isAlarmed;
        pingedNanos = now;
        noteDistances();
        var rivals = rivals(now);
        long leaderNanos = Math.max(member(leader.node()).costNanos(now), now - movedNanos - USELESS_NANOS / 2);
        // A detour only bridges the time until the lead has moved. A leader gives up the nodes that it does not hear.
        long tripNanos = Math.max(outbox.tripNanos(), outbox.takesDetour() ? leaderNanos : 0);
        for (int seat : ledger.placement().seats()) {
            var member = member(seat);
            int rank = rivals.indexOf(seat);
            var opinion = rank < 0 || !keepsUp
                    ? null
                    : new Opinion(leader.term(), tripNanos, leaderNanos, member.costNanos(now), rank);
            mesh.send(seat, new Ping(now, opinion), Transport.Way.AT_ONCE);
            member.askedNanos = member.owesAnswer ? member.askedNanos : now;
            member.owesAnswer = true;
        }
    }

    /** The members that could take the lead, best first. One that hears fewer nodes than another is left out. */
    List<Integer> rivals(long nowNanos) {
        var answering = ledger.placement().seats().stream()
                .filter(seat -> answers(seat, nowNanos))
                .toList();
        int reach =
                answering.stream().mapToInt(seat -> member(seat).reach).max().orElse(0);
        return answering.stream()
                .filter(seat -> seat != leadership.current().node() && reach > 0 && member(seat).reach == reach)
                .sorted(Comparator.comparingLong(seat -> member(seat).outlookNanos(nowNanos)))
                .toList();
    }

    /** Those that could take the lead and only keep the log, best first, if they hear at least so many nodes. */
    Stream<Integer> logOnlyRivals(int reach, long nowNanos) {
        return rivals(nowNanos).stream()
                .filter(seat -> ledger.placement().isLogOnly(seat) && member(seat).reach >= reach);
    }

    /**
     * Wherever the lead is, most nodes are in another site. So the way to the nearest other site is held against no member, or each
     * site would want the lead for itself.
     */
    private void noteDistances() {
        var sites = ledger.placement().sites();
        var seats = ledger.placement().seats().stream()
                .collect(Collectors.partitioningBy(seat -> sites.of(seat).equals(sites.of(mesh.self()))));
        var near = seats.getOrDefault(true, List.of());
        var far = seats.getOrDefault(false, List.of());
        long distanceNanos = Math.max(0, leastRoundTripNanos(far) - leastRoundTripNanos(near));
        near.forEach(seat -> member(seat).distanceNanos = 0);
        far.forEach(seat -> member(seat).distanceNanos = distanceNanos);
    }

    private boolean answers(int seat, long nowNanos) {
        return !member(seat).owesAnswer || nowNanos - member(seat).askedNanos < gapNanos(ledger) / 2;
    }

    /** What a silent member last showed says nothing of the lines as they are now. */
    private long leastRoundTripNanos(List<Integer> seats) {
        return seats.stream()
                .filter(seat -> answers(seat, loop.nowNanos()))
                .mapToLong(seat -> member(seat).leastRoundTripNanos)
                .filter(nanos -> nanos < LONGEST_ROUND_TRIP_NANOS)
                .min()
                .orElse(0);
    }

    int leadersCaution() {
        return member(leadership.current().node()).caution;
    }

    long wallMicros() {
        return clock.ownMicros();
    }

    private void onPong(int from, Pong pong) {
        clock.hear(from, pong.wallMicros, pong.sentNanos, loop.nowNanos());
        var member = member(from);
        long roundTripNanos = Math.clamp(loop.nowNanos() - pong.sentNanos, 0, LONGEST_ROUND_TRIP_NANOS);
        member.roundTripNanos += (roundTripNanos - member.roundTripNanos) / 4;
        member.usualRoundTripNanos += (roundTripNanos - member.distanceNanos - member.usualRoundTripNanos) / 100;
        member.leastRoundTripNanos = Math.min(
                roundTripNanos, member.leastRoundTripNanos + (roundTripNanos - member.leastRoundTripNanos) / 16);
        member.diskNanos = pong.diskNanos;
        member.reach = pong.reach;
        member.caution = pong.caution;
        member.owesAnswer = false;
    }

    private Member member(int node) {
        return members.computeIfAbsent(node, _ -> new Member());
    }
}
