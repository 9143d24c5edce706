package ringwatch.serve;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import ringwatch.base.model.Operation;
import ringwatch.base.model.Retention;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.Stamps;
import ringwatch.cluster.mesh.Releases;
import ringwatch.cluster.placement.Resize;
import ringwatch.pipeline.retention.Forgetting;
import ringwatch.serve.archive.Answer;
import ringwatch.serve.archive.Request;
import ringwatch.serve.backup.Cursor;
import ringwatch.serve.backup.Part;
import ringwatch.serve.backup.Snapshot;
import ringwatch.serve.query.Read;

/** What an operator's commands ask of a node. Any thread may call. Every future completes, and normally. */
public interface Controls {
    /** The offsets say how far each member's clock is ahead of the cluster's, for those that this node hears */
    record Clocks(Stamps.Standing stamps, List<Integer> members, Map<Integer, Long> offsetsMicros) {}

    CompletableFuture<Read<Clocks>> clocks();

    /** Tries once to let stamps go on from the agreed time, if this is the last and stands ahead. Trying again is harmless. */
    CompletableFuture<Read<Clocks>> resetStamps(long lastStampMicros, String tokenHash);

    CompletableFuture<Read<Releases>> releases();

    /** Tries once to bring the newest format into force, if every node reads it. Trying again is harmless. */
    CompletableFuture<Read<Releases>> raiseFormat();

    /** Tries once to enter a backup in the feed of changes, and tells whether it is there. Trying again is harmless. */
    CompletableFuture<Read<Boolean>> noteBackup(String id, String tokenHash);

    /** Enters a declaration in the feed of changes, as soon as the log takes it. */
    void noteLoss(Operation.Loss loss, String tokenHash);

    /** The start of a backup. It has all that was acknowledged before the call. */
    CompletableFuture<Read<Snapshot>> snapshot();

    /** Keeps all nodes from erasing for a while, as each page of a backup does. */
    void putOffErasing();

    /** Missing if the cursor is not from a snapshot of this cluster. */
    CompletableFuture<Read<Part>> part(Cursor cursor);

    CompletableFuture<Answer> archive(Request request);

    /**
     * An operator's word that a node's disk is gone for good. It needs no log. The leader enters it in the placement, if it was told too.
     * False if that node still answers.
     */
    boolean declareLost(int node);

    /** Those that have been silent since. */
    Set<Integer> declaredLost();

    /** Whether the log may yet wait for a node. A declaration from before this start need not end that. */
    boolean logMayWaitFor(int node);

    CompletableFuture<Read<Placement>> placement();

    /** Who sits in the log now, which may lag behind the seats that the placement names. Empty if no member has been heard. */
    Set<Integer> seated();

    /** Tries once, and gives the placement after that. Trying again is harmless. */
    CompletableFuture<Read<Placement>> resize(Resize resize, String tokenHash);

    /** What a change of the retention in force would forget. It saves nothing. The change runs on the front loop, and must not throw. */
    CompletableFuture<Read<Forgetting>> retention(UnaryOperator<Retention> change);
}
