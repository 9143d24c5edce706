package ringwatch.log.ratis;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import ringwatch.files.Folders;

/**
 * Every message from another member passes here on its way into Ratis.
 *
 * <p>Ratis checks the term of an append under its lock but adds the entries after releasing it. A vote in between would
 * be cast without them, and the old leader would still get its acknowledgement. So all that changes the log or reads its
 * end takes one lock here. Nothing holds it while waiting for entries to be synced.
 */
final class Inbox {
    /** A member that has restarted knows of no commit, and must not ask for the whole log again. */
    static final int LONGEST_STEP_BACK = 64;

    /** A leader whose first entry does not commit appends nothing more, yet its heartbeats would keep it in place for good. */
    private static final long LONGEST_START_MILLIS = 5_000;

    private final Context context;
    private final Gate gate;
    private final TrimPoint trimPoint;
    private final RaftServer server;
    private final Object order = new Object();

    /** Guarded by {@link #order}. */
    private CompletableFuture<?> lastAppend = CompletableFuture.completedFuture(null);

    Inbox(Context context, Gate gate, TrimPoint trimPoint, RaftServer server) {
        this.context = context;
        this.gate = gate;
        this.trimPoint = trimPoint;
        this.server = server;
    }

    /** The server as the network sees it. Ratis's calls for clients and administrators are not on offer. */
    RaftServer asServer() {
        return (RaftServer) Proxy.newProxyInstance(
                RaftServer.class.getClassLoader(),
                new Class<?>[] {RaftServer.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getId" -> Seat.id(context.node());
                    case "getProperties" -> server.getProperties();
                    case "appendEntriesAsync" -> append((AppendEntriesRequestProto) arguments[0]);
                    case "requestVote" -> vote((RequestVoteRequestProto) arguments[0]);
                    case "installSnapshot" -> install((InstallSnapshotRequestProto) arguments[0]);
                    case "startLeaderElection" -> takeLead((StartLeaderElectionRequestProto) arguments[0]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto sent) throws IOException {
        hear(sent.getServerRequest());
        gate.admitLeader(sent.getLeaderTerm(), division().getInfo().getCurrentTerm());
        if (sent.getEntriesCount() > 0 && context.vigil().shuns(sent.getLeaderTerm(), System.nanoTime())) {
            throw new RaftException("This member backs another for the lead");
        }
        context.vigil().onAppend(sent.getLeaderTerm(), sent.getLeaderCommit(), System.nanoTime());
        var request = withProvenCommit(sent);
        var reply = request.getEntriesCount() == 0 ? submit(request) : appendInOrder(request);
        var log = division().getRaftLog();
        return reply.thenApply(answer -> pastDisputedEntries(log, request, onlySynced(log, answer)))
                .whenComplete((_, failure) -> {
                    stopIfDiskFailed(failure);
                    context.changed().run();
                });
    }

    /**
     * After it has cut off disputed entries, Ratis takes their replacements for synced as soon as they are buffered. The
     * last message in the queue does wait for the disk, and its reply covers the others.
     */
    private static AppendEntriesReplyProto onlySynced(RaftLog log, AppendEntriesReplyProto reply) {
        return reply.toBuilder()
                .setMatchIndex(Math.min(reply.getMatchIndex(), log.getFlushIndex()))
                .build();
    }

    /**
     * Where two logs differ, Ratis goes back by one entry for each round trip, and soon pauses between the trips. A leader
     * that was cut off leaves dozens of such entries. The logs are sure to agree through this member's last commit.
     */
    private static AppendEntriesReplyProto pastDisputedEntries(
            RaftLog log, AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
        long next = reply.getNextIndex();
        if (reply.getResult() != AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                || next != request.getPreviousLog().getIndex()
                || next >= log.getNextIndex()) {
            return reply;
        }
        return reply.toBuilder()
                .setNextIndex(Math.min(next, Math.max(reply.getFollowerCommit() + 1, next - LONGEST_STEP_BACK)))
                .build();
    }

    /** Ratis acknowledges a resent entry at once, though its first copy may still be waiting for the disk. */
    private CompletableFuture<AppendEntriesReplyProto> appendInOrder(AppendEntriesRequestProto request)
            throws IOException {
        synchronized (order) {
            var reply = submit(request).thenCombine(lastAppend, (own, _) -> own);
            lastAppend = reply.exceptionally(_ -> null);
            return reply;
        }
    }

    /** The server's method of the same name goes through another thread and back. */
    private CompletableFuture<AppendEntriesReplyProto> submit(AppendEntriesRequestProto request) throws IOException {
        return ((RaftServerAsynchronousProtocol) division()).appendEntriesAsync(request);
    }

    /** Given no previous entry, Ratis commits one entry more than the request shows to be the leader's. */
    private static AppendEntriesRequestProto withProvenCommit(AppendEntriesRequestProto request) {
        return request.hasPreviousLog()
                ? request
                : request.toBuilder()
                        .setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1L))
                        .build();
    }

    private RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
        hear(request.getServerRequest());
        gate.admitVote(request);
        return voteInOrder(request);
    }

    private RequestVoteReplyProto voteInOrder(RequestVoteRequestProto request) throws IOException {
        synchronized (order) {
            try {
                return server.requestVote(request);
            } catch (IOException e) {
                stopIfDiskFailed(e);
                throw e;
            }
        }
    }

    private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request) throws IOException {
        hear(request.getServerRequest());
        gate.admitLeader(request.getLeaderTerm(), division().getInfo().getCurrentTerm());
        synchronized (trimPoint) {
            synchronized (order) {
                // Ratis would drop the writes that are still queued, and leave their replies hanging.
                if (!lastAppend.isDone()) {
                    throw new RaftException("Still syncing earlier entries");
                }
                var reply = server.installSnapshot(request);
                try {
                    Folders.force(context.folder().group());
                    Folders.force(context.folder().segments());
                    trimPoint.load();
                } catch (IOException e) {
                    context.fatal().accept(e);
                    throw e;
                }
                return reply;
            }
        }
    }

    private StartLeaderElectionReplyProto takeLead(StartLeaderElectionRequestProto request) throws IOException {
        hear(request.getServerRequest());
        return startElection(request);
    }

    private StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        gate.admitHandOver();
        synchronized (order) {
            return server.startLeaderElection(request);
        }
    }

    /** Starts an election as if the leader had asked for it, unless a term later than the entry's has begun. */
    boolean stand(Place last) throws IOException {
        var leader = Objects.requireNonNullElse(division().getInfo().getLeaderId(), Seat.id(context.node()));
        return startElection(StartLeaderElectionRequestProto.newBuilder()
                        .setServerRequest(headerFrom(leader))
                        .setLeaderLastEntry(
                                TermIndexProto.newBuilder().setTerm(last.term()).setIndex(last.index()))
                        .build())
                .getServerReply()
                .getSuccess();
    }

    boolean isCandidate() throws IOException {
        return division().getInfo().isCandidate();
    }

    boolean leadsWell(Peers.Hail hail) throws IOException {
        hear(hail.from());
        var division = division();
        var info = division.getInfo();
        return info.isLeader()
                && (info.isLeaderReady() || info.getRoleInfoProto().getRoleElapsedTimeMs() < LONGEST_START_MILLIS)
                && GatedRpc.of(division).onThreeOthers()
                        <= division.getRaftLog().getFlushIndex();
    }

    /** Of two with the same log, only the lower id is backed. */
    boolean backs(Peers.Bid bid) throws IOException {
        hear(bid.from());
        var division = division();
        var last = Replica.last(division);
        return gate.counts()
                && division.getInfo().getCurrentTerm() == bid.last().term()
                && (last.isBelow(bid.last()) || (last.equals(bid.last()) && bid.from() < context.node()))
                && context.vigil().back(bid.from(), System.nanoTime());
    }

    /** Answers another member's guard. */
    Report answer(Peers.Question question) throws IOException {
        hear(question.from());
        if (gate.counts()) {
            moveToTerm(question.fence());
        }
        return report();
    }

    Report report() throws IOException {
        var division = division();
        boolean founder = context.founding().permitted();
        boolean counts = gate.counts();
        synchronized (order) {
            // Ratis changes term and role under this lock.
            synchronized (division) {
                var info = division.getInfo();
                return new Report(
                        context.node(),
                        info.getCurrentTerm(),
                        Replica.last(division),
                        Seating.of(division.getRaftConf()),
                        founder,
                        counts,
                        info.isLeader());
            }
        }
    }

    /** Ratis's only way in from outside is a request for a vote. This one is from a candidate with no log, so it fails. */
    void moveToTerm(long term) throws IOException {
        var division = division();
        if (division.getInfo().getCurrentTerm() < term
                && division.getInfo().getLifeCycleState().isRunning()) {
            voteInOrder(RequestVoteRequestProto.newBuilder()
                    .setServerRequest(headerFrom(Seat.id(context.node())))
                    .setCandidateTerm(term)
                    .setCandidateLastEntry(TermIndexProto.newBuilder().setIndex(-1))
                    .build());
        }
    }

    /** Trims through an entry that Ratis has applied, unless the leader's trim point has come first. */
    void trim(long index) throws IOException {
        synchronized (trimPoint) {
            var log = division().getRaftLog();
            var entry = log.getTermIndex(index);
            var point = trimPoint.getLatestSnapshot();
            if (entry != null && (point == null || point.getIndex() < index)) {
                Folders.force(context.folder().segments());
                trimPoint.advance(Place.of(entry));
                log.updateSnapshotIndex(index);
                var _ = log.purge(index).whenComplete((_, failure) -> stopIfDiskFailed(failure));
            }
        }
    }

    private RaftRpcRequestProto.Builder headerFrom(RaftPeerId sender) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(sender.toByteString())
                .setReplyId(Seat.id(context.node()).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(context.group()));
    }

    private RaftServer.Division division() throws IOException {
        return server.getDivision(context.group());
    }

    private void hear(RaftRpcRequestProto request) throws RaftException {
        hear(Seat.node(RaftPeerId.valueOf(request.getRequestorId())));
    }

    private void hear(int node) throws RaftException {
        if (!context.hazards().hears(node)) {
            throw new RaftException("Cut off from node " + node);
        }
    }

    /** Ratis's refusals have a type of their own. Any other I/O error here comes from a file. */
    private void stopIfDiskFailed(@Nullable Throwable failure) {
        var cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof IOException && !(cause instanceof RaftException)) {
            context.fatal().accept(cause);
        }
    }
}
