package ringwatch.tools.command;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import ringwatch.client.ClientSettings;

/** Who sends a bank's files, as a mixin. */
public final class SenderOptions {
    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Holds a bank's or a switch's token. Default: the admin token in DIR.")
    private @Nullable Path tokenFile;

    @Option(names = "--bank", paramLabel = "NAME", description = "The bank that a switch's token acts as.")
    private @Nullable String bank;

    public ClientSettings settingsFor(DirOption dir) throws IOException {
        var settings = dir.clientSettingsAs(tokenFile);
        return bank == null ? settings : settings.withBank(bank);
    }
}
