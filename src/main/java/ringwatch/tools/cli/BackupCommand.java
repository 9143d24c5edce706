package ringwatch.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import ringwatch.client.CallFailed;
import ringwatch.serve.backup.Backup;
import ringwatch.serve.backup.Horizon;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Printing;

@Command(name = "backup", description = "Writes a consistent backup of a running cluster. `up --restore` reads it.")
final class BackupCommand extends Printing implements Callable<Integer> {
    @Mixin
    private DirOption dir = new DirOption();

    @Parameters(paramLabel = "TO", description = "A new or empty folder.")
    private Path to = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        try (var client = dir.connect()) {
            var backup = Backup.take(client, to);
            var horizon = Horizon.of(backup.snapshot().ledger());
            out().printf(
                            Locale.ROOT,
                            "Backed up through position %d, with %,d decisions and %,d alerts: %,d bytes in %s%n",
                            horizon.lastPosition(),
                            horizon.rows(),
                            horizon.alerts(),
                            backup.verify(),
                            to);
            try {
                backup.reportTo(client);
            } catch (CallFailed | CompletionException e) {
                err().println("The backup is whole, but the cluster's metrics will not show it: " + e.getMessage());
            }
        }
        return 0;
    }
}
