package ringwatch.tools.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Printing;

@Command(name = "down", description = "Stops the nodes that run on this machine. The data stays.")
final class DownCommand extends Printing implements Callable<Integer> {
    @Mixin
    private DirOption dir = new DirOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        out().println("Nodes stopped: " + new LocalNodes(dir.folder(), err()).down());
        return 0;
    }
}
