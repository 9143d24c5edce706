package ringwatch.tools.cli;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import ringwatch.node.machine.NodeProcess;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.NodeClaim;
import ringwatch.tools.warmup.Rehearsal;

@Command(name = "node", description = "Runs one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--id", required = true, paramLabel = "I", description = "The node's number, from 0.")
    int id;

    @Option(
            names = "--data",
            paramLabel = "PATH",
            description = "Holds all of the node's state. Default: the one it last ran with, at first DIR/data/node-I.")
    private @Nullable Path data;

    @Override
    public Integer call() throws Exception {
        var folder = dir.folder();
        var self = folder.member(id);
        var claim = new NodeClaim(folder, id);
        var dataFolder = data == null ? claim.data() : data.toAbsolutePath().normalize();
        try (var _ = claim.take(dataFolder)) {
            var tls = folder.credentials(id);
            new NodeProcess(folder, id, dataFolder).run(warming -> {
                if (folder.config().deadline().needsWarmCode()) {
                    Rehearsal.run(self, tls, dataFolder.resolve("warm-up"), warming);
                }
            });
        }
        return 0;
    }
}
