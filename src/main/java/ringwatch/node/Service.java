package ringwatch.node;

import java.util.List;
import ringwatch.backtest.Backtests;
import ringwatch.casework.Casework;
import ringwatch.cluster.NodeStatus;
import ringwatch.ingest.Intake;
import ringwatch.ledger.Placement;
import ringwatch.metrics.Outlook;
import ringwatch.model.Grant;
import ringwatch.sink.Read;
import ringwatch.sink.Results;

/** A running node, as its HTTP server and its tests see it. Any thread may call. */
public interface Service {
    Intake intake();

    Results results();

    Casework casework();

    Backtests backtests();

    Controls controls();

    NodeStatus status();

    Outlook outlook();

    /** As far as this node has followed the log. Does not wait. */
    Placement placement();

    /** The last that each other node said of itself, for those heard from lately. */
    List<NodeStatus> peers();

    /** The token with this hash, as of a moment ago, or unavailable if this node may be further behind. Does not wait. */
    Read<Grant> grant(String tokenHash);
}
