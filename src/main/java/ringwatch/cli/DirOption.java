package ringwatch.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;
import ringwatch.config.ClusterFolder;

/** The {@code --dir} option, as a mixin for every command that works on a cluster. */
public final class DirOption {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's folder.")
    private Path dir = Path.of("");

    public ClusterFolder folder() {
        return new ClusterFolder(dir);
    }
}
