package ringwatch.cli;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Writes the configuration and credentials of a cluster on many machines.")
final class InitCommand extends Printing implements Runnable {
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
    public void run() {
        var folder = dir.folder();
        var config = folder.create(
                creation.blueprint(hosts.stream().map(String::strip).toList(), true, logOnly));
        out().println("Created " + folder.dir() + ". Copy it to each host, once, and run there:");
        for (var member : config.members()) {
            out().printf("  %s: ringwatch node --dir %s --id %d%n", member.host(), folder.dir(), member.id());
        }
        out().println("Clients need authority.pem and a token.");
    }
}
