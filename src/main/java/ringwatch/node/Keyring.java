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
    private boolean hasReadFolder;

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

    /** The file's time is by the operator's clock, and 0.2.0 writes none. It counts only for a rotation before this start. */
    synchronized void setSecrets(FolderSecrets read, long nowMicros) {
        long rotatedMicros;
        if (hasReadFolder) {
            rotatedMicros = read.adminTokenHash().equals(adminTokenHash()) ? secrets.rotatedMicros() : nowMicros;
        } else {
            rotatedMicros = Math.min(read.rotatedMicros(), nowMicros);
        }
        hasReadFolder = true;
        secrets = new FolderSecrets(read.adminTokenHash(), rotatedMicros, read.sealingKey());
    }

    Read<Grant> grant(String tokenHash) {
        if (tokenHash.equals(adminTokenHash())) {
            return new Read.Found<>(new Grant(tokenHash, "admin", Grant.Role.ADMIN));
        }
        return outbox.isInTouch() ? Read.of(ledger.grant(tokenHash)) : new Read.Unavailable<>(Readiness.OUT_OF_TOUCH);
    }
}
