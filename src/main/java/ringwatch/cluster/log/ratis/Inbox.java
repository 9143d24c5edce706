package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.Folders;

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

    private static final Message YES = new Message.Answer(true);

    private final Context context;
    private final Gate gate;
    private final MemberLinks peers;
    private final TrimPoint trimPoint;
    private final RaftServer server;
    private final Rivals rivals;
    private final Holders holders;
    private @Nullable Seated lastSeen;
    private final Object order = new Object();

    /** Guarded by {@link #order}. */
    private CompletableFuture<?> lastAppend = CompletableFuture.completedFuture(null);

    /** The highest entry here that a leader has called committed. */
    private final AtomicLong committed = new AtomicLong(RaftLog.INVALID_LOG_INDEX);

    /** Whether the present election was begun without a pre-vote. */
    private volatile boolean outOfTurn;

    /** Guarded by the division. Null until it has been looked at. */
    private @Nullable Boolean mayStand;

    private final AtomicBoolean wasAskedToVote = new AtomicBoolean();

    private record Seated(RaftConfiguration configuration, Seating seating) {}

    Inbox(Context context, Gate gate, MemberLinks peers, TrimPoint trimPoint, RaftServer server) {
        this.peers = peers;
        this.context = context;
        this.gate = gate;
        this.trimPoint = trimPoint;
        this.server = server;
        rivals = new Rivals(context.timers());
        holders = new Holders(context.incarnations()::isLatest);
    }

    /** On the loop. */
    CompletableFuture<Message> answer(int from, Frame frame) throws IOException {
        if (!context.hazards().hears(from)) {
            throw new RaftException("Cut off from node " + from);
        }
        if (frame.message() instanceof Message.Append append) {
            return append(from, append, context.hazards().takes(frame.entries()));
        }
        if (frame.message() instanceof Message.Fetch wanted) {
            return new SoundEntries(context.folder()).answer(wanted);
        }
        if (frame.message() instanceof Message.Bid(var last)) {
            var division = division();
            // After a pause, the leader's messages may be waiting on another socket. They are read first.
            return CompletableFuture.supplyAsync(() -> new Message.Answer(backs(division, from, last)), context.loop());
        }
        if (frame.message() instanceof Message.PassOn(var request)) {
            return detour().passOn(RequestVoteRequestProto.parseFrom(request));
        }
        return CompletableFuture.completedFuture(
                switch (frame.message()) {
                    case Message.Commit commit -> onNotice(commit);
                    case Message.Vote(var request) -> vote(RequestVoteRequestProto.parseFrom(request));
                    case Message.Install(var request) -> install(InstallSnapshotRequestProto.parseFrom(request));
                    case Message.Stand(var leadersLast) -> new Message.Answer(stand(Seat.id(from), leadersLast));
                    case Message.HandOver request -> handOver(request);
                    case Message.Ask ask -> new Message.Reported(report(from, ask));
                    case Message.RollCall _ ->
                        new Message.Present(context.incarnations().present());
                    case Message.Synced word -> onSynced(from, word);
                    case Message.Ping _ -> YES;
                    default -> throw new RaftException("That is no call");
                });
    }

    private CompletableFuture<Message> append(int from, Message.Append append, List<LogEntryProto> entries)
            throws IOException {
        var commit = append.commit();
        var log = division().getRaftLog();
        gate.admitLeader(commit.term(), division().getInfo().getCurrentTerm());
        if (!entries.isEmpty() && context.detector().shuns(commit.term(), System.nanoTime())) {
            throw new RaftException("This member backs another for the lead");
        }
        for (var entry : entries) {
            if (entry.getConfigurationEntry().getOldPeersCount() > 0) {
                context.incarnations().onSeatsMoving();
            }
        }
        var request = request(from, append, entries);
        long agreed = append.previous().index() + entries.size();
        long lastIndex = log.getNextIndex() - 1;
        CompletableFuture<Message> answer;
        if (entries.isEmpty()) {
            // While writes are queued, the flush index may still count entries that are about to be cut off.
            long synced = isWriting() ? RaftLog.INVALID_LOG_INDEX : log.getFlushIndex();
            answer = submit(request).thenApply(reply -> answer(reply, Math.min(agreed, synced), lastIndex));
        } else {
            answer = appendInOrder(request)
                    .thenApply(reply -> answer(reply, Math.min(agreed, log.getFlushIndex()), lastIndex));
            context.appended().run();
            var _ = answer.thenAcceptAsync(said -> tellFollowers(from, commit.term(), said), context.loop());
        }
        onCommit(commit);
        standOnlyIfSeated();
        return answer.whenComplete((_, failure) -> {
            stopIfDiskFailed(failure);
            showCommit(log);
        });
    }

    private void tellFollowers(int leader, long term, Message answer) {
        try {
            if (answer instanceof Message.Holds(long through)) {
                var word = new Message.Synced(
                        new Place(term, through), context.incarnations().present());
                for (var seat : seating().current()) {
                    if (seat.node() != leader && seat.node() != context.node()) {
                        peers.tell(seat, word);
                    }
                }
                onSynced(context.node(), word);
            }
        } catch (IOException | IllegalStateException closing) {
            // The leader still tells of each commit.
        }
    }

    /** While seats move, only the leader counts. */
    private Message onSynced(int from, Message.Synced word) throws IOException {
        holders.hear(from, word);
        var place = word.through();
        var log = division().getRaftLog();
        if (place.index() > committed.get()
                && log.contains(place.toTermIndex())
                && !division().getInfo().isLeader()) {
            var seats = seating();
            if (seats.previous().isEmpty()
                    && seats.index() <= committed.get()
                    && holders.mostHold(place, seats.current())) {
                committed.set(place.index());
                showCommit(log);
            }
        }
        return YES;
    }

    private Seating seating() throws IOException {
        var configuration = division().getRaftConf();
        if (lastSeen == null || !configuration.equals(lastSeen.configuration)) {
            lastSeen = new Seated(configuration, Seating.of(configuration));
        }
        return lastSeen.seating;
    }

    private AppendEntriesRequestProto request(int from, Message.Append append, List<LogEntryProto> entries) {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(headerFrom(Seat.id(from)))
                .setLeaderTerm(append.commit().term())
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .setInitializing(append.joining())
                .addAllEntries(entries);
        if (!append.previous().equals(Place.NOWHERE)) {
            request.setPreviousLog(append.previous().toTermIndex().toProto());
        }
        return request.build();
    }

    /**
     * Ratis's own acknowledgement is not passed on. After it has cut off disputed entries, it takes their replacements
     * for synced as soon as they are buffered.
     *
     * <p>Where two logs differ, it goes back by one entry for each round trip. A leader that was cut off leaves dozens of
     * such entries, but the logs are sure to agree through this member's last commit.
     */
    private static Message answer(AppendEntriesReplyProto reply, long synced, long lastIndex) {
        return switch (reply.getResult()) {
            case SUCCESS -> new Message.Holds(synced);
            case INCONSISTENCY -> {
                long next = reply.getNextIndex();
                yield new Message.Differs(
                        Math.max(reply.getFollowerCommit() + 1, next > lastIndex ? next : next - LONGEST_STEP_BACK));
            }
            case NOT_LEADER, UNRECOGNIZED -> new Message.Deposed(reply.getTerm());
        };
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

    private boolean isWriting() {
        synchronized (order) {
            return !lastAppend.isDone();
        }
    }

    /** The server's method of the same name goes through another thread and back. */
    private CompletableFuture<AppendEntriesReplyProto> submit(AppendEntriesRequestProto request) throws IOException {
        var division = division();
        if (!division.getInfo().isAlive()) {
            // Ratis would refuse it too, but log an error with a stack trace.
            throw new RaftException("This member is closing");
        }
        return ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
    }

    private Message onNotice(Message.Commit commit) throws IOException {
        gate.admitLeader(commit.term(), division().getInfo().getCurrentTerm());
        onCommit(commit);
        return YES;
    }

    /**
     * A log that holds a committed entry agrees with every leader's up to there (Raft's Log Matching Property). Moving the
     * commit index here saves waking two of Ratis's threads, which have nothing to do with it.
     */
    private void onCommit(Message.Commit commit) throws IOException {
        context.detector().onWord(commit.term(), commit.index(), commit.idle(), System.nanoTime());
        var log = division().getRaftLog();
        if (commit.sent().index() > committed.get()
                && log.contains(commit.sent().toTermIndex())) {
            committed.set(commit.sent().index());
        }
        showCommit(log);
    }

    /** Ratis commits nothing that this member has not synced, so this is called after each sync too. */
    private void showCommit(RaftLog log) {
        if (committed.get() > log.getLastCommittedIndex()) {
            log.updateCommitIndex(committed.get(), 0, false);
        }
        context.changed().run();
    }

    private Message vote(RequestVoteRequestProto request) throws IOException {
        wasAskedToVote.set(true);
        gate.admitVote(request);
        int candidate = Seat.node(RaftPeerId.valueOf(request.getServerRequest().getRequestorId()));
        if (request.getPreVote()
                && hasBetterClaim(
                        candidate,
                        Place.of(TermIndex.valueOf(request.getCandidateLastEntry())),
                        Replica.last(division()))) {
            rivals.onBetterClaim();
        }
        synchronized (order) {
            try {
                return new Message.Vote(new Voter(division()).answer(request).toByteArray());
            } catch (IOException e) {
                stopIfDiskFailed(e);
                throw e;
            }
        }
    }

    /** Since the last call. */
    boolean wasAskedToVote() {
        return wasAskedToVote.getAndSet(false);
    }

    private Message install(InstallSnapshotRequestProto request) throws IOException {
        gate.admitLeader(request.getLeaderTerm(), division().getInfo().getCurrentTerm());
        synchronized (trimPoint) {
            synchronized (order) {
                // Ratis would refuse it, and yet take over the seats that it names.
                if (request.getLeaderTerm() < division().getInfo().getCurrentTerm()) {
                    throw new RaftException("The sender no longer leads");
                }
                // Ratis would drop the writes that are still queued, and leave their replies hanging.
                if (!lastAppend.isDone()) {
                    throw new RaftException("Still syncing earlier entries");
                }
                server.installSnapshot(request);
                try {
                    Folders.force(context.folder().group());
                    Folders.force(context.folder().segments());
                    trimPoint.load();
                } catch (IOException e) {
                    context.fatal().accept(e);
                    throw e;
                }
                standOnlyIfSeated();
                return YES;
            }
        }
    }

    private Message handOver(Message.HandOver request) throws IOException {
        if (request.term() == division().getInfo().getCurrentTerm()) {
            context.handOver().accept(request.successor());
        }
        return YES;
    }

    /** Starts an election as if the leader had asked for it, unless a term later than the entry's has begun. */
    boolean stand(Place last) throws IOException {
        return stand(Objects.requireNonNullElse(division().getInfo().getLeaderId(), Seat.id(context.node())), last);
    }

    private boolean stand(RaftPeerId leader, Place last) throws IOException {
        gate.admitHandOver();
        var request = StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(headerFrom(leader))
                .setLeaderLastEntry(last.toTermIndex().toProto());
        synchronized (order) {
            outOfTurn = true;
            return server.startLeaderElection(request.build()).getServerReply().getSuccess();
        }
    }

    void standOnlyIfSeated() throws IOException {
        var division = division();
        synchronized (division) {
            Boolean seated = division.getRaftConf().getCurrentPeers().contains(division.getPeer());
            if (!seated.equals(mayStand) && division.getInfo().isAlive()) {
                Moves.standOnlyIfSeated(division, seated);
                mayStand = seated;
            }
        }
    }

    /** For a member whose seat is ending, and whose log is longer than that of all who could stand. */
    void standForTheOldSeats() throws IOException {
        if (Moves.turnBack(division())) {
            context.logger().info("Node {} stands to take a move back, since its log is the longest", context.node());
            standOnlyIfSeated();
        }
    }

    VoteDetour detour() throws IOException {
        return new VoteDetour(gate, peers, division());
    }

    boolean isCandidate() throws IOException {
        return division().getInfo().isCandidate();
    }

    /** Whether this member's own request belongs to an election without a pre-vote. */
    boolean isOutOfTurn(RequestVoteRequestProto request) {
        if (request.getPreVote()) {
            outOfTurn = false;
        }
        return outOfTurn;
    }

    boolean givesWay() {
        return rivals.givesWay();
    }

    /** Of two with the same log, the lower id has it. */
    private boolean hasBetterClaim(int other, Place itsLast, Place last) {
        return last.isBelow(itsLast) || (last.equals(itsLast) && other < context.node());
    }

    /** Of two with the same log the first to bid is backed, since one that would lead badly bids late. */
    private boolean backs(RaftServer.Division division, int bidder, Place bid) {
        var detector = context.detector();
        long now = System.nanoTime();
        var last = Replica.last(division);
        if (!gate.counts() || division.getInfo().getCurrentTerm() != bid.term()) {
            return false;
        } else if (bid.isBelow(last)) {
            detector.onWeakerBid(now);
            return false;
        }
        return (hasBetterClaim(bidder, bid, last) || !detector.shouldBid(now)) && detector.back(bidder, now);
    }

    /** Answers another member's guard. */
    private GuardReport report(int from, Message.Ask ask) throws IOException {
        peers.onAsked(from, ask);
        moveToTerm(ask.fence());
        return report();
    }

    GuardReport report() throws IOException {
        var division = division();
        boolean founder = context.founding().permitted();
        boolean counts = gate.counts();
        synchronized (order) {
            // Ratis changes term and role under this lock.
            synchronized (division) {
                var info = division.getInfo();
                var last = Replica.last(division);
                return new GuardReport(
                        context.node(),
                        info.getCurrentTerm(),
                        last,
                        Seating.of(division.getRaftConf()),
                        context.witness().testify(),
                        context.incarnations().acquaintance(info.getCurrentTerm(), last),
                        founder,
                        counts,
                        info.isLeader());
            }
        }
    }

    void moveToTerm(long term) throws IOException {
        synchronized (order) {
            try {
                new Voter(division()).moveToTerm(term);
            } catch (IOException e) {
                stopIfDiskFailed(e);
                throw e;
            }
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
                var purged = log.purge(index);
                long start = Math.min(index, log.getStartIndex());
                var _ = purged.thenRun(() -> deleteSegmentsBefore(start))
                        .whenComplete((_, failure) -> stopIfDiskFailed(failure));
            }
        }
    }

    /** Ratis reports success for a purge whose files it could not delete, and never comes back to them. */
    private void deleteSegmentsBefore(long index) {
        try {
            for (var segment : Segment.allIn(context.folder())) {
                if (segment.last() < index) {
                    Files.deleteIfExists(segment.file());
                }
            }
        } catch (IOException e) {
            stopIfDiskFailed(e);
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

    /** Ratis's refusals have a type of their own. Any other I/O error here comes from a file. */
    private void stopIfDiskFailed(@Nullable Throwable failure) {
        var cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof IOException && !(cause instanceof RaftException)) {
            context.fatal().accept(cause);
        }
    }
}
