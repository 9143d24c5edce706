package ringwatch.sim;

import static ringwatch.cluster.log.ReplicatedLog.NOBODY;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.log.ReplicatedLog.Entries;
import ringwatch.cluster.log.ReplicatedLog.Entry;

/**
 * The replicated log, as awkward as its interface allows. It runs no consensus: it keeps the one true list of committed
 * entries, and uses its view of the whole cluster to decide when a real log could have added to it.
 */
final class SimulatedLog {
    private static final long HEARTBEAT_NANOS = Nanos.millis(25);

    /** The share of proposals that a leader drops. */
    double loss;

    /** How long the log is without a leader when one passes the lead on, beyond the wait for the next beat. */
    long handOverNanos;

    /** Cuts in the network spare the log's own port. */
    boolean ignoresCuts;

    /** No seat moves, whatever the leader is told. */
    boolean holdsSeats;

    /** In this term the leader keeps its followers, and commits nothing. */
    long stuckTerm = -1;

    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final Consumer<Entry> witness;
    private final List<LogMember> members = new ArrayList<>();
    private final NavigableMap<Long, Entry> committed = new TreeMap<>();

    /** The present term's proposals that are on their way, and how many of them have had the time to commit. */
    private final ArrayDeque<byte[]> proposed = new ArrayDeque<>();

    private int ripe;
    private final Set<Integer> lost = new HashSet<>();
    private List<Integer> seats;
    private int leader = NOBODY;
    private long term;
    private long lastIndex;
    private long electionDueNanos;
    private long deposedIn = -1;
    private int heir = NOBODY;

    SimulatedLog(Scheduler scheduler, SimulatedNetwork network, List<Integer> seats, Consumer<Entry> witness) {
        // A log is founded on five, whoever is named.
        this.seats = seats.subList(0, ClusterConfig.LOG_SEATS);
        this.scheduler = scheduler;
        this.network = network;
        this.witness = witness;
        scheduler.every(HEARTBEAT_NANOS, this::beat);
    }

    LogMember join(Host host) {
        members.add(new LogMember(scheduler, this, host));
        return members.getLast();
    }

    /** The node that led last. It may be dead. */
    int leader() {
        return leader;
    }

    long term() {
        return term;
    }

    long lastIndex() {
        return lastIndex;
    }

    List<Integer> seats() {
        return seats;
    }

    boolean isSeated(LogMember member) {
        return seats.contains(member.host.id);
    }

    long electionNanos() {
        return scheduler.between(Nanos.millis(150), Nanos.millis(300));
    }

    /** A leader of an earlier term takes the entry too, and nothing comes of it. */
    void propose(LogMember from, byte[] entry) {
        if (leads(from) && term != stuckTerm && !scheduler.chance(loss)) {
            proposed.add(entry);
            long proposedIn = term;
            long acknowledgedNanos = scheduler.now()
                    + 2 * network.delayNanos()
                    + network.extraNanos(leader)
                    + from.host.drive.syncNanos
                    + 2 * network.farNanos();
            scheduler.at(from.host.processor.endOf(acknowledgedNanos, 0), () -> {
                if (term == proposedIn) {
                    ripe++;
                    commitRipe();
                }
            });
        }
    }

    Entries read(long after, long known, int maxBytes) {
        var entries = new ArrayList<Entry>();
        long bytes = 0;
        for (var entry :
                committed.subMap(after, false, Math.max(after, known), true).values()) {
            if (bytes >= maxBytes) {
                return new Entries(entries, entries.getLast().index());
            }
            entries.add(entry);
            bytes += entry.bytes().length;
        }
        return new Entries(entries, Math.max(after, known));
    }

    /** Makes the leader step down if it hears the request, so that the next beat elects another: the successor, if it can. */
    void handOver(LogMember asker, int successor) {
        var head = members.get(Math.max(0, leader));
        boolean isHeard = successor == NOBODY
                ? asker.equals(head)
                : asker.term == term && reaches(asker, head) && reaches(head, members.get(successor));
        if (isHeard && leads(head)) {
            head.leader = NOBODY;
            electionDueNanos = scheduler.now() + handOverNanos;
            deposedIn = term;
            heir = successor;
        }
    }

    void declareLost(int node) {
        lost.add(node);
    }

    /** By an operator, and not ready since. */
    Set<Integer> declaredLost() {
        return lost;
    }

    List<Integer> unheardBy(LogMember member) {
        return seats.stream()
                .filter(seat -> !lost.contains(seat) && !reaches(member, members.get(seat)))
                .toList();
    }

    private void beat() {
        lost.removeIf(node -> members.get(node).host.isReady());
        members.forEach(this::guard);
        if (hasQuorum()) {
            electionDueNanos = scheduler.now() + electionNanos();
            moveSeats();
            commitRipe();
            spread();
        } else if (scheduler.now() >= electionDueNanos) {
            elect();
        }
        members.forEach(this::doubtLeader);
    }

    /** A member that has started votes only once the silent members, with two that have just started, are no majority. */
    private void guard(LogMember member) {
        if (!member.guarded && member.isRunning() && scheduler.now() >= member.guardedAfterNanos) {
            long heard = seats.stream()
                    .filter(seat -> reaches(member, members.get(seat)))
                    .count();
            long doubtful = seats.size() - heard + Math.min(2, heard - votesFor(member));
            member.guarded = unheardBy(member).isEmpty() || !isMajority(doubtful, seats);
        }
    }

    /** An old leader goes on believing in itself for a while, and a frozen one for as long as it is frozen. */
    private void doubtLeader(LogMember member) {
        if (member.leader != NOBODY
                && member.isRunning()
                && scheduler.now() - member.heardNanos > Nanos.millis(300)
                && scheduler.chance(0.3)) {
            member.leader = NOBODY;
            member.changed();
        }
    }

    private void elect() {
        var candidates = seats.stream().map(members::get).filter(this::canWin).toList();
        if (candidates.isEmpty()) {
            return;
        } else if (deposedIn == term && heir != NOBODY && candidates.contains(members.get(heir))) {
            candidates = List.of(members.get(heir));
        } else if (deposedIn == term && candidates.size() > 1) {
            candidates = candidates.stream()
                    .filter(member -> member.host.id != leader)
                    .toList();
        }
        var winner = scheduler.pick(candidates);
        for (long kept = scheduler.between(0, proposed.size()); kept > 0; kept--) {
            commit(proposed.remove());
        }
        proposed.clear();
        ripe = 0;
        term += scheduler.between(1, 2);
        lastIndex++;
        leader = winner.host.id;
        scheduler.trace("leader", leader + " in term " + term);
        tell(winner, term, leader, lastIndex, winner.floor);
    }

    /** A member that lacks what a voter has trimmed is too far behind to win. */
    private boolean canWin(LogMember member) {
        return member.guarded
                && isMajority(votesFor(member), seats)
                && seats.stream()
                        .map(members::get)
                        .noneMatch(voter -> voter.guarded && reaches(member, voter) && voter.floor > member.known);
    }

    private void moveSeats() {
        var head = members.get(leader);
        // It keeps four seats, whoever is named.
        var wish = Stream.concat(head.wish.stream(), seats.stream())
                .distinct()
                .limit(Math.max(ClusterConfig.FEWEST_SEATS, head.wish.size()))
                .sorted()
                .toList();
        boolean allAreReady = wish.stream()
                .filter(seat -> !seats.contains(seat))
                .map(members::get)
                .allMatch(
                        member -> reaches(head, member) && !member.takesNoSeat && member.wish.contains(member.host.id));
        long voters = wish.stream()
                .map(members::get)
                .filter(member -> member.guarded && reaches(head, member))
                .count();
        if (!holdsSeats
                && head.wishTerm == term
                && isMajority(voters, wish)
                && !head.wish.isEmpty()
                && !wish.equals(seats)
                && allAreReady
                && scheduler.chance(0.3)) {
            var before = seats;
            seats = wish;
            lastIndex += 2;
            scheduler.trace("seats", seats);
            for (var member : members) {
                if (before.contains(member.host.id) && !isSeated(member) && reaches(head, member)) {
                    member.seated = false;
                    member.leader = NOBODY;
                    member.changed();
                }
            }
        }
    }

    private void commitRipe() {
        if (ripe > 0 && hasQuorum()) {
            for (; ripe > 0; ripe--) {
                commit(proposed.remove());
            }
            spread();
        }
    }

    private void commit(byte[] bytes) {
        var entry = new Entry(++lastIndex, term, bytes);
        committed.put(entry.index(), entry);
        lastIndex += scheduler.chance(0.2) ? 1 : 0;
        scheduler.note(Arrays.hashCode(bytes));
        witness.accept(entry);
    }

    private void spread() {
        var head = members.get(leader);
        long inTerm = term;
        long through = lastIndex;
        for (int seat : seats) {
            var member = members.get(seat);
            if (!reaches(head, member) || !member.guarded) {
                continue;
            }
            member.heardNanos = scheduler.now();
            if (member.known < through || member.leader != leader || !member.caughtUp) {
                var process = member.host.machine();
                long delay =
                        member.equals(head) ? 0 : network.delayNanos() + network.extraNanos(leader) + member.lagNanos;
                scheduler.after(delay + (network.isFar(leader, seat) ? network.farNanos() : 0), () -> {
                    if (process.isRunning()
                            && inTerm >= member.term
                            && isSeated(member)
                            && head.term == inTerm
                            && head.leader == head.host.id) {
                        tell(member, inTerm, head.host.id, through, head.floor);
                    }
                });
            }
        }
    }

    private void tell(LogMember member, long inTerm, int head, long through, long headFloor) {
        member.floor = member.known < headFloor ? headFloor : member.floor;
        member.known = Math.max(member.known, Math.max(through, member.floor));
        member.term = inTerm;
        member.leader = head;
        member.seated = true;
        member.caughtUp = true;
        member.heardNanos = scheduler.now();
        member.changed();
    }

    private boolean leads(LogMember member) {
        return member.host.id == leader && member.leader == leader && member.term == term;
    }

    private boolean hasQuorum() {
        return leader != NOBODY && leads(members.get(leader)) && isMajority(votesFor(members.get(leader)), seats);
    }

    private static boolean isMajority(long count, List<Integer> among) {
        return 2 * count > among.size();
    }

    private int votesFor(LogMember member) {
        int votes = 0;
        for (int seat : seats) {
            votes += members.get(seat).guarded && reaches(member, members.get(seat)) ? 1 : 0;
        }
        return votes;
    }

    private boolean reaches(LogMember one, LogMember other) {
        return one.isRunning() && other.isRunning() && (ignoresCuts || network.joins(one.host.id, other.host.id));
    }
}
