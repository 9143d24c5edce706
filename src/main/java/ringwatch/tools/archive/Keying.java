package ringwatch.tools.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.BackupKeys;
import ringwatch.base.config.ClusterFolder;
import ringwatch.client.RingwatchClient;
import ringwatch.cluster.ledger.Archives;
import ringwatch.serve.backup.Backup;
import ringwatch.serve.shelf.Vault;
import ringwatch.tools.command.Failure;

/**
 * Which key a cluster's backups and archives are written under. There may be many copies of its folder, so the ledger names the
 * key, and none is made but by a command that says so.
 */
public record Keying(ClusterFolder folder) {
    /** A cluster that was made in an earlier one gets its key from {@code upgrade --finish}. */
    private static final int FIRST_FORMAT = 6;

    /** A new key, and whether its file has the one before it too. */
    public record Replacement(BackupKeys.Key key, boolean hasFormer) {}

    public String advice() {
        return "No backup or archive can be restored without " + folder.backupKeyFile()
                + ". Keep a copy of it away from the cluster, and away from the backups.";
    }

    /** Fails unless this folder has the key. A cluster that has yet to get one gets a vault that does not encrypt. */
    public Vault vaultFor(int format, Archives.@Nullable State archives) {
        var keys = keys();
        var wanted = archives == null ? null : archives.keyId();
        var key = keyIn(keys, wanted);
        boolean hasNone = wanted == null && folder.config().firstFormat() < FIRST_FORMAT;
        if (key.isPresent() || (hasNone && format <= FIRST_FORMAT)) {
            return new Vault(keys, key.orElse(null));
        } else if (hasNone) {
            throw new Failure("The cluster has no backup key yet. Run `upgrade --finish`, which makes it");
        }
        throw new Failure(keys.file() + (keys.keys().isEmpty() ? " is missing" : " lacks the cluster's key")
                + ". Copy it here from where you keep it. If it is lost, `backup --new-key` makes another");
    }

    /** For a cluster of an earlier release, once its format is raised. False if it has a key already. */
    public boolean makeFirst(RingwatchClient client) throws IOException {
        var cluster = folder.config().id();
        if (folder.config().firstFormat() >= FIRST_FORMAT
                || Backup.tell(client, cluster.toString(), null, _ -> true)
                                .archives()
                                .keyId()
                        != null) {
            return false;
        }
        try (var _ = folder.lock()) {
            var own = keys().firstOf(cluster);
            var id = (own.isPresent() ? own.get() : folder.addBackupKey(cluster)).id();
            var note = new Archives.Note.Keyed(id, false);
            var standing = Backup.tell(client, cluster.toString(), note, now -> now.keyId() != null);
            return id.equals(standing.archives().keyId());
        }
    }

    /** The file has the key before the ledger names it, so a crash between the two leaves the old one in use. */
    public Replacement replace(RingwatchClient client) throws IOException {
        var cluster = folder.config().id();
        var before = Backup.tell(client, cluster.toString(), null, _ -> true);
        try (var _ = folder.lock()) {
            boolean hasFormer = keyIn(keys(), before.archives().keyId()).isPresent();
            var key = folder.addBackupKey(cluster);
            var note = new Archives.Note.Keyed(key.id(), true);
            Backup.tell(client, cluster.toString(), note, now -> key.id().equals(now.keyId()));
            return new Replacement(key, hasFormer);
        }
    }

    private Optional<BackupKeys.Key> keyIn(BackupKeys keys, @Nullable String wanted) {
        return wanted == null ? keys.firstOf(folder.config().id()) : keys.find(wanted);
    }

    private BackupKeys keys() {
        try {
            return folder.backupKeys();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
