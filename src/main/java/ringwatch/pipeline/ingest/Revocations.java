package ringwatch.pipeline.ingest;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Grant;
import ringwatch.cluster.ledger.Ledger;

/**
 * A request's lines can wait for seconds, and must stop when its token does. Ingest knows senders only by name, so the
 * rest is refused also if it was another token of that name, and is then simply sent again. A switch may have sent under any name. Owned by the front loop.
 */
final class Revocations {
    private static final String ANY_NAME = "";

    private final Ledger ledger;
    private final Map<String, Long> lastNanosByName = new HashMap<>();
    private Map<String, Grant> known;

    Revocations(Ledger ledger) {
        this.ledger = ledger;
        known = ledger.grantsByHash();
    }

    /** Tells whether the tokens have changed since the last look. */
    boolean look(long nowNanos) {
        var inForce = ledger.grantsByHash();
        var before = known;
        known = inForce;
        if (inForce.equals(before)) {
            return false;
        }
        before.values().stream()
                .filter(grant -> !inForce.containsKey(grant.tokenHash()))
                .forEach(grant ->
                        lastNanosByName.put(grant.role() == Grant.Role.SWITCH ? ANY_NAME : grant.name(), nowNanos));
        return true;
    }

    @Nullable
    String refusalOf(Submission submission) {
        return cameBeforeRevocation(submission, submission.sender.name) || cameBeforeRevocation(submission, ANY_NAME)
                ? "A token of this sender was revoked while these lines waited"
                : null;
    }

    private boolean cameBeforeRevocation(Submission submission, String name) {
        var revokedNanos = lastNanosByName.get(name);
        return revokedNanos != null && submission.arrivedNanos - revokedNanos < 0;
    }
}
