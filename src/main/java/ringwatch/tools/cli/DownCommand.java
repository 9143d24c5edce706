package ringwatch.tools.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import ringwatch.tools.command.OnCluster;

@Command(name = "down", description = "Stops the nodes that run on this machine. The data stays.")
final class DownCommand extends OnCluster implements Callable<Integer> {
    @Override
    public Integer call() throws IOException, InterruptedException {
        out().println("Nodes stopped: " + new LocalNodes(dir.folder(), err()).down());
        return 0;
    }
}
