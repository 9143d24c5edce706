package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * Opens the {@link Gate} once a {@link GuardRule} of the other members allows it, and finds out whether this node has a
 * seat. One thread takes the steps, which wait for the network. Any thread may call the rest.
 */
final class Guard {

    private static final Duration RETRY = Duration.ofMillis(100);

    /** How long a round waits for the slow, once it has heard enough to do without them. */
    private static final Duration GRACE = Duration.ofMillis(200);

    /** Longer than an election takes, so that a fence does not break into one. */
    private static final Duration LEADERLESS = Settings.ELECTION_MAX.multipliedBy(2);

    private static final Duration COMPLAIN_AFTER = Duration.ofSeconds(3);

    private final Context context;
    private final Gate gate;
    private final MemberLinks peers;
    private final Set<Integer> lost;
    private final Stopwatch sinceRound = new Stopwatch();
    private final Stopwatch sinceLeader = new Stopwatch();
    private final Stopwatch sinceStart = new Stopwatch();
    private volatile List<Integer> waitingFor = List.of();
    private volatile boolean unseated;
    private Seating seating;
    private @Nullable Stopwatch fenceWanted;
    private GuardRule.@Nullable Ruling complainedOf;

    Guard(Context context, Gate gate, MemberLinks peers) {
        this.context = context;
        this.gate = gate;
        this.peers = peers;
        lost = context.lost();
        seating = Seating.first(context.config());
    }

    List<Integer> waitingFor() {
        return waitingFor;
    }

    /** A member that is removed is not told so, and its own log goes on listing it. */
    boolean foundUnseated() {
        return unseated;
    }

    /** Holds until that node is heard, or this one counts or is known to have no seat. A later start must be told again, since no disk can show that the machine has not been back. */
    void declareLost(int node) {
        lost.add(node);
    }

    boolean holdsForLost(int node) {
        return lost.contains(node);
    }

    void onStart() {
        gate.shut();
        waitingFor = List.of();
        sinceStart.reset();
        sinceLeader.reset();
    }

    /**
     * A spare may have taken a seat and then lost its disk. If the whole cluster starts, the others wait for it before
     * anyone can name it. So it asks, until a leader has answered.
     */
    Optional<Seat> findOwnSeat() throws IOException, InterruptedException {
        if (unseated) {
            lost.clear();
        }
        if (unseated || !context.witness().isTold() || !sinceRound.passed(LEADERLESS)) {
            return Optional.empty();
        }
        noteSeat(survey(GuardReport.ofSpare(context), List.of(), GuardRule.NO_FENCE));
        sinceRound.reset();
        return Seat.find(seating.everyone(), context.node());
    }

    /** The members as far as this one knows, and all other nodes. */
    List<Seat> everybody() {
        return Stream.concat(context.knownNodes().stream(), seating.everyone().stream())
                .distinct()
                .toList();
    }

    /** For a member that is mending its log, while the nodes in {@code lacking} cannot help it. */
    boolean letsGiveUp(Set<Integer> lacking) throws IOException, InterruptedException {
        if (!context.witness().isTold()) {
            return false;
        }
        var survey = survey(GuardReport.ofSpare(context), List.of(), GuardRule.NO_FENCE);
        var awaited = survey.mayYetMend(seating, lacking);
        if (!awaited.isEmpty()) {
            waitFor(
                    awaited,
                    new GuardRule.Unheard(awaited),
                    "The log waits to hear from nodes {}, since they may have the entries that this one has lost. Start them, or declare them lost");
        }
        return survey.goesOnWithout(seating, lacking);
    }

    /** Surveys the members while the gate is shut, and while there is no leader: the floor or the seats may be stale. */
    void step(Replica replica, List<Seat> named) throws IOException, InterruptedException {
        boolean isNamed = Seat.among(named, context.node());
        if (gate.counts() || (unseated && !isNamed)) {
            lost.clear();
        }
        if (gate.isOpen() && replica.leader() != ReplicatedLog.NOBODY && replica.isSeated()) {
            unseated = false;
            sinceLeader.reset();
        } else if (context.witness().isTold()
                && isDue()
                && (isNamed || !unseated || replica.rpc().inbox().wasAskedToVote())) {
            round(replica, named, isNamed);
            sinceRound.reset();
        }
    }

    private boolean isDue() {
        if (gate.isOpen()) {
            return sinceLeader.passed(LEADERLESS) && sinceRound.passed(LEADERLESS);
        }
        // By then, every election in which this member voted before it started has ended, unless it was stretched.
        return sinceStart.passed(Settings.ELECTION_MAX) && sinceRound.passed(RETRY);
    }

    private void round(Replica replica, List<Seat> named, boolean isNamed) throws IOException, InterruptedException {
        var inbox = replica.rpc().inbox();
        boolean mayHaveAVoteOut = !sinceStart.passed(Timers.LONGEST_ELECTION);
        var survey = survey(inbox.report(), named, GuardRule.NO_FENCE);
        var ruling = survey.rule(seating);
        noteSeat(survey);
        if (survey.needsALeaverToStand()) {
            inbox.standForTheOldSeats();
        }
        if (gate.counts() || (!seating.holds(context.node()) && !isNamed)) {
            waitingFor = List.of();
            return;
        }
        if (!(ruling instanceof GuardRule.Fence(long term))) {
            fenceWanted = null;
        } else if (fenceWanted == null) {
            fenceWanted = new Stopwatch();
        } else if (fenceWanted.passed(context.timers().stretched(LEADERLESS))) {
            fenceWanted = null;
            survey = survey(inbox.report(), named, term);
            ruling = survey.rule(seating);
        }
        // A silent candidate may still count that vote, in a term that nobody has reported.
        boolean isTooEarly = mayHaveAVoteOut && survey.mayMissACandidate(seating);
        switch (ruling) {
            case GuardRule.Floor _ when isTooEarly -> {}
            case GuardRule.Floor floor -> {
                inbox.moveToTerm(floor.term());
                context.incarnations().onPassed(survey.others(), survey.resumed(seating));
                open(floor);
            }
            case GuardRule.Fence _ -> {}
            case GuardRule.Unheard(var nodes) ->
                waitFor(
                        nodes,
                        ruling,
                        "The log waits to hear from nodes {}, since this disk may be older than theirs. Start them, or declare them lost");
            case GuardRule.Emptied(var nodes) ->
                waitFor(
                        nodes,
                        ruling,
                        "The log waits, since the folders of nodes {} are empty and the cluster is not new. Put their data back, or restore a backup."
                                + " Only if it has never run and its settings are read-only, create the file `found` in each running node's data folder");
            case GuardRule.Outdated(var witnesses, var unheard) -> {
                waitingFor = unheard;
                complain(
                        witnesses,
                        ruling,
                        "The log waits, since nodes {} have seen entries that no member in reach holds. Start all nodes. If they run, put their newest data back, or restore a backup");
            }
        }
    }

    /** Without a leader's word a move may yet be undone, and this member be needed. With it too, which a request for its vote shows. */
    private void noteSeat(GuardRule survey) {
        unseated = !seating.holds(context.node())
                && survey.others().values().stream().anyMatch(GuardReport::leads);
    }

    private void open(GuardRule.Floor floor) {
        if (!gate.isOpen()) {
            context.logger()
                    .info(
                            "Node {} passed the guard at term {}; the longest log ends at {}",
                            context.node(),
                            floor.term(),
                            floor.last().index());
        }
        gate.open(floor);
        waitingFor = List.of();
        sinceLeader.reset();
    }

    private void waitFor(List<Integer> nodes, GuardRule.Ruling ruling, String complaint) {
        waitingFor = nodes;
        complain(nodes, ruling, complaint);
    }

    private void complain(List<Integer> nodes, GuardRule.Ruling ruling, String complaint) {
        if (sinceStart.passed(COMPLAIN_AFTER) && !ruling.equals(complainedOf)) {
            complainedOf = ruling;
            context.logger().warn(complaint, nodes);
        }
    }

    /**
     * Asks the members, and any further ones that their answers name, until all have answered or enough have. Until this member
     * counts it asks all other nodes too, since the seats may be theirs by now.
     */
    private GuardRule survey(GuardReport own, List<Seat> also, long fence) throws InterruptedException {
        var began = new Stopwatch();
        var knownNodes = context.knownNodes();
        var asked = new HashSet<>(Set.of(context.node()));
        var reports = new HashMap<Integer, GuardReport>();
        var answers = new LinkedBlockingQueue<Optional<GuardReport>>();
        for (int answered = 1; ; ) {
            var survey = new GuardRule(own, Map.copyOf(reports), Set.copyOf(lost), fence);
            var known = seating;
            seating = survey.seating().orElse(known);
            var members = Stream.of(known.everyone(), seating.everyone(), also);
            var everybody = own.counts() ? members : Stream.concat(members, Stream.of(knownNodes, survey.everyNode()));
            everybody.flatMap(List::stream).forEach(seat -> {
                if (asked.add(seat.node())) {
                    var _ = peers.ask(seat, fence)
                            .whenComplete(
                                    (report, _) -> answers.add(Objects.requireNonNullElse(report, Optional.empty())));
                }
            });
            if (answered == asked.size() || (began.passed(GRACE) && survey.rule(seating) instanceof GuardRule.Floor)) {
                return survey;
            }
            var answer = answers.poll(RETRY.toMillis(), TimeUnit.MILLISECONDS);
            if (answer != null) {
                answered++;
                answer.ifPresent(report -> reports.put(report.node(), report));
                answer.ifPresent(report -> lost.remove(report.node()));
            }
        }
    }
}
