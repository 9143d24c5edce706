package ringwatch.cluster.log.ratis;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import ringwatch.base.config.ClusterConfig;

/**
 * Who holds the seats, as one member's log has it.
 *
 * @param index of the entry that says so; -1 for the seats that the cluster was created with
 * @param previous the seats before, while a move is under way and both sets must agree; otherwise empty
 */
record Seating(long index, List<Seat> current, List<Seat> previous) {
    static Seating first(ClusterConfig config) {
        return new Seating(-1, Seat.of(config.firstSeats()), List.of());
    }

    static Seating of(RaftConfiguration configuration) {
        return new Seating(
                configuration.getLogEntryIndex(),
                seats(configuration.getCurrentPeers()),
                seats(configuration.getPreviousPeers()));
    }

    private static List<Seat> seats(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(Seat::of)
                .sorted(Comparator.comparingInt(Seat::node))
                .toList();
    }

    static int majorityOf(Collection<?> seats) {
        return seats.size() / 2 + 1;
    }

    /** The sets in each of which a commit or an election needs a majority. */
    List<List<Seat>> electorates() {
        return previous.isEmpty() ? List.of(current) : List.of(current, previous);
    }

    List<Seat> everyone() {
        return Stream.concat(current.stream(), previous.stream()).distinct().toList();
    }

    boolean isEndingFor(int node) {
        return Seat.among(previous, node) && !Seat.among(current, node);
    }

    boolean holds(int node) {
        return Seat.among(current, node) || Seat.among(previous, node);
    }
}
