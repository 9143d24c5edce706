package ringwatch.serve;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import ringwatch.base.config.FolderSecrets;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import ringwatch.base.model.TextRule;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.ledger.SignIns;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.pipeline.ingest.Intake;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.backtest.Backtests;
import ringwatch.serve.casework.AccountStanding;
import ringwatch.serve.casework.Casework;
import ringwatch.serve.casework.TransferFile;
import ringwatch.serve.metrics.Outlook;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;

/** A running node, as its HTTP server and its tests see it. Any thread may call. */
public interface Service {
    Intake intake();

    Results results();

    Casework casework();

    /** Those of some transfers that may have a resolution or an outcome by now. */
    default CompletableFuture<Read<List<Row>>> mayHaveEnded(List<Row> rows) {
        return casework().lookups().mayHaveEnded(rows, casework().waits());
    }

    /** The names of those that have had a token. */
    default CompletableFuture<Read<List<String>>> banks() {
        return casework().lookups().banks();
    }

    /** All that has come of a transfer that was found. It is missing if the transfer has been forgotten since. */
    default CompletableFuture<Read<TransferFile>> fileOf(StoredTransfer stored) {
        return casework().fileOf(stored);
    }

    default CompletableFuture<Read<Boolean>> isExpiryPaused() {
        return casework().isExpiryPaused();
    }

    default CompletableFuture<Read<Map<Event.Flagged, AccountStanding>>> loosenedBy(List<Event.Flagged> rows) {
        return casework().loosenedBy(rows);
    }

    Backtests backtests();

    Controls controls();

    /** The format in force. Does not wait. */
    default int format() {
        return casework().format();
    }

    FolderSecrets folderSecrets();

    /** Those of the rules, or those of the cluster's folder if none were ever saved. Does not wait. */
    TextRule fieldNames();

    /** As far as this node has followed the log. Does not wait. */
    Rules rules();

    /** Whether second approvals keep an admin with this token from adding what can make a finding weak. Does not wait. */
    boolean isSupervised(String adminTokenHash);

    NodeStatus status();

    /**
     * The same, but not ready either while it can show no feed and another node can. To the other nodes it stays up, so it keeps its
     * shards, and transfers that still come to it are decided.
     */
    default NodeStatus statusForClients() {
        return status();
    }

    Outlook outlook();

    /** How many transfers this node wants for each that a node with room gets, up to 1. */
    default double weight() {
        return 1;
    }

    /** The want of disk or memory for which this node refuses all transfers, if any. It still answers reads. */
    default Optional<String> fullness() {
        return Optional.empty();
    }

    /** What an operator should know of the whole cluster, in sentences. */
    default List<String> notes() {
        return List.of();
    }

    /** The time of day, which this node's own clock cannot make wrong. */
    long nowMicros();

    /** As far as this node has followed the log. Does not wait. */
    Placement placement();

    /** The last that this node knows to be saved. Does not wait. */
    long lastPosition();

    /** The last that each other node said of itself, for those heard from lately. */
    List<NodeStatus> peers();

    /** The token with this hash, as of a moment ago, or unavailable if this node may be further behind. Does not wait. */
    Read<Grant> grant(String tokenHash);

    /** The same as far as this node has followed the log, however long ago that was. Does not wait. */
    Optional<Grant> lastKnownGrant(String tokenHash);

    /** As far as this node has followed the log. Does not wait. */
    Optional<SignIns.Setting> provider();
}
