package ringwatch.cluster.log.ratis;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.wire.Formats;

/** Sends one member's messages by hand, for the orders of arrival that a live cluster only hits by chance. */
final class Script implements AutoCloseable {
    private final LogLoop loop;
    private final Link link;
    private final RaftRpcRequestProto header;
    private final List<Seat> everyone;

    Script(ClusterConfig config, int from, int to) {
        this(config, from, to, Formats.WRITTEN);
    }

    Script(ClusterConfig config, int from, int to, @Nullable Formats formats) {
        loop = new LogLoop(failure -> {
            throw new AssertionError(failure);
        });
        var hello = new Message.Hello(config.id().toString(), from, to, formats);
        everyone = Seat.of(config.members());
        link = new Link(loop, everyone.get(to), hello, Optional.empty());
        header = RaftRpcRequestProto.newBuilder()
                .setRequestorId(Seat.id(from).toByteString())
                .setReplyId(Seat.id(to).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(config.id())))
                .build();
    }

    /** Sends the entry that follows a place, and completes with whether it was acknowledged. */
    CompletableFuture<Boolean> append(long term, Place previous) {
        var entry = LogProtoUtils.toLogEntryProto(0, term, previous.index() + 1);
        return call(after(term, previous), entry)
                .thenApply(answer -> answer instanceof Message.Holds(long through) && through >= entry.getIndex());
    }

    /** Sends a proposal, which may be of an earlier term than its sender. Completes once it is synced or refused. */
    CompletableFuture<Message> append(long term, Place previous, long entryTerm, String text) {
        var entry = LogEntryProto.newBuilder()
                .setTerm(entryTerm)
                .setIndex(previous.index() + 1)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(ClientId.randomId().toByteString())
                        .setLogData(ByteString.copyFromUtf8(text)));
        return call(after(term, previous), entry.build());
    }

    /** Returns once the member has taken in all that was sent before, synced or not. */
    boolean heartbeat(long term) {
        return call(after(term, Place.NOWHERE)).join() instanceof Message.Holds;
    }

    /** How far the member says that it has synced, when a leader's log has this place. */
    long holdsThrough(long term, Place previous) {
        return ((Message.Holds) call(after(term, previous)).join()).through();
    }

    /** Where the member wants the entries from, when a leader's log has this place. */
    long asksFrom(long term, Place previous) {
        return ((Message.Differs) call(after(term, previous)).join()).tryFrom();
    }

    boolean isAnswered() {
        return call(new Message.Ping()).join() instanceof Message.Answer;
    }

    void commit(Place entry) {
        commit(entry.term(), entry);
    }

    void commit(long term, Place entry) {
        call(new Message.Commit(term, entry.index(), entry, false)).join();
    }

    void tellSynced(Place through, long incarnation) {
        call(new Message.Synced(through, incarnation)).join();
    }

    /** Returns whether the member stands. */
    boolean handOver(Place last) {
        return call(new Message.Stand(last)).join().equals(new Message.Answer(true));
    }

    /** Sends a trim point, which comes with the seats that the sender knows. */
    void install(long term, Place point, List<Integer> seats) {
        var seating = RaftConfigurationProto.newBuilder();
        seats.forEach(node -> seating.addPeers(everyone.get(node).peer().getRaftPeerProto()));
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(header)
                .setLeaderTerm(term)
                .setSnapshotChunk(SnapshotChunkProto.newBuilder()
                        .setTermIndex(point.toTermIndex().toProto()))
                .setLastRaftConfigurationLogEntryProto(LogEntryProto.newBuilder()
                        .setTerm(point.term())
                        .setIndex(point.index())
                        .setConfigurationEntry(seating));
        call(new Message.Install(request.build().toByteArray())).join();
    }

    /** Who holds the seats, as the member's log has it. */
    List<Integer> seats() {
        var report = ((Message.Reported)
                        call(new Message.Ask(0, Acquaintance.NOBODY)).join())
                .report();
        return report.seating().current().stream().map(Seat::node).toList();
    }

    boolean winsVote(long term, Place last) {
        return wins(false, term, last);
    }

    void askForPreVote(Place last) {
        var _ = wins(true, last.term(), last);
    }

    /** Asks the member to pass the request on to a voter. */
    boolean winsVoteOf(int voter, long term, Place last) {
        var request = voteRequest(term, last)
                .setServerRequest(header.toBuilder().setReplyId(Seat.id(voter).toByteString()));
        return isGranted(new Message.PassOn(request.build().toByteArray()));
    }

    private boolean wins(boolean preVote, long term, Place last) {
        return isGranted(new Message.Vote(
                voteRequest(term, last).setPreVote(preVote).build().toByteArray()));
    }

    private RequestVoteRequestProto.Builder voteRequest(long term, Place last) {
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(header)
                .setCandidateTerm(term)
                .setCandidateLastEntry(last.toTermIndex().toProto());
    }

    private boolean isGranted(Message request) {
        try {
            return call(request).join() instanceof Message.Vote(var reply)
                    && RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess();
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Message after(long term, Place previous) {
        return new Message.Append(previous, new Message.Commit(term, -1, Place.NOWHERE, false), false);
    }

    private CompletableFuture<Message> call(Message message, LogEntryProto... entries) {
        return CompletableFuture.completedFuture(message)
                .thenComposeAsync(call -> link.call(call, List.of(entries)), loop)
                .orTimeout(30, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        loop.close();
    }
}
