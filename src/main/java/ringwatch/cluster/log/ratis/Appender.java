package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * The leader's stream to one follower, for one term. It only carries: Ratis orders the entries, compares the logs and
 * decides what is committed. Owned by the loop, with no thread of its own.
 *
 * <p>While the follower is <em>in step</em>, each entry and each commit goes out at once, without waiting for earlier
 * answers. After a refusal, a lost connection or a difference between the logs, heartbeats find where they agree, and
 * the stream goes on from there.
 *
 * <p>A follower that is far behind, and that commits do not need, gets one small message at a time. A full window would stand in
 * the leader's network before the entries for the others.
 */
final class Appender extends LogAppenderBase {
    /** A follower that has said nothing for this long is sent a heartbeat. Its {@link FailureDetector} must hear two before it gives up. */
    private static final Duration QUIET = Duration.ofMillis(30);

    /** An entry weighs this much more than its bytes, so that the limits below also bound their number. */
    private static final int ENTRY_WEIGHT = 4 << 10;

    private static final int MESSAGE_WEIGHT = 1 << 20;

    /** What may be unanswered. It fits the follower's queue for its disk, so that its loop never waits for room. */
    private static final int WINDOW_WEIGHT = 8 << 20;

    private static final int CATCH_UP_WEIGHT = 256 << 10;

    private final Context context;
    private final MemberLinks peers;
    private final Appenders all;
    private final Seat seat;
    private final long term;

    /** The first entry of the term, or the log's end when a newcomer was given this stream. */
    private final long start;

    private final Stopwatch sinceAnswer = new Stopwatch();
    private volatile boolean stopped;
    private boolean inStep;

    /** Rises whenever the stream breaks, so that the answers to what was sent before do not break it again. */
    private long attempt;

    private long unansweredWeight;
    private long endAtLastSend;
    private long toldCommit = RaftLog.INVALID_LOG_INDEX;
    private long toldSynced;
    private boolean awaitsHeartbeat;
    private boolean isBusyAside;

    /** Ratis calls this under its lock, so the term is the one that it leads in. */
    Appender(
            Context context,
            MemberLinks peers,
            Appenders all,
            RaftServer.Division division,
            LeaderState leader,
            FollowerInfo follower) {
        super(division, leader, follower);
        this.context = context;
        this.peers = peers;
        this.all = all;
        seat = Seat.of(follower.getPeer());
        term = division.getInfo().getCurrentTerm();
        start = division.getRaftLog().getNextIndex();
        inStep = !leader.isFollowerBootstrapping(follower);
        follower.setNextIndex(start);
    }

    /** Sends what there is to send. A commit rides on the next entries, and goes alone if there are none. */
    void send() {
        whileLeading(() -> {
            while (inStep
                    && !isBusyAside
                    && (givesWay() ? unansweredWeight == 0 : unansweredWeight < WINDOW_WEIGHT)
                    && next() < getRaftLog().getNextIndex()) {
                sendEntries();
            }
            tellSynced();
            if (inStep && Math.min(committed(), next() - 1) > toldCommit) {
                peers.link(seat).tell(commitThrough(next() - 1, false));
            }
        });
    }

    /** Until the term's first entry is committed, the flush index may count entries that were cut off. */
    private void tellSynced() {
        long synced = Math.min(getRaftLog().getFlushIndex(), next() - 1);
        if (inStep && committed() >= start && synced > Math.max(toldSynced, committed()) && !stopped) {
            toldSynced = synced;
            peers.tell(
                    seat,
                    new Message.Synced(
                            new Place(term, synced), context.incarnations().present()));
        }
    }

    void tick() {
        if (sinceAnswer.passed(QUIET)) {
            whileLeading(this::sendHeartbeat);
        }
    }

    /** Tells the follower to stand for election. The call travels behind the entries, so it need not wait until they are synced. */
    CompletableFuture<Message> invite(Place last) {
        send();
        return peers.link(seat).call(new Message.Stand(last));
    }

    /** Whether it is sent each entry as that comes. */
    boolean keepsUp() {
        return inStep && committed() - getFollower().getMatchIndex() <= ReplicatedLog.FAR_ENTRIES;
    }

    int node() {
        return seat.node();
    }

    private boolean givesWay() {
        return committed() - next() > ReplicatedLog.FAR_ENTRIES
                && all.enoughKeepUp(getServer().getRaftConf());
    }

    /** Older entries may have to be read from the disk, and the other followers must not wait for that. */
    private void sendEntries() {
        long first = next();
        int weight = givesWay() ? CATCH_UP_WEIGHT : MESSAGE_WEIGHT;
        // However long a round trip is, the follower must gain on the log.
        long leastEntries = 2 * (getRaftLog().getNextIndex() - endAtLastSend);
        endAtLastSend = getRaftLog().getNextIndex();
        if (first >= start && first > committed()) {
            sendEntries(first, read(first, weight, leastEntries));
        } else {
            aside(() -> read(first, weight, leastEntries), entries -> sendEntries(first, entries));
        }
    }

    private void sendEntries(long first, List<LogEntryProto> entries) {
        var previous = placeOf(first - 1);
        if (previous == null || entries.isEmpty()) {
            breakOff();
            return;
        }
        long weight = entries.stream().mapToLong(Appender::weight).sum();
        unansweredWeight += weight;
        getFollower().setNextIndex(first + entries.size());
        append(previous, entries, committed() == previous.index(), () -> unansweredWeight -= weight);
    }

    /** Nothing below the trim point is sent. What is left there may never have been committed. */
    private void sendHeartbeat() {
        if (awaitsHeartbeat || isBusyAside) {
            return;
        }
        if (next() <= trimPoint().index()) {
            breakOff();
            getFollower().setNextIndex(trimPoint().index() + 1);
        }
        var previous = placeOf(next() - 1);
        if (previous != null) {
            awaitsHeartbeat = true;
            append(previous, List.of(), committed() == getRaftLog().getNextIndex() - 1, () -> awaitsHeartbeat = false);
        }
    }

    private void append(Place previous, List<LogEntryProto> entries, boolean idle, Runnable onAnyAnswer) {
        var commit = commitThrough(previous.index() + entries.size(), idle);
        // Ratis stops this stream before it takes another leader's entries. So all that was read until now is this
        // term's.
        if (stopped) {
            return;
        }
        long sentIn = attempt;
        var message = new Message.Append(previous, commit, getLeaderState().isFollowerBootstrapping(getFollower()));
        var _ = peers.link(seat)
                .call(message, entries)
                .thenAcceptAsync(
                        answer -> {
                            onAnyAnswer.run();
                            sinceAnswer.reset();
                            whileLeading(() -> onAnswer(answer, previous, sentIn == attempt));
                            send();
                        },
                        context.loop());
    }

    private Message.Commit commitThrough(long sent, boolean idle) {
        long index = committed();
        toldCommit = Math.min(index, sent);
        var place = placeOf(toldCommit);
        return new Message.Commit(term, index, place == null ? Place.NOWHERE : place, idle);
    }

    private void onAnswer(Message answer, Place previous, boolean isCurrent) {
        if (answer instanceof Message.Holds || answer instanceof Message.Differs) {
            getFollower().updateLastRpcResponseTime();
        }
        switch (answer) {
            case Message.Holds(long through) -> {
                inStep |= isCurrent;
                onAcknowledged(through);
            }
            case Message.Deposed(long later) -> {
                breakOff();
                onFollowerTerm(later);
            }
            case Message.Differs(long tryFrom) when isCurrent -> onDifference(previous, tryFrom);
            case Message _ when isCurrent -> breakOff();
            default -> {}
        }
    }

    /** Telling Ratis wakes a thread, which is saved where this acknowledgement cannot commit anything. */
    private void onAcknowledged(long through) {
        var follower = getFollower();
        boolean isNews = follower.updateMatchIndex(through);
        long uncommitted = committed() + 1;
        if (getLeaderState().isFollowerBootstrapping(follower)) {
            follower.setAttemptedToInstallSnapshot();
            getLeaderState().onFollowerSuccessAppendEntries(follower);
        } else if (isNews
                && getRaftLog().getFlushIndex() >= uncommitted
                && all.enoughHold(uncommitted, getServer().getRaftConf())) {
            getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
    }

    private void onDifference(Place previous, long tryFrom) {
        breakOff();
        if (tryFrom <= getFollower().getMatchIndex()) {
            // Its disk is old or empty. This is the only way to make Ratis forget an acknowledgement.
            getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        getFollower().setNextIndex(Math.min(tryFrom, getRaftLog().getNextIndex()));
        if (tryFrom <= previous.index() && previous.equals(trimPoint())) {
            aside(this::install, installed -> {
                if (installed) {
                    sendHeartbeat();
                }
            });
        } else {
            sendHeartbeat();
        }
    }

    private void breakOff() {
        inStep = false;
        attempt++;
    }

    /**
     * The point's file may be replaced at any moment. The next heartbeat then starts over. Ratis would send its newest seats, which
     * the follower forgets again with the first entry that it gets.
     */
    private boolean install() {
        try {
            var point = TrimPoint.of(getServer()).pack();
            for (var chunk : newInstallSnapshotRequests(UUID.randomUUID().toString(), point.file())) {
                var request = chunk.toBuilder()
                        .setLastRaftConfigurationLogEntryProto(point.seats())
                        .build();
                if (request.getLeaderTerm() != term
                        || peers.call(seat, new Message.Install(request.toByteArray()), Settings.CALL_TIMEOUT)
                                        .join()
                                instanceof Message.Refused) {
                    return false;
                }
            }
            return true;
        } catch (IllegalStateException replaced) {
            return false;
        } catch (IOException e) {
            context.fatal().accept(e);
            return false;
        }
    }

    /** Does slow work on another thread. Its result is dropped if the stream breaks meanwhile. */
    private <T> void aside(Supplier<T> work, Consumer<T> then) {
        isBusyAside = true;
        long begunIn = attempt;
        LogLoop.ASIDE.execute(() -> whileLeading(() -> {
            var result = work.get();
            context.loop().execute(() -> {
                isBusyAside = false;
                if (begunIn == attempt) {
                    whileLeading(() -> then.accept(result));
                }
                send();
            });
        }));
    }

    /** Enough for one message, and none if the first is trimmed or put off. */
    private List<LogEntryProto> read(long first, int enoughWeight, long leastEntries) {
        var entries = new ArrayList<LogEntryProto>();
        for (long weight = 0;
                weight < (entries.size() < leastEntries ? MESSAGE_WEIGHT : enoughWeight);
                weight += weight(entries.getLast())) {
            var entry = context.reader().read(getRaftLog(), first + entries.size());
            if (entry == null) {
                break;
            }
            entries.add(entry);
        }
        return entries;
    }

    private static long weight(LogEntryProto entry) {
        return (long) entry.getSerializedSize() + ENTRY_WEIGHT;
    }

    private @Nullable Place placeOf(long index) {
        return Replica.placeOf(getServer(), index);
    }

    private Place trimPoint() {
        return Replica.trimPoint(getServer());
    }

    private long next() {
        return getFollower().getNextIndex();
    }

    private long committed() {
        return getRaftLog().getLastCommittedIndex();
    }

    /** Ratis may end the term, or close the log, in the middle of a step. */
    private void whileLeading(Runnable step) {
        try {
            if (isRunning()) {
                step.run();
            }
        } catch (RuntimeException e) {
            if (isRunning()) {
                context.fatal().accept(e);
            }
        }
    }

    @Override
    public void start() {
        all.add(this);
    }

    @Override
    public boolean isRunning() {
        return !stopped && super.isRunning();
    }

    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        stopped = true;
        all.remove(this);
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public void notifyLogAppender() {
        all.wake();
    }

    @Override
    public void run() {
        throw new UnsupportedOperationException("The loop drives this stream");
    }

    /** Call ids serve only Ratis's own reads, which we do not use. */
    @Override
    public long getCallId() {
        return 0;
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }
}
