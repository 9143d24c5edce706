package ringwatch.node;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.check.Check;
import ringwatch.cluster.Outbox;
import ringwatch.ledger.Ledger;
import ringwatch.log.ReplicatedLog;
import ringwatch.write.GraphWriter;

/** Says why a node should not be given work. Owned by the front loop. */
final class Readiness {
    private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);

    private final int id;
    private final ReplicatedLog log;
    private final Ledger ledger;
    private final Outbox outbox;
    private final GraphWriter writer;
    private final List<Check> checks;
    private boolean hasBeenReady;
    private String last = "";

    Readiness(int id, ReplicatedLog log, Ledger ledger, Outbox outbox, GraphWriter writer, List<Check> checks) {
        this.id = id;
        this.log = log;
        this.ledger = ledger;
        this.outbox = outbox;
        this.writer = writer;
        this.checks = checks;
    }

    /** Empty if the node is ready. */
    String problem() {
        var problem = find();
        hasBeenReady |= problem.isEmpty();
        if (!problem.equals(last)) {
            LOG.info("Node {} is {}", id, problem.isEmpty() ? "ready" : "not ready: " + problem);
            last = problem;
        }
        return problem;
    }

    private String find() {
        var seat = log.state();
        if (!hasBeenReady && ledger.placement().seats().contains(id) && !seat.counts()) {
            return seat.waitingFor().isEmpty()
                    ? "This node's seat in the log is catching up"
                    : "This node's seat in the log waits to hear from nodes " + seat.waitingFor();
        } else if (!outbox.isInTouch()) {
            return "This node is behind the log, or cannot reach three of its five members";
        } else if (!writer.hasCaughtUp()) {
            return "This node is bringing its shards up to date";
        } else if (!hasBeenReady && !checks.stream().allMatch(Check::isWarm)) {
            return "This node is warming up";
        }
        return "";
    }
}
