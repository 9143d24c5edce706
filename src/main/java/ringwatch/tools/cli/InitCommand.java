package ringwatch.tools.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Printing;

@Command(name = "init", description = "Writes the configuration and credentials of a cluster on many machines.")
final class InitCommand extends Printing implements Callable<Integer> {
    @Mixin
    private DirOption dir = new DirOption();

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "A name or IPv4 address for each node, 5 or more. A host may repeat.")
    private List<String> hosts = List.of();

    @Option(names = "--log-only", description = "The first five nodes keep the log and no graph. Needs 8 or more.")
    private boolean logOnly;

    @Mixin
    private CreationOptions creation = new CreationOptions();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        var folder = dir.folder();
        var config = creation.create(
                folder, creation.blueprint(hosts.stream().map(String::strip).toList(), true, logOnly), err());
        out().println("Created " + folder.dir() + ".");
        HostSteps.print(folder, config.members(), out());
        out().println("Clients need authority.pem and a token.");
        return 0;
    }
}
