package ringwatch.serve.backup;

import java.nio.file.Path;
import java.util.List;
import ringwatch.base.config.Lineage;

public final class Backups {
    private Backups() {}

    /** Writes the pages of each shard as the command does. */
    public static Backup write(Snapshot snapshot, List<List<Part>> shards, Path folder) throws Exception {
        var pages = shards.stream().map(List::iterator).toList();
        return Backup.take(
                snapshot, Lineage.NONE, cursor -> pages.get(cursor.shard()).next(), folder);
    }
}
