package ringwatch.tools.cli;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import ringwatch.client.CallFailed;
import ringwatch.client.RingwatchClient;
import ringwatch.cluster.ledger.FormatHistory;
import ringwatch.serve.backup.Backup;
import ringwatch.serve.backup.Horizon;
import ringwatch.serve.shelf.Shelf;
import ringwatch.tools.archive.Keying;
import ringwatch.tools.command.OnCluster;
import ringwatch.tools.command.ShelfName;

@Command(
        name = "backup",
        description = "Writes a consistent, encrypted backup of a running cluster. `up --restore` reads it.")
final class BackupCommand extends OnCluster implements Callable<Integer> {
    /** Receiving the pages is about a quarter of the work. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

    @Parameters(
            paramLabel = "TO",
            arity = "0..1",
            converter = ShelfName.class,
            description = "A new or empty folder, or s3://BUCKET/PREFIX.")
    private @Nullable Shelf to;

    @Option(
            names = "--new-key",
            description =
                    "In place of TO: adds a key to DIR/backup.key, which later backups and archives are encrypted under.")
    private boolean newKey;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (newKey == (to != null)) {
            throw mistake("Give either TO or --new-key");
        }
        var keying = new Keying(dir.folder());
        try (var client = new RingwatchClient(dir.clientSettings().withThreads(THREADS))) {
            if (to == null) {
                var replacement = keying.replace(client);
                out().println(
                                "The new key is " + replacement.key().id()
                                        + (replacement.hasFormer()
                                                ? ". Give each archiver the new file."
                                                : ". The file lacks the key before it, which earlier backups and archives need."
                                                        + " So overwrite no other copy: append this file to each, also to each archiver's."));
                out().println(keying.advice());
                return 0;
            }
            var backup = Backup.take(
                    client, to, ledger -> keying.vaultFor(FormatHistory.formatOf(ledger), ledger.archives()));
            var horizon = Horizon.of(backup.snapshot().ledger());
            out().printf(
                            Locale.ROOT,
                            "Backed up through position %d, with %,d decisions and %,d alerts: %,d bytes in %s%n",
                            horizon.lastPosition(),
                            horizon.rows(),
                            horizon.alerts(),
                            backup.verify(),
                            to.where());
            err().println(
                            backup.vault().encrypts()
                                    ? keying.advice()
                                    : "It is not encrypted. Backups are, once you have run `upgrade --finish`.");
            try {
                backup.reportTo(client);
            } catch (CallFailed | CompletionException e) {
                err().println("The backup is whole, but the cluster's metrics will not show it: " + e.getMessage());
            }
        }
        return 0;
    }
}
