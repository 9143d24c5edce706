package ringwatch.tools.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import ringwatch.base.config.Sites;
import ringwatch.tools.archive.Keying;
import ringwatch.tools.command.OnCluster;

@Command(name = "init", description = "Writes the configuration and credentials of a cluster on many machines.")
final class InitCommand extends OnCluster implements Callable<Integer> {
    private static final String HOW_TO_NAME_SITES =
            "To survive that, spread the hosts over three sites or more, and name each as HOST@SITE.";
    private static final String ANY_SITE_MAY_BE_LOST = """
    Any one site may be lost, and nothing saved with it. Service then goes on for good if the other sites have room for its copies.
    If not, it goes on until the log has filled the disks of its members: about 9 hours for each 100 GB free, at 30,000 transfers a second.
    `status` says which holds, and for how long at your pace.""";

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "HOST[@SITE]",
            description =
                    "A name or IPv4 address for each node, 5 or more. A host may repeat. With three sites or more, any one may be lost.")
    private List<String> hosts = List.of();

    @Option(
            names = "--log-only",
            arity = "0..1",
            fallbackValue = "5",
            paramLabel = "N",
            description =
                    "The first N nodes keep the log and no graph: five if N is left out, and best six. Needs three more nodes.")
    private int logOnly;

    @Option(
            names = "--mirrors",
            paramLabel = "N",
            description =
                    "Each of the last N nodes holds the same shards as a graph node of its site. They add rate, but no room.")
    private int mirrors;

    @Option(
            names = "--on-hosts",
            description =
                    "With --restore: write no data here. Each host writes its own with `restore`, which is faster.")
    private boolean onHosts;

    @Mixin
    private CreationOptions creation = new CreationOptions();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        creation.mistake(onHosts).ifPresent(words -> {
            throw mistake(words);
        });
        var folder = dir.folder();
        var config = creation.create(
                folder,
                creation.blueprint(hosts.stream().map(String::strip).toList(), true, logOnly)
                        .withMirrors(mirrors),
                onHosts,
                err());
        out().println("Created " + folder.dir() + ".");
        HostSteps.print(folder, config.members(), onHosts ? creation.originArguments() : null, out());
        out().println("Clients need authority.pem and a token.");
        out().println(new Keying(folder).advice());
        out().println(new Sites(config.members())
                .warning()
                .map(warning -> warning + " " + HOW_TO_NAME_SITES)
                .orElse(ANY_SITE_MAY_BE_LOST));
        out().println(Lifetime.planned(config.members(), folder.dir()));
        return 0;
    }
}
