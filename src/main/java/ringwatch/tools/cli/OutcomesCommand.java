package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.client.Call;
import ringwatch.client.FollowUps;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Printing;
import tools.jackson.databind.JsonNode;

@Command(
        name = "outcomes",
        description =
                "Sends what became of payments, and prints one JSON line for each. Sending a file again is harmless.")
final class OutcomesCommand extends Printing implements Callable<Integer> {
    private static final int LINES_PER_CALL = 2000;
    private static final int MAX_TRIES = 10;
    private static final Duration PAUSE = Duration.ofSeconds(1);

    @Mixin
    private DirOption dir = new DirOption();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Holds a bank's token. Default: the admin token in DIR.")
    private @Nullable Path tokenFile;

    @Parameters(paramLabel = "FILE", description = "NDJSON, or with the ending .xml a pacs.002, pacs.004 or camt.056.")
    private Path file = Path.of("");

    private boolean anyFailed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var client = dir.connectAs(tokenFile)) {
            var calls = new FollowUps(client);
            if (file.toString().toLowerCase(Locale.ROOT).endsWith(".xml")) {
                send(calls, Call.XML, Files.readAllBytes(file));
            } else {
                // The bytes stay as they are, for the node to judge line by line.
                try (var lines = Files.lines(file, ISO_8859_1)) {
                    for (var parts = lines.gather(Gatherers.windowFixed(LINES_PER_CALL))
                                    .iterator();
                            parts.hasNext(); ) {
                        send(calls, Call.NDJSON, String.join("\n", parts.next()).getBytes(ISO_8859_1));
                    }
                }
            }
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
