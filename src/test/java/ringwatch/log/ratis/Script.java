package ringwatch.log.ratis;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.ProtoUtils;
import ringwatch.config.ClusterConfig;

/** Sends one member's messages by hand, for the orders of arrival that a live cluster only hits by chance. */
final class Script implements AutoCloseable {
    private static final AppendEntriesReplyProto REFUSED = AppendEntriesReplyProto.newBuilder()
            .setResult(AppendResult.NOT_LEADER)
            .build();

    private final ManagedChannel channel;
    private final RaftRpcRequestProto header;
    private final Map<Long, CompletableFuture<AppendEntriesReplyProto>> replies = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final StreamObserver<AppendEntriesRequestProto> stream;

    Script(ClusterConfig config, int from, int to) {
        var target = config.members().get(to);
        channel = NettyChannelBuilder.forAddress(target.host(), target.logPort())
                .proxyDetector(_ -> null)
                .usePlaintext()
                .build();
        header = RaftRpcRequestProto.newBuilder()
                .setRequestorId(Seat.id(from).toByteString())
                .setReplyId(Seat.id(to).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(config.id())))
                .build();
        stream = RaftServerProtocolServiceGrpc.newStub(channel).appendEntries(new StreamObserver<>() {
            @Override
            public void onNext(AppendEntriesReplyProto reply) {
                replies.get(reply.getServerReply().getCallId()).complete(reply);
            }

            @Override
            public void onError(Throwable refusal) {
                onCompleted();
            }

            @Override
            public void onCompleted() {
                ended.complete(null);
            }
        });
    }

    /** Sends the entry that follows a place, and completes with whether it was acknowledged. */
    CompletableFuture<Boolean> append(long term, Place previous) {
        return call(AppendEntriesRequestProto.newBuilder()
                        .setLeaderTerm(term)
                        .setPreviousLog(proto(previous))
                        .addEntries(LogProtoUtils.toLogEntryProto(0, term, previous.index() + 1)))
                .thenApply(
                        reply -> reply.getResult() == AppendResult.SUCCESS && reply.getMatchIndex() > previous.index());
    }

    /** Returns once the member has taken in all that was sent before, synced or not. */
    boolean heartbeat(long term) {
        return send(AppendEntriesRequestProto.newBuilder().setLeaderTerm(term)).join();
    }

    boolean winsVote(long term, Place last) {
        var request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(header)
                .setCandidateTerm(term)
                .setCandidateLastEntry(proto(last))
                .build();
        try {
            return RaftServerProtocolServiceGrpc.newBlockingStub(channel)
                    .requestVote(request)
                    .getServerReply()
                    .getSuccess();
        } catch (StatusRuntimeException refused) {
            return false;
        }
    }

    /** Where the member wants the entries from, when a leader's log has this place. */
    long asksFrom(long term, Place previous) {
        return call(AppendEntriesRequestProto.newBuilder().setLeaderTerm(term).setPreviousLog(proto(previous)))
                .join()
                .getNextIndex();
    }

    private CompletableFuture<Boolean> send(AppendEntriesRequestProto.Builder request) {
        return call(request).thenApply(reply -> reply.getResult() == AppendResult.SUCCESS);
    }

    private CompletableFuture<AppendEntriesReplyProto> call(AppendEntriesRequestProto.Builder request) {
        long call = replies.size();
        var reply = new CompletableFuture<AppendEntriesReplyProto>().orTimeout(30, TimeUnit.SECONDS);
        var _ = ended.thenRun(() -> reply.complete(REFUSED));
        replies.put(call, reply);
        stream.onNext(
                request.setServerRequest(header.toBuilder().setCallId(call)).build());
        return reply;
    }

    private static TermIndexProto proto(Place place) {
        return TermIndex.valueOf(place.term(), place.index()).toProto();
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
