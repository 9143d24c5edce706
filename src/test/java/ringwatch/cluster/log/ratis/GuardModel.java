package ringwatch.cluster.log.ratis;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Raft behind the guard, small enough to try every order of events. The first leader, the <i>author</i>, writes a script of entries,
 * which may move seats. Meanwhile any member may be elected, be moved to a higher term, or start again on an earlier disk, and a
 * guard may hear any few of the others. No leader may lack an entry that is ever committed, and no term may have two.
 * Whichever members then die, up to two faults in all, one of the rest must be able to win.
 *
 * <p>An election and a round of questions are each one step. So the time for which a forgotten vote can count is not checked, nor
 * are planned stops and declared losses. A restart on a sound disk only takes choices away, but for what its member then reports.
 * So each round is tried with the sound members counting, and with all of them just started.
 */
final class GuardModel {
    private static final int FIRST_TERM = 1;
    private static final int AUTHORS_TERM = 2;
    private static final int LAST_TERM = 3;
    private static final int EMPTY = -1;
    private static final int UNBOUNDED = 3;

    /** The seats as of each entry, from the one that all begin with. */
    private final List<Seating> script;

    private final Faults faults;
    private final Rule rule;
    private final Franchise franchise;
    private Counters counters = Counters.LEADER;
    private final Set<List<Integer>> electable = new HashSet<>();
    private final int count;
    private final Map<View, Set<Pass>> passes = new HashMap<>();
    private final Map<View, GuardRule.Ruling> rulings = new HashMap<>();
    private final Set<Key> seen = new HashSet<>();
    private final ArrayDeque<Story> open = new ArrayDeque<>();
    private @Nullable Story present;

    /** Nodes of one kind sit in the same sets of seats, so they can be swapped. */
    private final int[] kinds;

    interface Rule {
        GuardRule.Ruling apply(GuardRule round, Seating seating);
    }

    /** Whether a member may give its vote to a candidate, who may be itself, going by the seats in the voter's own log. */
    interface Franchise {
        Franchise OURS = (seats, voter, candidate) -> voter != candidate || seats.holds(candidate);

        boolean allows(Seating seats, int voter, int candidate);
    }

    /** @param areOfEveryKind or else a disk goes back only to the oldest, and a term rises only by an election or a fence */
    record Faults(int badDisks, boolean areOfEveryKind) {}

    /** Who finds an entry committed. Followers go on counting, and getting the entry, when its author no longer leads. */
    enum Counters {
        LEADER,
        FOLLOWERS,
        /** They still count what a member said before it asked them. */
        CREDULOUS_FOLLOWERS
    }

    private enum Stage {
        SHUT,
        PASSED,
        COUNTS,
        LEADS
    }

    /**
     * @param log the last entry of the script that it holds
     * @param acked the last that the author believes it to hold
     * @param floor the entry that its guard has learned of
     * @param landmark the entry that its node knows to be committed, whatever the log holds
     */
    private record Node(
            int term, boolean voted, int log, int acked, Stage stage, int floor, int landmark, boolean bad) {
        Node inTerm(int next, boolean votes) {
            return next < term || (next == term && !votes)
                    ? this
                    : new Node(next, votes, log, acked, counts() ? Stage.COUNTS : stage, floor, landmark, bad);
        }

        /** A disk is good again once it has reached its floor. */
        Node at(Stage next, int nextFloor) {
            return next != Stage.SHUT && log >= nextFloor
                    ? new Node(term, voted, log, acked, next == Stage.LEADS ? next : Stage.COUNTS, 0, 0, false)
                    : new Node(term, voted, log, acked, next, nextFloor, landmark, bad);
        }

        Node holding(int nextLog, int nextAcked) {
            return new Node(term, voted, nextLog, nextAcked, stage, floor, landmark, bad).at(stage, floor);
        }

        Node witnessing(int committed) {
            return new Node(term, voted, log, acked, stage, floor, committed, false);
        }

        boolean counts() {
            return stage == Stage.COUNTS || stage == Stage.LEADS;
        }

        /** Eight bits. */
        int reportCode() {
            return ((term * 4 + log + 1) * 4 + Math.max(1, stage.ordinal())) * 4 + landmark;
        }

        /** Sixteen bits. */
        int code() {
            return (((reportCode() * 4 + acked) * 4 + floor) * 4 + stage.ordinal()) * 4
                    + (voted ? 2 : 0)
                    + (bad ? 1 : 0);
        }
    }

    /** @param shortest the least that any later leader held when it was elected */
    private record World(List<Node> nodes, int committed, int shortest, int termsWon) {
        World with(int node, Node next) {
            return withAll(1 << node, _ -> next);
        }

        World withAll(int some, UnaryOperator<Node> change) {
            var changed = new ArrayList<>(nodes);
            for (int node = 0; node < nodes.size(); node++) {
                changed.set(node, has(some, node) ? change.apply(nodes.get(node)) : nodes.get(node));
            }
            return new World(changed, committed, shortest, termsWon);
        }
    }

    /** The shortest way to a world. */
    private record Story(World world, @Nullable Story before) {
        @Override
        public String toString() {
            return (before == null ? "" : before) + "\n" + world;
        }
    }

    /** A world in 128 bits. */
    private record Key(long high, long low) {
        @Override
        public int hashCode() {
            return Long.hashCode((high * 0x9E3779B97F4A7C15L + low) * 0xC2B2AE3D27D4EB4FL);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Key(long itsHigh, long itsLow) && high == itsHigh && low == itsLow;
        }
    }

    /** What some nodes would report to one. */
    private record View(int asker, long reports, long fence, boolean allHaveStarted) {}

    /** A way through the guard, on which some nodes were moved to a term. */
    private record Pass(int fenced, int fence, GuardRule.Floor floor, boolean hasHeardAll) {}

    GuardModel(List<Seating> script, Faults faults, Rule rule, Franchise franchise) {
        this.franchise = franchise;
        this.script = script;
        this.faults = faults;
        this.rule = rule;
        count = (int) script.stream()
                .flatMap(seating -> seating.everyone().stream())
                .distinct()
                .count();
        kinds = IntStream.range(0, count)
                .map(node -> (script.getFirst().holds(node) ? 1 : 0)
                        + (script.getLast().holds(node) ? 2 : 0))
                .toArray();
    }

    /** For a script of one entry. */
    GuardModel countedBy(Counters others) {
        counters = others;
        return this;
    }

    int worlds() {
        return seen.size();
    }

    Optional<String> findBreach() {
        var first = IntStream.range(0, count)
                .mapToObj(node -> script.getFirst().holds(node) ? Stage.COUNTS : Stage.SHUT)
                .map(stage -> new Node(FIRST_TERM, true, 0, 0, stage, 0, 0, false))
                .toList();
        IntStream.range(0, count).forEach(id -> elect(new World(first, 0, UNBOUNDED, 0), id, AUTHORS_TERM));
        for (Story story; (story = open.poll()) != null; ) {
            present = story;
            var world = story.world;
            if (world.shortest < world.committed || couldLoseAnEntry(world)) {
                return Optional.of("A leader lacks a committed entry:" + story);
            } else if (has(world.termsWon, 0)) {
                return Optional.of("A term has had two leaders:" + story);
            } else if (!canAlwaysElect(world)) {
                return Optional.of("Nobody can be elected:" + story);
            }
            for (int id = 0; id < count; id++) {
                if (id == 0
                        || kinds[id] != kinds[id - 1]
                        || !world.nodes.get(id).equals(world.nodes.get(id - 1))) {
                    act(world, id);
                }
            }
        }
        return Optional.empty();
    }

    /** In a term beyond those that are tried. */
    private boolean couldLoseAnEntry(World world) {
        return set(id -> world.nodes.get(id).log < world.committed
                        && has(willing(world, id, LAST_TERM + 1), id)
                        && isQuorum(seatingOf(world.nodes.get(id)), willing(world, id, LAST_TERM + 1)))
                != 0;
    }

    /** Four seats have had one of their two faults. */
    private boolean canAlwaysElect(World world) {
        int bad = set(id -> world.nodes.get(id).bad);
        // No leader sends the end of a move to the member that it unseats.
        var logs = IntStream.range(0, count)
                .map(id -> Math.min(world.nodes.get(id).log, script.getLast().holds(id) ? UNBOUNDED : 1))
                .boxed()
                .toList();
        int mostFaults = script.stream().anyMatch(seats -> seats.current().size() == 4) ? 1 : 2;
        return !electable.add(Stream.concat(logs.stream(), Stream.of(bad)).toList())
                || IntStream.range(0, 1 << count)
                        .filter(dead -> Integer.bitCount(dead | bad) <= mostFaults)
                        .allMatch(dead -> canElect(logs, dead));
    }

    /** After a power cut every guard asks for the longest log of those with a seat. Ratis takes no vote from an empty one. */
    private boolean canElect(List<Integer> logs, int dead) {
        int alive = set(id -> !has(dead, id) && logs.get(id) != EMPTY);
        int longest = IntStream.range(0, count)
                .filter(id -> has(alive, id))
                .map(logs::get)
                .max()
                .orElseThrow();
        return IntStream.range(0, count)
                .filter(id -> has(alive, id) && logs.get(id) == longest)
                .anyMatch(candidate -> {
                    int voters =
                            alive & set(id -> franchise.allows(script.get(Math.max(0, logs.get(id))), id, candidate));
                    return has(voters, candidate) && isQuorum(script.get(longest), voters);
                });
    }

    private void act(World world, int id) {
        var node = world.nodes.get(id);
        for (int term = Math.max(AUTHORS_TERM, node.term + 1); term <= LAST_TERM; term++) {
            elect(world, id, term);
            if (faults.areOfEveryKind) {
                reach(world.with(id, node.inTerm(term, false)));
            }
        }
        if (node.bad || world.nodes.stream().filter(Node::bad).count() < faults.badDisks) {
            forget(world, id);
        }
        if (counters != Counters.LEADER) {
            deliverLate(world, id);
        }
        if (node.stage == Stage.LEADS) {
            lead(world, id);
        } else if (!node.counts()) {
            ask(world, id);
        }
        // A former member's node gets ready, and its log stays as old as it is.
        if (node.bad && world.committed > 1 && !script.get(world.committed).holds(id)) {
            reach(world.with(id, node.witnessing(world.committed)));
        }
    }

    private void forget(World world, int id) {
        var node = world.nodes.get(id);
        reach(world.with(id, new Node(FIRST_TERM, true, 0, node.acked, Stage.SHUT, 0, 0, true)));
        if (faults.areOfEveryKind) {
            reach(world.with(id, new Node(0, true, EMPTY, node.acked, Stage.SHUT, 0, 0, true)));
            for (int log = 0; log <= node.log; log++) {
                for (int term = AUTHORS_TERM; term <= node.term; term++) {
                    reach(world.with(id, new Node(term, false, log, node.acked, Stage.SHUT, 0, 0, true)));
                }
            }
        }
    }

    /** The smallest sets of voters do, since a needless vote is only a step to a higher term. */
    private void elect(World world, int id, int term) {
        var candidate = world.nodes.get(id);
        var seating = seatingOf(candidate);
        // LeaderDuties never moves the leader's own seat.
        if (!franchise.allows(seating, id, id)
                || (term == AUTHORS_TERM && !script.getLast().holds(id))) {
            return;
        }
        int willing = willing(world, id, term);
        for (int voters = willing; voters > 0; voters = (voters - 1) & willing) {
            if (has(voters, id) && isLeastQuorum(seating, voters, id)) {
                var voted = world.withAll(voters, node -> node.inTerm(term, true));
                reach(new World(
                        voted.with(id, voted.nodes.get(id).at(Stage.LEADS, 0)).nodes,
                        world.committed,
                        term == AUTHORS_TERM ? world.shortest : Math.min(world.shortest, candidate.log),
                        world.termsWon | 1 << (has(world.termsWon, term) ? 0 : term)));
            }
        }
    }

    private int willing(World world, int candidate, int term) {
        return set(voter -> {
            var node = world.nodes.get(voter);
            return node.stage != Stage.SHUT
                    && (node.term < term || (node.term == term && !node.voted))
                    && world.nodes.get(candidate).log >= Math.max(node.log, node.floor);
        });
    }

    private void lead(World world, int id) {
        var leader = world.nodes.get(id);
        boolean isAuthor = leader.term == AUTHORS_TERM;
        if (isAuthor && leader.log == world.committed && leader.log + 1 < script.size()) {
            reach(world.with(id, leader.holding(leader.log + 1, leader.log + 1)));
        }
        for (int other = 0; other < count; other++) {
            var node = world.nodes.get(other);
            if (other != id && node.stage != Stage.SHUT && node.term <= leader.term) {
                var fed = node.inTerm(leader.term, false).holding(leader.log, isAuthor ? leader.log : node.acked);
                // A later leader's own entry takes the follower past any floor.
                var next = world.with(other, isAuthor ? fed : fed.at(Stage.COUNTS, 0));
                boolean commits = isAuthor
                        && isQuorum(seatingOf(leader), set(holder -> next.nodes.get(holder).acked >= leader.log));
                reach(new World(next.nodes, commits ? leader.log : world.committed, world.shortest, world.termsWon));
            }
        }
    }

    /** The author sends an entry before it has synced it, so even its sound disk may lack one that is still on its way. */
    private void deliverLate(World world, int id) {
        var node = world.nodes.get(id);
        if (!authorLeads(world) && node.stage != Stage.SHUT && node.term <= AUTHORS_TERM) {
            var next = world.with(id, node.inTerm(AUTHORS_TERM, false).holding(1, 1));
            boolean commits = isQuorum(script.getLast(), set(holder -> next.nodes.get(holder).acked == 1));
            reach(new World(next.nodes, commits ? 1 : world.committed, world.shortest, world.termsWon));
        }
    }

    private boolean authorLeads(World world) {
        return set(id -> world.nodes.get(id).stage == Stage.LEADS && world.nodes.get(id).term == AUTHORS_TERM) != 0;
    }

    private void ask(World world, int id) {
        for (var pass : passes.computeIfAbsent(view(world, id, -1, 0, false), _ -> findPasses(world, id))) {
            var after = fence(world, pass.fenced, pass.fence);
            var asker = after.nodes.get(id).inTerm((int) pass.floor.term(), true);
            if (counters == Counters.FOLLOWERS && pass.hasHeardAll) {
                asker = asker.holding(asker.log, 0);
            }
            reach(after.with(id, asker.at(Stage.PASSED, (int)
                    Math.max(0, pass.floor.last().index()))));
        }
    }

    private Set<Pass> findPasses(World world, int id) {
        var found = new HashSet<Pass>();
        int others = set(node -> node != id);
        for (int heard = others; heard > 0; heard = (heard - 1) & others) {
            for (boolean allHaveStarted : List.of(false, true)) {
                var ruling = ruling(world, id, heard, GuardRule.NO_FENCE, allHaveStarted);
                if (ruling instanceof GuardRule.Floor floor) {
                    found.add(new Pass(0, 0, floor, heard == others));
                } else if (ruling instanceof GuardRule.Fence(long term)
                        && term <= LAST_TERM
                        && ruling(fence(world, heard, (int) term), id, heard, term, allHaveStarted)
                                instanceof GuardRule.Floor floor) {
                    found.add(new Pass(heard, (int) term, floor, heard == others));
                }
            }
        }
        return found;
    }

    /** An empty log may list no seats, and then Ratis stays in its term. */
    private static World fence(World world, int some, int term) {
        return world.withAll(some, node -> node.log == EMPTY ? node : node.inTerm(term, false));
    }

    private GuardRule.Ruling ruling(World world, int id, int heard, long fence, boolean allHaveStarted) {
        return rulings.computeIfAbsent(view(world, id, heard | 1 << id, fence, allHaveStarted), _ -> {
            var reports = new HashMap<Integer, GuardReport>();
            IntStream.range(0, count)
                    .filter(other -> has(heard, other))
                    .forEach(other -> reports.put(other, report(world, other, allHaveStarted)));
            var round = new GuardRule(report(world, id, true), reports, Set.of(), fence);
            return rule.apply(round, round.seating().orElse(script.getFirst()));
        });
    }

    private View view(World world, int id, int some, long fence, boolean allHaveStarted) {
        long reports = 0;
        for (int node = 0; node < count; node++) {
            reports =
                    257 * reports + (has(some, node) ? 1 + world.nodes.get(node).reportCode() : 0);
        }
        return new View(id, reports, fence, allHaveStarted);
    }

    private GuardReport report(World world, int id, boolean hasStarted) {
        var node = world.nodes.get(id);
        return new GuardReport(
                id,
                node.term,
                place(node.log),
                node.log == EMPTY ? new Seating(-1, List.of(), List.of()) : script.get(node.log),
                node.landmark == 0 ? Landmark.NONE : new Landmark(place(node.landmark), List.of()),
                Acquaintance.UNKNOWN,
                false,
                !hasStarted && node.counts(),
                !hasStarted && node.stage == Stage.LEADS);
    }

    private static Place place(int log) {
        return log == EMPTY ? Place.NOWHERE : new Place(log == 0 ? FIRST_TERM : AUTHORS_TERM, log);
    }

    /** Worlds count as one if they differ only in the order of like nodes, or in acknowledgements that can commit nothing. */
    private void reach(World world) {
        var nodes = world.nodes.toArray(Node[]::new);
        int spent = authorLeads(world) || counters != Counters.LEADER ? world.committed : UNBOUNDED;
        for (int id = 0; id < count; id++) {
            var node =
                    nodes[id].acked == 0 || nodes[id].acked > spent ? nodes[id] : nodes[id].holding(nodes[id].log, 0);
            int place = id;
            for (; place > 0 && kinds[place - 1] == kinds[id] && nodes[place - 1].code() > node.code(); place--) {
                nodes[place] = nodes[place - 1];
            }
            nodes[place] = node;
        }
        long[] halves = {0, (world.termsWon * 4L + world.committed) * 4 + world.shortest};
        for (int id = 0; id < count; id++) {
            halves[id % 2] = halves[id % 2] << 16 | nodes[id].code();
        }
        if (seen.add(new Key(halves[0], halves[1]))) {
            open.add(new Story(
                    new World(Arrays.asList(nodes), world.committed, world.shortest, world.termsWon), present));
        }
    }

    private Seating seatingOf(Node node) {
        return script.get(Math.max(0, node.log));
    }

    private boolean isLeastQuorum(Seating seating, int voters, int candidate) {
        return isQuorum(seating, voters)
                && set(node -> node != candidate && has(voters, node) && isQuorum(seating, voters & ~(1 << node))) == 0;
    }

    private static boolean isQuorum(Seating seating, int some) {
        for (var seats : seating.electorates()) {
            int among = 0;
            for (var seat : seats) {
                among += has(some, seat.node()) ? 1 : 0;
            }
            if (2 * among <= seats.size()) {
                return false;
            }
        }
        return true;
    }

    private int set(IntPredicate which) {
        int some = 0;
        for (int node = 0; node < count; node++) {
            some |= which.test(node) ? 1 << node : 0;
        }
        return some;
    }

    private static boolean has(int some, int node) {
        return (some >> node & 1) == 1;
    }
}
