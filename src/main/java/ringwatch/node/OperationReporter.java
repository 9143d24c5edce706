package ringwatch.node;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Operation;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.uplink.Proposer;

/**
 * A rotation and a declaration of loss must work while the log is down. This offers them to the feed of changes until the ledger
 * has them. Owned by the front loop.
 */
final class OperationReporter {
    private static final long PAUSE_NANOS = Nanos.millis(500);
    private static final int MOST_OWED = 256;

    /** @param tokenHash null for the token of the cluster's folder */
    private record Owed(Operation operation, @Nullable String tokenHash) {}

    private final Loop loop;
    private final Ledger ledger;
    private final Keyring keyring;
    private final Proposer proposer;
    private final List<Owed> owed = new ArrayList<>();
    private long knownRotatedMicros;
    private long dueNanos;

    OperationReporter(Loop loop, Ledger ledger, Keyring keyring, Proposer proposer) {
        this.loop = loop;
        this.ledger = ledger;
        this.keyring = keyring;
        this.proposer = proposer;
        dueNanos = loop.nowNanos();
    }

    /** From any thread. */
    void report(Operation operation, @Nullable String tokenHash) {
        loop.execute(() -> {
            if (owed.size() < MOST_OWED && owed.stream().map(Owed::operation).noneMatch(operation::repeats)) {
                owed.add(new Owed(operation, tokenHash));
            }
        });
    }

    /** Only while the node is in touch with the log. */
    void tick() {
        var secrets = keyring.secrets();
        if (secrets.rotatedMicros() != 0 && secrets.rotatedMicros() != knownRotatedMicros) {
            knownRotatedMicros = secrets.rotatedMicros();
            report(new Operation.Rotation(Grant.idOf(secrets.adminTokenHash()), knownRotatedMicros), null);
        }
        if (loop.nowNanos() - dueNanos >= 0) {
            dueNanos = loop.nowNanos() + PAUSE_NANOS;
            owed.removeIf(each -> ledger.operations().has(each.operation)
                    || (each.tokenHash != null && ledger.grant(each.tokenHash).isEmpty()));
            owed.forEach(each ->
                    proposer.propose(new Proposal.Ordered(new Event.Operated(each.operation), null, each.tokenHash)));
        }
    }
}
