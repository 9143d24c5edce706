package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Copies a more advanced log into this member's while nobody leads. In Raft only a leader passes entries on, so a member that
 * alone reaches a majority could otherwise never be elected with a shorter log than theirs.
 *
 * <p>It is safe for the reason that a vote for the lender would be: a more advanced log holds every entry that this member has helped
 * to commit. Copying acknowledges nothing and commits nothing. It runs on the guard's thread.
 *
 * @param last where the lender's log ends
 * @param term nothing is taken once this member is in a later one, whose winner it might then turn away
 */
record Borrower(Context context, MemberLinks peers, Replica replica, Seat lender, Place last, long term) {
    /** Gives up at any refusal, and after a while. The guard's next round goes on from there. */
    void borrow() throws IOException {
        long from = replica.log().getNextIndex();
        for (var began = new Stopwatch(); isBehind() && !began.passed(Settings.CALL_TIMEOUT); ) {
            var answer = peers.call(lender, new Message.Borrow(last, from), Settings.CALL_TIMEOUT)
                    .join();
            switch (answer instanceof Message.Lent lent ? take(lent) : answer) {
                case Message.Holds(long through) -> from = through + 1;
                case Message.Differs(long tryFrom) -> from = tryFrom;
                default -> {
                    return;
                }
            }
        }
        if (!isBehind()) {
            context.logger()
                    .info(
                            "Node {} has no leader, and took the log through {} from node {}",
                            context.node(),
                            last.index(),
                            lender.node());
        }
    }

    private Message take(Message.Lent lent) throws IOException {
        var previous = lent.previous();
        var entries = new ArrayList<LogEntryProto>();
        for (var entry : lent.entries()) {
            entries.add(LogEntryProto.parseFrom(entry));
        }
        var answer = tellSelf(
                new Message.Append(previous, new Message.Commit(term, -1, Place.NOWHERE, false), false), entries);
        if (lent.trimPoint() != null && answer instanceof Message.Differs(long from) && from <= previous.index()) {
            var point = InstallSnapshotRequestProto.parseFrom(lent.trimPoint());
            var installed = tellSelf(Message.Install.of(point, context, context.node(), term), List.of());
            return installed instanceof Message.Refused ? installed : new Message.Holds(previous.index());
        }
        return answer;
    }

    /**
     * Ratis takes entries only from a leader, so this member poses as its own until its next election. The check and the message
     * share one turn of the loop, in which no other entry arrives and none leaves.
     */
    private Message tellSelf(Message message, List<LogEntryProto> entries) {
        return CompletableFuture.completedFuture(new Frame(Frame.NO_CALL, message, entries))
                .thenComposeAsync(this::deliver, context.loop())
                .orTimeout(Settings.CALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionally(failure -> new Message.Refused(failure.toString()))
                .join();
    }

    private CompletableFuture<Message> deliver(Frame frame) {
        try {
            return Replica.isLeaderless(replica.info(), context.node()) && isBehind()
                    ? replica.rpc().inbox().answer(context.node(), frame)
                    : CompletableFuture.completedFuture(new Message.Refused("A leader came first"));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private boolean isBehind() {
        return replica.lastIfOpen().filter(own -> own.isBelow(last)).isPresent();
    }
}
