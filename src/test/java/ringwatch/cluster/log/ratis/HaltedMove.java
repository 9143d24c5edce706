package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static ringwatch.cluster.log.ratis.Members.FIVE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Real members in a move of seats, whose leader's entries reach a follower only when the test says so. Letters name the members:
 * {@code a} leads, {@code b} shares its site, and {@code f} and {@code g} began as spares.
 */
final class HaltedMove implements AutoCloseable {
    /** The leader's entries, in their order. */
    enum Entry {
        EARLIER,
        /** Committed just before the move, on as few disks as will do. */
        SAVED,
        BEGINNING,
        /** Proposed during the move. */
        LATE,
        END
    }

    final Members members;
    private final List<Integer> byLetter = new ArrayList<>();
    private final Map<Integer, Predicate<LogEntryProto>> arrivals = new HashMap<>();
    private final List<Integer> from;
    private final List<Integer> to;
    private final int leader;
    private final long settledThrough;

    /** Returns once the leader has written the move's beginning, which no other member has. */
    HaltedMove(Path root, String fromLetters, String toLetters, String holders) throws IOException {
        members = new Members(root, 7);
        byLetter.addAll(members.found());
        byLetter.addAll(List.of(5, 6));
        from = nodes(fromLetters);
        to = nodes(toLetters);
        members.start(everyone().stream().filter(node -> !FIVE.contains(node)).toList());
        members.moveSeats(from);
        members.stop(FIVE.stream().filter(node -> !everyone().contains(node)).toList());
        leader = byLetter.getFirst();
        keepTheLead();
        settledThrough = members.replica(leader).seating().index();
        everyone().forEach(node -> allow(node, nodes(holders).contains(node) ? Entry.SAVED : Entry.EARLIER));
        members.commit("saved", nodes(holders));
        members.await("the leader's disk is copied", this::photographsTheLeader);

        members.seat(to);
        members.await(
                "the move has begun",
                () -> !members.replica(leader).seating().previous().isEmpty());
        members.drop(followers(), everyone());
        members.log(leader).append("late".getBytes(UTF_8));
    }

    /** A busy machine may change the leader at any time. No other can win once its requests are lost. */
    private void keepTheLead() {
        var others = from.stream().filter(node -> node != leader).toList();
        members.commit("before", from);
        members.await("the first leader leads", () -> {
            members.heal();
            members.log(leader).handOver(leader);
            Members.pause(Settings.ELECTION_MIN.dividedBy(4));
            members.drop(others, from);
            return members.leaders(from).equals(List.of(leader));
        });
        members.commit("at rest", from);
    }

    /** An election renames a segment. */
    private boolean photographsTheLeader() {
        try {
            members.photograph(leader);
            return true;
        } catch (IOException renamed) {
            return false;
        }
    }

    List<Integer> nodes(String letters) {
        return letters.chars().mapToObj(letter -> byLetter.get(letter - 'a')).toList();
    }

    List<Integer> everyone() {
        return Stream.concat(from.stream(), to.stream()).distinct().toList();
    }

    List<Integer> staying() {
        return from.stream().filter(to::contains).toList();
    }

    private List<Integer> followers() {
        return everyone().stream().filter(node -> node != leader).toList();
    }

    /** Returns once the member has synced all that it may have, of what the leader has for it. */
    void deliver(char letter, Entry through) {
        int node = byLetter.get(letter - 'a');
        allow(node, through);
        var source = members.replica(leader);
        members.await(
                letter + " has " + through,
                () -> !source.seating().holds(node)
                        || ((through != Entry.END || source.seating().previous().isEmpty())
                                && !isOwed(node, members.replica(node).log().getFlushIndex() + 1)));
    }

    private boolean isOwed(int node, long index) {
        try {
            var next = members.replica(leader).log().get(index);
            return next != null && arrivals.get(node).test(next);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private void allow(int node, Entry through) {
        arrivals.put(node, entry -> kindOf(entry).compareTo(through) <= 0);
        members.letArrive(node, arrivals.get(node));
    }

    private Entry kindOf(LogEntryProto entry) {
        if (!entry.hasConfigurationEntry()) {
            return switch (entry.getStateMachineLogEntry().getLogData().toStringUtf8()) {
                case "saved" -> Entry.SAVED;
                case "late" -> Entry.LATE;
                default -> Entry.EARLIER;
            };
        } else if (entry.getIndex() <= settledThrough) {
            return Entry.EARLIER;
        }
        var seats = entry.getConfigurationEntry();
        if (seats.getOldPeersCount() > 0) {
            return Entry.BEGINNING;
        }
        var named = seats.getPeersList().stream()
                .map(peer -> Integer.parseInt(peer.getId().toStringUtf8()))
                .toList();
        return named.size() == to.size() && named.containsAll(to) ? Entry.END : Entry.EARLIER;
    }

    @Override
    public void close() {
        members.close();
    }
}
