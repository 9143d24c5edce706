package ringwatch.log.ratis;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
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
import org.apache.ratis.server.raftlog.RaftLog;
import ringwatch.config.ClusterConfig;

/** Ratis's gRPC transport, with the {@link Inbox} in front of what comes in and the {@link Gate} on what goes out. */
final class GatedRpc implements RaftServerRpc {
    private final Gate gate;
    private final Peers peers;
    private final Inbox inbox;
    private final GrpcServicesImpl grpc;
    private final Lines lines;
    private final Map<RaftPeerId, String> addresses = new ConcurrentHashMap<>();
    private final Map<RaftPeerId, Appender> appenders = new ConcurrentHashMap<>();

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

    record Factory(Context context, Gate gate, Peers peers, TrimPoint trimPoint) implements ServerFactory {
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
            return new GatedRpc(context, gate, peers, new Inbox(context, gate, trimPoint, server));
        }

        @Override
        public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
            of(division).lines.beforeStreamTo(follower.getId());
            var appender = new Appender(division, leader, follower, context.fatal());
            of(division).appenders.put(follower.getId(), appender);
            return appender;
        }
    }

    private GatedRpc(Context context, Gate gate, Peers peers, Inbox inbox) {
        this.gate = gate;
        this.peers = peers;
        this.inbox = inbox;
        var parameters = new Parameters();
        context.tls().ifPresent(tls -> GrpcConfigKeys.TLS.setConf(parameters, tls));
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters, (server, _) -> server.addService(peers.answeredBy(inbox)));
        grpc = (GrpcServicesImpl) new GrpcFactory(parameters).newRaftServerRpc(inbox.asServer());
        lines = new Lines(grpc.getProxies());
    }

    static GatedRpc of(RaftServer.Division division) {
        return (GatedRpc) division.getRaftServer().getServerRpc();
    }

    Inbox inbox() {
        return inbox;
    }

    GrpcServicesImpl grpc() {
        return grpc;
    }

    Lines lines() {
        return lines;
    }

    /** The members that this one is sending entries to, if it leads. */
    List<FollowerInfo> followers() {
        return appenders.values().stream()
                .filter(Appender::isRunning)
                .map(Appender::getFollower)
                .toList();
    }

    /** The last index that enough followers hold to commit it without the leader's disk, though Ratis never does. */
    long onThreeOthers() {
        return followers().stream()
                .map(FollowerInfo::getMatchIndex)
                .sorted(Comparator.reverseOrder())
                .skip(ClusterConfig.LOG_SEATS / 2)
                .findFirst()
                .orElse(RaftLog.INVALID_LOG_INDEX);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        gate.admitVote(request);
        var address =
                addresses.get(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
        var reply = Ballot.await(() -> peers.requestVote(Objects.requireNonNull(address), request), inbox::isCandidate);
        // Ratis would close a member that is told it has no seat. The guard finds that out, and keeps it ready for one.
        return reply.toBuilder().setShouldShutdown(false).build();
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> added) {
        added.forEach(peer -> addresses.put(peer.getId(), peer.getAddress()));
        grpc.addRaftPeers(added);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return grpc.startLeaderElection(request);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        return grpc.appendEntries(request);
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        return grpc.installSnapshot(request);
    }

    @Override
    public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {
        grpc.handleException(peer, e, reconnect);
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return grpc.getInetSocketAddress();
    }

    @Override
    public void start() throws IOException {
        grpc.start();
    }

    @Override
    public void close() throws IOException {
        grpc.close();
    }
}
