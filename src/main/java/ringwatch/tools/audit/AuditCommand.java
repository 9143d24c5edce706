package ringwatch.tools.audit;

import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.OnCluster;

/** {@code ringwatch audit}. */
@Command(name = "audit", description = "Checks a cluster's records against its promises. Exits 0 if they hold.")
public final class AuditCommand extends OnCluster implements Callable<Integer> {
    private static final long READY_PATIENCE_SECONDS = 5;
    private static final Duration RETRY_FOR = Duration.ofSeconds(30);

    @Option(
            names = "--sample",
            description = "How many rows and alerts to look up and to judge again. Default: ${DEFAULT-VALUE}.")
    private int sample = 100_000;

    @Option(
            names = "--time",
            paramLabel = "SECONDS",
            description = "How long each of those five steps may take. Default: ${DEFAULT-VALUE}.")
    private int timeSeconds = 20;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for checks that are still owed. Default: ${DEFAULT-VALUE}.")
    private int waitSeconds = 30;

    @Override
    public Integer call() {
        if (sample < 1) {
            throw new Failure("--sample must be 1 or more, not " + sample);
        } else if (timeSeconds < 1) {
            throw new Failure("--time must be 1 or more, not " + timeSeconds);
        }
        var nodes = readyNodes();
        try {
            var findings = new Audit(
                            nodes,
                            new Effort(sample, Duration.ofSeconds(timeSeconds)),
                            dir.folder().config().mayHaveOldNames())
                    .run(Duration.ofSeconds(waitSeconds));
            findings.forEach(finding -> finding.lines().forEach(out()::println));
            boolean hold = findings.stream().allMatch(Finding::holds);
            out().println(
                            !hold
                                    ? "The promises are BROKEN."
                                    : findings.stream().allMatch(Finding::isWhole)
                                            ? "The promises hold."
                                            : "The promises hold as far as they were checked. --sample and --time set how far that is.");
            return hold ? 0 : 1;
        } finally {
            nodes.values().forEach(node -> node.client().close());
        }
    }

    /** A node that is down or behind promises nothing, so it is left out. */
    private SequencedMap<URI, Records> readyNodes() {
        var folder = dir.folder();
        var nodes = new LinkedHashMap<URI, Records>();
        for (var url : folder.urls()) {
            var settings = ClientSettings.of(folder).withNodes(List.of(url));
            if (isReady(settings)) {
                var client = new RingwatchClient(settings.withRetryFor(RETRY_FOR));
                nodes.put(url, new Records(client, folder.config().currency()));
            } else {
                out().println("skipped " + url + ", which is not ready");
            }
        }
        if (nodes.isEmpty()) {
            throw new Failure("No node is ready, so nothing was audited");
        }
        return nodes;
    }

    private static boolean isReady(ClientSettings node) {
        try (var client = new RingwatchClient(node.withRetryFor(Duration.ZERO))) {
            return client.get("/readyz?for=reads")
                    .orTimeout(READY_PATIENCE_SECONDS, TimeUnit.SECONDS)
                    .handle((reply, failure) -> failure == null && reply.status() == 200)
                    .join();
        }
    }
}
