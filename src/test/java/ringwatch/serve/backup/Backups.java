package ringwatch.serve.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import ringwatch.base.config.Lineage;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;
import ringwatch.tools.cli.KeptKeys;

public final class Backups {
    private Backups() {}

    /** Writes the pages of each shard as the command does. */
    public static Backup write(Snapshot snapshot, List<List<Part>> shards, Shelf shelf, Vault vault) throws Exception {
        var pages = shards.stream().map(List::iterator).toList();
        return Backup.take(
                snapshot,
                Lineage.NONE,
                cursor -> CompletableFuture.completedFuture(
                        PackedPart.of(pages.get(cursor.shard()).next())),
                shelf,
                vault);
    }

    /** With the key that the test's cluster has kept for it. */
    public static Backup open(Path folder) throws IOException {
        var key = KeptKeys.of(folder);
        return Backup.open(new FolderShelf(folder), Vault.of(Files.exists(key) ? key : null));
    }
}
