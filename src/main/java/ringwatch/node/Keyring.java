package ringwatch.node;

import ringwatch.base.config.FolderSecrets;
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
    private volatile FolderSecrets secrets;

    Keyring(Ledger ledger, Outbox outbox, String adminTokenHash) {
        this.ledger = ledger;
        this.outbox = outbox;
        secrets = new FolderSecrets(adminTokenHash, 0, null);
    }

    String adminTokenHash() {
        return secrets.adminTokenHash();
    }

    FolderSecrets secrets() {
        return secrets;
    }

    void setSecrets(FolderSecrets read) {
        secrets = read;
    }

    Read<Grant> grant(String tokenHash) {
        if (tokenHash.equals(adminTokenHash())) {
            return new Read.Found<>(new Grant(tokenHash, "admin", Grant.Role.ADMIN));
        }
        return outbox.isInTouch() ? Read.of(ledger.grant(tokenHash)) : new Read.Unavailable<>(Readiness.OUT_OF_TOUCH);
    }
}
