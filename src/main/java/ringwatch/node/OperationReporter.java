package ringwatch.node;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Operation;
import ringwatch.base.wire.Sealed;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Proposal;
import ringwatch.cluster.uplink.Proposer;
import ringwatch.store.Disk;
import ringwatch.store.Memo;

/**
 * A rotation and a declaration of loss must work while the log is down. This offers them to the feed of changes until the ledger
 * has them, also after a restart. An item there changes no placement, so it may come late. Owned by the front loop.
 */
final class OperationReporter {
    private static final long PAUSE_NANOS = Nanos.millis(500);
    private static final int MOST_OWED = 256;
    private static final Sealed<Stored> SEALED = new Sealed<>(Stored.class, 1);

    /** @param tokenHash null for the token of the cluster's folder */
    private record Owed(Operation operation, @Nullable String tokenHash) {}

    /** The losses only. A rotation is in the cluster's folder. */
    private record Stored(List<Owed> losses) {}

    private final Loop loop;
    private final Memo<Stored> memo;
    private final Ledger ledger;
    private final Keyring keyring;
    private final Proposer proposer;
    private final List<Owed> owed = new ArrayList<>();
    private Stored stored;
    private long knownRotatedMicros;
    private long dueNanos;

    OperationReporter(Loop loop, Disk disk, Executor diskLoop, Ledger ledger, Keyring keyring, Proposer proposer) {
        this.loop = loop;
        this.ledger = ledger;
        this.keyring = keyring;
        this.proposer = proposer;
        dueNanos = loop.nowNanos();
        memo = new Memo<>(disk, diskLoop, "unlisted-losses", SEALED);
        stored = memo.read().orElse(new Stored(List.of()));
        owed.addAll(stored.losses);
    }

    /** From any thread. */
    void report(Operation operation, @Nullable String tokenHash) {
        loop.execute(() -> {
            if (owed.size() < MOST_OWED && owed.stream().map(Owed::operation).noneMatch(operation::repeats)) {
                owed.add(new Owed(operation, tokenHash));
                store();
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
            store();
            owed.forEach(each ->
                    proposer.propose(new Proposal.Ordered(new Event.Operated(each.operation), null, each.tokenHash)));
        }
    }

    private void store() {
        var now = new Stored(owed.stream()
                .filter(each -> each.operation instanceof Operation.Loss)
                .toList());
        if (!now.equals(stored)) {
            stored = now;
            memo.write(() -> now);
        }
    }
}
