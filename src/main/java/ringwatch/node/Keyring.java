package ringwatch.node;

import ringwatch.base.model.Grant;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.serve.query.Read;

/**
 * The tokens that this node honours. That of the cluster's folder is not in the log, because an operator needs it most
 * when the log is down. Any thread may call.
 */
final class Keyring {
    private final Ledger ledger;
    private final Outbox outbox;
    private volatile String adminTokenHash;

    Keyring(Ledger ledger, Outbox outbox, String adminTokenHash) {
        this.ledger = ledger;
        this.outbox = outbox;
        this.adminTokenHash = adminTokenHash;
    }

    String adminTokenHash() {
        return adminTokenHash;
    }

    void setAdminTokenHash(String hash) {
        adminTokenHash = hash;
    }

    Read<Grant> grant(String tokenHash) {
        if (tokenHash.equals(adminTokenHash)) {
            return new Read.Found<>(new Grant(tokenHash, "admin", Grant.Role.ADMIN));
        }
        return outbox.isInTouch() ? Read.of(ledger.grant(tokenHash)) : new Read.Unavailable<>(Readiness.OUT_OF_TOUCH);
    }
}
