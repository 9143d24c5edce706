package ringwatch.tools.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import ringwatch.base.config.ClusterFolder;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;

/** The {@code --dir} option, as a mixin for every command that works on a cluster. */
public final class DirOption {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's folder.")
    private Path dir = Path.of("");

    public ClusterFolder folder() {
        return new ClusterFolder(dir);
    }

    /** A client with the admin token. It fails at once, not after its retries, if no node is running. */
    public RingwatchClient connect() {
        return new RingwatchClient(clientSettings());
    }

    /** Fails likewise. */
    public ClientSettings clientSettings() {
        var folder = folder();
        boolean runsHere = folder.members().stream()
                .anyMatch(member -> new NodeClaim(folder, member.id()).process().isPresent());
        if (!runsHere && new StatusPoll(folder).take(PATIENCE).stream().allMatch(node -> node.pid() == null)) {
            throw new Failure("No node of " + folder.dir() + " answers. Start the cluster with `up` or `node`");
        }
        return ClientSettings.of(folder);
    }

    /** With the token in a file, or else as the admin. */
    public RingwatchClient connectAs(@Nullable Path tokenFile) throws IOException {
        return new RingwatchClient(clientSettingsAs(tokenFile));
    }

    ClientSettings clientSettingsAs(@Nullable Path tokenFile) throws IOException {
        var folder = folder();
        return tokenFile == null
                ? clientSettings()
                : new ClientSettings(folder.urls(), Files.readString(tokenFile), folder.authority()).overwriting();
    }
}
