package ringwatch.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import ringwatch.client.FollowUps;
import ringwatch.client.RingwatchClient;
import ringwatch.serve.iso.Totals;
import ringwatch.tools.command.OnCluster;
import ringwatch.tools.command.SenderOptions;
import ringwatch.tools.dataset.OutcomeFile;
import tools.jackson.databind.JsonNode;

@Command(
        name = "outcomes",
        description =
                "Sends what became of payments, and prints one JSON line for each. Sending a file again is harmless.")
final class OutcomesCommand extends OnCluster implements Callable<Integer> {
    private static final int MAX_TRIES = 10;
    private static final Duration PAUSE = Duration.ofSeconds(1);

    @Mixin
    private SenderOptions sender = new SenderOptions();

    @Parameters(paramLabel = "FILE", description = "NDJSON, or pacs.002, pacs.004 or camt.056. Plain or .gz.")
    private Path file = Path.of("");

    private boolean anyFailed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var client = new RingwatchClient(sender.settingsFor(dir))) {
            var calls = new FollowUps(client);
            var mismatches = OutcomeFile.send(file, (type, body) -> send(calls, type, body));
            Totals.report(file, mismatches, err()::println);
        }
        return anyFailed ? 1 : 0;
    }

    private void send(FollowUps calls, String type, byte[] body) throws InterruptedException {
        var lines = calls.outcomes(type, body).join().orThrow().lines();
        for (int tries = 1;
                tries < MAX_TRIES
                        && lines.stream().anyMatch(line -> List.of(429, 504).contains(statusOf(line)));
                tries++) {
            Thread.sleep(PAUSE);
            lines = calls.outcomes(type, body).join().orThrow().lines();
        }
        lines.forEach(out()::println);
        anyFailed |= lines.stream().anyMatch(line -> statusOf(line) != 200);
    }

    private static int statusOf(JsonNode line) {
        return line.required("status").asInt();
    }
}
