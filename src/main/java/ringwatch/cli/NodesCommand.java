package ringwatch.cli;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import ringwatch.client.Call;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;

@Command(name = "nodes", description = "Changes which nodes the cluster counts on.")
final class NodesCommand extends Printing {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Duration RETRY_FOR = Duration.ofSeconds(10);

    @Command(
            name = "lost",
            description =
                    "Declares a node's disk gone for good, so that nothing waits for it. Works while the log is down.")
    void lost(@Mixin DirOption dir, @Parameters(paramLabel = "I", description = "The node's number.") int id) {
        var folder = dir.folder();
        var nodes = new Survey(folder).take(PATIENCE);
        var lost = nodes.stream()
                .filter(node -> node.id() == id)
                .findAny()
                .orElseThrow(() -> new Failure("There is no node " + id));
        if (lost.pid() != null) {
            throw new Failure(
                    "Node " + id + " is still running. Only a node that is gone for good can be declared lost");
        }
        var running = nodes.stream().filter(node -> node.pid() != null).toList();
        if (running.isEmpty()) {
            throw new Failure("No node answers. Start those that are left first, since each must be told");
        }
        for (var node : running) {
            var settings = ClientSettings.of(folder)
                    .withNodes(List.of(URI.create(node.url())))
                    .withRetryFor(RETRY_FOR);
            try (var client = new RingwatchClient(settings)) {
                client.call(Call.put("/v1/nodes/" + id + "/lost", Call.JSON, new byte[0]))
                        .join()
                        .orThrow();
            }
        }
        out().println("Nodes " + running.stream().map(NodeReport::id).toList() + " no longer wait for node " + id);
    }
}
