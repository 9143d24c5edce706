package ringwatch.cluster.log.ratis;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.common.net.HostAndPort;
import ringwatch.base.model.Member;

/** A member of the log, and the host and port where it listens. */
record Seat(int node, String address) {
    static List<Seat> of(List<Member> members) {
        return members.stream()
                .map(member -> new Seat(
                        member.id(),
                        HostAndPort.fromParts(member.host(), member.logPort()).toString()))
                .toList();
    }

    static Seat of(RaftPeer peer) {
        return new Seat(node(peer.getId()), peer.getAddress());
    }

    static RaftPeerId id(int node) {
        return RaftPeerId.valueOf(Integer.toString(node));
    }

    static int node(RaftPeerId id) {
        return Integer.parseInt(id.toString());
    }

    static Optional<Seat> find(Collection<Seat> seats, int node) {
        return seats.stream().filter(seat -> seat.node == node).findFirst();
    }

    static boolean among(Collection<Seat> seats, int node) {
        return find(seats, node).isPresent();
    }

    String host() {
        return HostAndPort.fromString(address).getHost();
    }

    int port() {
        return HostAndPort.fromString(address).getPort();
    }

    RaftPeer peer() {
        return RaftPeer.newBuilder().setId(id(node)).setAddress(address).build();
    }
}
