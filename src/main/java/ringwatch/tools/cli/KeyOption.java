package ringwatch.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import ringwatch.serve.backup.Backup;
import ringwatch.serve.backup.Origin;
import ringwatch.serve.shelf.Shelf;
import ringwatch.serve.shelf.Vault;
import ringwatch.tools.command.Failure;

/** The {@code --key} of a restore. */
final class KeyOption {
    @Option(
            names = "--key",
            paramLabel = "FILE",
            description = "For a restore: the backup.key of the cluster that wrote the backup.")
    @Nullable
    Path file;

    @Option(
            names = "--trust-older",
            description = "With --key: also take files that are plain, or under a key that was replaced.")
    private boolean trustsOlder;

    Backup open(Shelf backup) throws IOException {
        return Backup.open(backup, trustsOlder ? Vault.of(file) : Vault.of(file).withoutReplacedKeys());
    }

    /** As they were given. */
    String words() {
        return (file == null ? "" : " --key " + file) + (trustsOlder ? " --trust-older" : "");
    }

    /** It has tried the key on both, so a wrong one is refused before anything is written. */
    Origin originOf(Shelf backup, @Nullable Shelf archive, PrintWriter err) throws IOException {
        var origin = new Origin(open(backup), archive);
        for (var plain : origin.unencrypted()) {
            var doubt = "The " + plain + " is not encrypted, so nothing proves that your cluster wrote it.";
            if (file != null && !trustsOlder) {
                throw new Failure(doubt + " If you trust it, add --trust-older");
            }
            err.println(doubt);
        }
        return origin;
    }
}
