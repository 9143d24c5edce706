package ringwatch.tools.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;
import ringwatch.base.net.Addresses;
import ringwatch.tools.archive.Keying;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.OnCluster;

@Command(
        name = "up",
        description =
                "Creates a cluster on this machine if it is new, starts its nodes, and waits until all are ready.")
final class UpCommand extends OnCluster implements Callable<Integer> {
    @Option(names = "--nodes", paramLabel = "N", description = "5 or more. Default: 5.")
    private @Nullable Integer nodes;

    @Option(
            names = "--sites",
            paramLabel = "S",
            description = "Puts node I in site I mod S, to try out the loss of a site.")
    private @Nullable Integer sites;

    @Mixin
    private CreationOptions creation = new CreationOptions();

    @Option(names = "--wait", paramLabel = "SECONDS", description = "How long to wait for the nodes. Default: 600.")
    private int waitSeconds = 600;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        creation.mistake(false).ifPresent(words -> {
            throw mistake(words);
        });
        var folder = dir.folder();
        if (folder.exists()) {
            if (nodes != null && nodes != folder.members().size()) {
                throw new Failure("This cluster has --nodes " + folder.members().size() + ", not " + nodes
                        + ". Leave the option out, or use `nodes add` or `nodes remove`");
            }
            creation.requireSameAs(folder);
            CreationOptions.requireSame(
                    "--sites",
                    sites,
                    new Sites(folder.config().members()).names().size());
            for (var member : folder.members()) {
                requireLocal(member);
            }
        } else {
            var hosts = Blueprint.loopbackHosts(requireNonNullElse(nodes, ClusterConfig.LOG_SEATS));
            var blueprint = creation.blueprint(sites == null ? hosts : inSites(hosts, sites), false, 0);
            // Before the ports are fixed for good.
            blueprint.members().forEach(UpCommand::requireFreePorts);
            creation.create(folder, blueprint, false, err());
            err().println(new Keying(folder).advice());
        }
        new LocalNodes(folder, err()).up(Duration.ofSeconds(waitSeconds));
        out().printf(
                        "%d nodes are ready, the first at %s. The admin token is in %s%n",
                        folder.urls().size(), folder.urls().getFirst(), folder.tokenFile());
        return 0;
    }

    private static List<String> inSites(List<String> hosts, int sites) {
        if (sites < 1 || sites > hosts.size()) {
            throw new Failure("--sites must be 1 to the number of nodes, not " + sites);
        }
        return IntStream.range(0, hosts.size())
                .mapToObj(id -> hosts.get(id) + "@" + id % sites)
                .toList();
    }

    private static void requireLocal(Member member) throws IOException {
        if (!Addresses.isOfThisMachine(Addresses.own(member.host()))) {
            throw new Failure("Node " + member.id() + " belongs on " + member.host()
                    + ", not on this machine. Start each node on its own machine with `node`");
        }
    }

    static void requireFreePorts(Member member) {
        for (int port = member.port(); port <= member.logPort(); port++) {
            try {
                new ServerSocket(port, 1, InetAddress.ofLiteral(member.host())).close();
            } catch (IOException e) {
                throw new Failure("Node " + member.id() + " cannot have port " + port + ": " + e.getMessage()
                        + ". Choose other ports with --base-port");
            }
        }
    }
}
