package ringwatch.tools.export;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import ringwatch.base.config.ClusterFolder;
import ringwatch.client.ClientSettings;

/** How a program that may run far from the cluster's folder reaches the cluster. */
final class ClusterOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--dir", paramLabel = "DIR", description = "The cluster's folder.")
    private @Nullable Path dir;

    @Option(names = "--nodes", split = ",", paramLabel = "URL", description = "Nodes to call, in place of --dir.")
    private List<URI> nodes = List.of();

    @Option(names = "--ca", paramLabel = "FILE", description = "The PEM certificate to trust for https --nodes.")
    private @Nullable Path authority;

    @Nullable
    ClusterFolder folder() {
        return dir == null ? null : new ClusterFolder(dir);
    }

    Nodes nodes(@Nullable Path tokenFile, Duration retryFor, Log log) throws IOException {
        var folder = folder();
        return new Nodes(settings(tokenFile).withRetryFor(retryFor), folder == null ? () -> nodes : folder::urls, log);
    }

    /** With no file, it has the admin token of the folder. */
    ClientSettings settings(@Nullable Path tokenFile) throws IOException {
        var folder = folder();
        if (folder != null && nodes.isEmpty()) {
            var token = tokenFile == null ? folder.adminToken() : ExportOptions.secret(tokenFile);
            return new ClientSettings(folder.urls(), token.strip(), folder.authority());
        }
        if (folder != null || nodes.isEmpty() || tokenFile == null) {
            throw new ParameterException(spec.commandLine(), "Give either --dir, or --nodes and --token-file");
        }
        if (!nodes.stream().allMatch(node -> node.toString().matches("https?://[^/@]+:\\d+/?"))) {
            throw new ParameterException(spec.commandLine(), "--nodes: expected URLs such as https://HOST:PORT");
        }
        return new ClientSettings(nodes, ExportOptions.secret(tokenFile).strip(), Optional.ofNullable(authority));
    }
}
