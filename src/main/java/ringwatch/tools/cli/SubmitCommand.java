package ringwatch.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import ringwatch.base.input.EventParser;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.OnCluster;
import ringwatch.tools.command.SenderOptions;
import ringwatch.tools.dataset.FileOptions;
import ringwatch.tools.dataset.Submitter;

@Command(name = "submit", description = "Submits a file of transfers in order, and prints one JSON line for each.")
final class SubmitCommand extends OnCluster implements Callable<Integer>, Submitter.Listener {
    @Mixin
    private FileOptions files = new FileOptions();

    @Mixin
    private SenderOptions sender = new SenderOptions();

    @Parameters(paramLabel = "FILE", description = "CSV, NDJSON or pacs.008; plain or .gz.")
    private Path file = Path.of("");

    @Override
    public Integer call() throws IOException {
        try (var client = RingwatchClient.staying(sender.settingsFor(dir))) {
            var config = dir.folder().config();
            return new Submitter(client, new EventParser(config.currency(), config.zone()), file, this)
                            .submit(files.options(config.currency()))
                    ? 0
                    : 1;
        }
    }

    @Override
    public void answers(List<String> lines) {
        lines.forEach(line -> out().append(line).append('\n'));
        if (out().checkError()) {
            throw new Failure("The answers could not be written. Stopped; submitting the file again gives them all");
        }
    }

    @Override
    public void problem(String message) {
        err().println(message);
    }
}
