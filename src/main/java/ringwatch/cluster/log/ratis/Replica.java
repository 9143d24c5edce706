package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.AwaitToRun;
import org.jspecify.annotations.Nullable;
import ringwatch.base.files.FolderMark;
import ringwatch.cluster.log.ReplicatedLog;

/** A running Ratis server and its copy of the log. Any thread may call. */
final class Replica implements AutoCloseable {
    private final Context context;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final SegmentIndexes indexes;
    private final FolderMark mark;
    private final ReadBack readBack;
    private final LogScrub scrub;
    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();

    private Replica(Context context, RaftServer server, MemberLinks peers) throws IOException {
        scrub = new LogScrub(context, peers);
        this.context = context;
        this.server = server;
        division = server.getDivision(context.group());
        VoteFile.install(division);
        indexes = new SegmentIndexes(division.getRaftLog());
        readBack = new ReadBack(context.folder());
        mark = new FolderMark(
                context.folder().segments().resolve(FolderMark.NAME),
                Instant.now().getEpochSecond());
    }

    static Replica start(Context context, Seat self, Gate gate, MemberLinks peers) throws IOException {
        var first = Seating.first(context.config());
        // A spare starts with no members, and learns them from the log.
        var members = first.holds(self.node()) ? first.current() : List.<Seat>of();
        var trimPoint = new TrimPoint(context.folder().trimPoints());
        var threads = new RatisThreads(context);
        var server = RaftServer.newBuilder()
                .setThreadGroup(threads)
                .setServerId(Seat.id(self.node()))
                .setGroup(RaftGroup.valueOf(
                        context.group(), members.stream().map(Seat::peer).toList()))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(Settings.of(context.folder().root()))
                .setParameters(new Rpc.Factory(context, self, gate, peers, trimPoint).asParameters())
                .setStateMachine(new Hooks(context, trimPoint))
                .build();
        try {
            var division = server.getDivision(context.group());
            threads.runWhile(division.getInfo()::isAlive);
            LoopAsPool.install(division, context.loop());
            context.timers().install(division);
            server.start();
            var replica = new Replica(context, server, peers);
            replica.rpc().appenders().wakeAtEachSync(replica.log());
            replica.rpc().inbox().standOnlyIfSeated();
            return replica;
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    static Place last(RaftServer.Division division) {
        var entry = Place.of(division.getRaftLog().getLastEntryTermIndex());
        var trimmed = trimPoint(division);
        return entry.isBelow(trimmed) ? trimmed : entry;
    }

    static Place trimPoint(RaftServer.Division division) {
        var point = division.getStateMachine().getLatestSnapshot();
        return point == null ? Place.NOWHERE : Place.of(point.getTermIndex());
    }

    /** Null below the trim point, and past the log's end. */
    static @Nullable Place placeOf(RaftServer.Division division, long index) {
        var point = trimPoint(division);
        if (index <= point.index()) {
            return index == point.index() ? point : null;
        }
        var entry = division.getRaftLog().getTermIndex(index);
        return entry == null ? null : Place.of(entry);
    }

    /** On the keeper's thread. Throws if the files of the entries are no longer those that Ratis writes to. */
    void beat() throws IOException {
        mark.beat(Instant.now().getEpochSecond());
        readBack.step(log());
    }

    /** Ratis may close the log at any moment. */
    Optional<Place> lastIfOpen() {
        try {
            return Optional.of(last(division));
        } catch (IllegalStateException closed) {
            return Optional.empty();
        }
    }

    DivisionInfo info() {
        return division.getInfo();
    }

    RaftLog log() {
        return division.getRaftLog();
    }

    /** On the keeper's thread. */
    void dropOldIndexes() {
        indexes.dropBelow(info().getLastAppliedIndex());
    }

    /** On the keeper's thread. */
    void noteTermsIn(TermStarts terms) throws IOException {
        terms.note(trimPoint(division).index(), last(division), index -> placeOf(division, index));
    }

    /** On the keeper's thread. */
    void scrub() throws IOException {
        scrub.step(this);
    }

    Rpc rpc() {
        return Rpc.of(division);
    }

    Seating seating() {
        return Seating.of(division.getRaftConf());
    }

    List<Integer> committedSeats() {
        return TrimPoint.of(division).lastSeated();
    }

    boolean isSeated() {
        return division.getRaftConf().getPeer(division.getId()) != null;
    }

    /** Whether this member leads and can append. */
    boolean leads() {
        return info().isLeaderReady();
    }

    int leader() {
        var id = info().getLeaderId();
        return id == null || info().isCandidate() || (id.equals(division.getId()) && !leads())
                ? ReplicatedLog.NOBODY
                : Seat.node(id);
    }

    ReplicatedLog.Span read(long afterIndex, long lastIndex, int maxBytes) {
        var log = log();
        var entries = new ArrayList<ReplicatedLog.Entry>();
        long through = afterIndex;
        long bytes = 0;
        while (through < lastIndex && (entries.isEmpty() || bytes < maxBytes)) {
            var entry = context.reader().read(log, through + 1);
            if (entry == null) {
                return through == afterIndex && through < log.getSnapshotIndex()
                        ? new ReplicatedLog.Trimmed()
                        : span(afterIndex, entries, through);
            }
            if (entry.hasStateMachineLogEntry()) {
                var data = entry.getStateMachineLogEntry().getLogData().toByteArray();
                entries.add(new ReplicatedLog.Entry(entry.getIndex(), entry.getTerm(), data));
                bytes += data.length;
            }
            through++;
        }
        return span(afterIndex, entries, through);
    }

    private ReplicatedLog.Entries span(long afterIndex, List<ReplicatedLog.Entry> entries, long through) {
        var previous = through > afterIndex ? placeOf(division, afterIndex) : null;
        return new ReplicatedLog.Entries(
                entries, through, previous == null ? ReplicatedLog.Entries.UNKNOWN_TERM : previous.term());
    }

    /** Returns once the entry is in this member's log, or refused. */
    void propose(byte[] entry) throws IOException {
        var request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(division.getId())
                .setGroupId(context.group())
                .setCallId(calls.incrementAndGet())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        // The server's method of the same name goes through another thread and back.
        var _ = ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
    }

    /** For how long a leader counts on a follower that has answered. */
    long longestSilenceMillis() {
        return context.timers().stretched(Settings.ELECTION_MAX).toMillis();
    }

    CompletableFuture<RaftClientReply> reseat(List<Seat> seats) throws IOException {
        return server.setConfigurationAsync(new SetConfigurationRequest(
                client,
                division.getId(),
                context.group(),
                calls.incrementAndGet(),
                seats.stream().map(Seat::peer).toList()));
    }

    void callOffNewcomer() throws IOException {
        Moves.callOff(division);
    }

    @Override
    public void close() throws IOException {
        // Ratis would wait for this thread while it holds the lock that the thread needs.
        ((AwaitToRun) Fields.get(log(), "cacheEviction")).close();
        server.close();
    }
}
