package ringwatch.cluster.log.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Ratis's state machine, which here holds no state. It passes on Ratis's events, and syncs what Ratis does not. */
final class Hooks extends BaseStateMachine {
    private static final CompletableFuture<Message> APPLIED = CompletableFuture.completedFuture(Message.EMPTY);
    private static final CompletableFuture<Void> SYNCED = CompletableFuture.completedFuture(null);

    private final Context context;
    private final TrimPoint trimPoint;

    Hooks(Context context, TrimPoint trimPoint) {
        this.context = context;
        this.trimPoint = trimPoint;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        context.folder().syncAll();
        reinitialize();
    }

    @Override
    public void reinitialize() throws IOException {
        trimPoint.load();
        var point = trimPoint.getLatestSnapshot();
        if (point != null) {
            setLastAppliedTermIndex(point.getTermIndex());
        }
        context.changed().run();
    }

    /** Ratis insists on this before each reload, and with no state there is never anything to pause. */
    @Override
    public LifeCycle.State getLifeCycleState() {
        return LifeCycle.State.PAUSED;
    }

    /** The leader's trim point has arrived, and is about to replace this member's entries. */
    @Override
    public void pause() {
        try {
            LogFolder.syncTree(context.folder().incoming());
        } catch (IOException e) {
            context.fatal().accept(e);
            throw new UncheckedIOException(e);
        }
    }

    /** Ratis calls this before it forces entries to disk, and acknowledges none unless both succeed. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            context.hazards().beforeSync();
            context.folder().syncIfSegmentIsNew();
            return SYNCED;
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        var entry = transaction.getLogEntry();
        notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
        return APPLIED;
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        setLastAppliedTermIndex(TermIndex.valueOf(term, index));
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto seats) {
        trimPoint.onSeatsCommitted(index, seats);
    }

    @Override
    public void notifyLeaderReady() {
        context.changed().run();
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        context.fatal().accept(cause);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return trimPoint;
    }
}
