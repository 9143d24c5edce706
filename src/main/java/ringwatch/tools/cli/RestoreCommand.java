package ringwatch.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.serve.shelf.FolderShelf;
import ringwatch.serve.shelf.Shelf;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.NodeClaim;
import ringwatch.tools.command.OnCluster;
import ringwatch.tools.command.ShelfName;

@Command(name = "restore", description = "Writes one node's data on its own host, after `init --restore --on-hosts`.")
final class RestoreCommand extends OnCluster implements Callable<Integer> {
    @Option(names = "--id", required = true, paramLabel = "I", description = "The node's number, from 0.")
    private int id;

    @Parameters(
            paramLabel = "BACKUP",
            converter = ShelfName.class,
            description = "The one that `init` had. Only this node's shards are read.")
    private Shelf backup = new FolderShelf(Path.of(""));

    @Option(
            names = "--archive",
            paramLabel = "TO",
            converter = ShelfName.class,
            description = "The one that `init` had, if any.")
    private @Nullable Shelf archive;

    @Mixin
    private KeyOption key = new KeyOption();

    @Option(names = "--data", paramLabel = "PATH", description = "As for `node`, which then uses it too.")
    private @Nullable Path data;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        var folder = dir.folder();
        if (folder.added().contains(folder.member(id))) {
            throw new Failure("Node " + id + " was added after the restore, and gets its data from the others");
        }
        var origin = key.originOf(backup, archive, err());
        var claim = new NodeClaim(folder, id);
        var dataFolder = data == null ? claim.data() : data.toAbsolutePath().normalize();
        try (var _ = claim.take(dataFolder)) {
            var outcome =
                    origin.restoreNode(folder, id, dataFolder) ? " is restored in " : " has its data already, in ";
            out().println("Node " + id + outcome + dataFolder);
        }
        return 0;
    }
}
