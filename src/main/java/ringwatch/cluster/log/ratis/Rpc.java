package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Our transport as Ratis sees it, with the {@link Inbox} in front of what comes in and the {@link Gate} on what goes out. */
final class Rpc implements RaftServerRpc {
    /**
     * An election that was begun out of turn has no pre-vote. If Ratis's own time ran out it would begin the next term at
     * once, and so on for as long as the member is cut off. With refusals just before that, it becomes a follower again.
     */
    private static final Duration OUT_OF_TURN_PATIENCE = Settings.ELECTION_MIN.minusMillis(20);

    private final Timers timers;
    private final Gate gate;
    private final Inbox inbox;
    private final Appenders appenders;
    private final Port port;
    private final InetSocketAddress address;
    private final Map<RaftPeerId, Seat> seats = new ConcurrentHashMap<>();

    /** Ratis makes its transport from a class name, and hands it the parameters that the server was built with. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(name(), Factory.class);
        }
    }

    record Factory(Context context, Seat self, Gate gate, MemberLinks peers, TrimPoint trimPoint)
            implements ServerFactory {
        Parameters asParameters() {
            var parameters = new Parameters();
            parameters.put(getRpcType().name(), this, Factory.class);
            return parameters;
        }

        @Override
        public RpcType getRpcType() {
            return new Type();
        }

        @Override
        public RaftServerRpc newRaftServerRpc(RaftServer server) {
            return new Rpc(context, self, gate, peers, new Inbox(context, gate, peers, trimPoint, server));
        }

        @Override
        public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
            if (!division.getInfo().isLeaderReady()) {
                Moves.keepBothSets(division, leader);
            }
            return new Appender(context, peers, of(division).appenders, division, leader, follower);
        }
    }

    private Rpc(Context context, Seat self, Gate gate, MemberLinks peers, Inbox inbox) {
        timers = context.timers();
        this.gate = gate;
        this.inbox = inbox;
        appenders = new Appenders(context);
        port = new Port(context, inbox::answer, peers::onGreeted);
        address = Port.addressOf(self, context);
    }

    static Rpc of(RaftServer.Division division) {
        return (Rpc) division.getRaftServer().getServerRpc();
    }

    Inbox inbox() {
        return inbox;
    }

    Appenders appenders() {
        return appenders;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        gate.admitVote(request);
        var patience = inbox.isOutOfTurn(request) ? timers.stretched(OUT_OF_TURN_PATIENCE) : Settings.CALL_TIMEOUT;
        var call = inbox.detour().ask(addressee(request.getServerRequest()), request, patience);
        var answer = Ballot.await(call, inbox::isCandidate);
        if (!(answer instanceof Message.Vote(var reply))) {
            throw new IOException(answer.toString());
        } else if (request.getPreVote() && inbox.givesWay()) {
            throw new IOException("This member gives way to another");
        }
        // Ratis would close a member that is told it has no seat. The guard finds that out, and keeps it ready for one.
        return RequestVoteReplyProto.parseFrom(reply).toBuilder()
                .setShouldShutdown(false)
                .build();
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request) {
        throw new UnsupportedOperationException("LeaderDuties passes the lead on");
    }

    private Seat addressee(RaftRpcRequestProto header) {
        return Objects.requireNonNull(seats.get(RaftPeerId.valueOf(header.getReplyId())));
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> added) {
        added.forEach(peer -> seats.put(peer.getId(), Seat.of(peer)));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("Appender sends the entries");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("Appender sends the trim point");
    }

    /** Links redial by themselves. */
    @Override
    public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return address;
    }

    @Override
    public void start() throws IOException {
        port.open(address);
    }

    @Override
    public void close() {
        port.close();
    }
}
