package ringwatch.tools.cli;

import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import ringwatch.tools.command.OnCluster;

@Command(name = "changes", description = "Prints who changed what, oldest first, as one JSON object a line.")
final class ChangesCommand extends OnCluster implements Callable<Integer> {
    private static final int PAGE = 1000;
    private static final Duration PAUSE = Duration.ofSeconds(1);

    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description = "Where an earlier run ended. Default: from the start.")
    private @Nullable String after;

    @Option(names = "--follow", description = "Goes on with new changes until it is stopped.")
    private boolean follow;

    @Override
    public Integer call() throws InterruptedException {
        try (var client = dir.connect()) {
            while (true) {
                var page = client.page("changes", after, PAGE).join().orThrow().json();
                page.required("items").forEach(out()::println);
                if (out().checkError()) {
                    break;
                }
                after = page.required("next").asString();
                if (page.required("items").isEmpty()) {
                    if (!follow) {
                        break;
                    }
                    Thread.sleep(PAUSE);
                }
            }
        } finally {
            if (after != null) {
                err().println("To go on from here, give --after " + after);
            }
        }
        return 0;
    }
}
