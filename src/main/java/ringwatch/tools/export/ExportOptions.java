package ringwatch.tools.export;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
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

/** What the exports have in common: the cluster to follow, and for how long. */
final class ExportOptions {
    /** Enough to try the other nodes. A longer outage is a setback, which the log shows. */
    private static final Duration RETRY_FOR = Duration.ofSeconds(3);

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--dir", paramLabel = "DIR", description = "The cluster's folder.")
    private @Nullable Path dir;

    @Option(names = "--nodes", split = ",", paramLabel = "URL", description = "Nodes to read from, in place of --dir.")
    private List<URI> nodes = List.of();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Holds an analyst's token. Default: the admin token in DIR.")
    private @Nullable Path tokenFile;

    @Option(names = "--ca", paramLabel = "FILE", description = "The PEM certificate to trust for https --nodes.")
    private @Nullable Path authority;

    @Option(names = "--once", description = "Stop when all that existed at the start is written.")
    private boolean once;

    @Option(
            names = "--with",
            split = ",",
            paramLabel = "FEED",
            description =
                    "Further feeds: changes, which needs an admin's token, and for Kafka resolutions and outcomes.")
    private List<Further> with = List.of();

    /** They need rights that an exporter of an earlier release was never given, so it would stop if they came unasked. */
    enum Further {
        RESOLUTIONS,
        OUTCOMES,
        CHANGES
    }

    Feed[] furtherFeeds() {
        return with.stream().map(feed -> Feed.valueOf(feed.name())).toArray(Feed[]::new);
    }

    void exportTo(Target target) throws IOException, InterruptedException {
        var folder = dir == null ? null : new ClusterFolder(dir);
        var settings = settings(folder).withRetryFor(RETRY_FOR);
        var log = new Log(spec.commandLine().getErr());
        try (var cluster = new Nodes(settings, folder == null ? settings::nodes : folder::urls, log)) {
            new Exporter(cluster::source, target, log).run(once);
        }
    }

    /** A file's first line. */
    static String secret(Path file) throws IOException {
        return Files.readString(file).lines().findFirst().orElse("");
    }

    private ClientSettings settings(@Nullable ClusterFolder folder) throws IOException {
        if (folder != null && nodes.isEmpty()) {
            var token = tokenFile == null ? folder.adminToken() : secret(tokenFile);
            return new ClientSettings(folder.urls(), token.strip(), folder.authority());
        }
        if (folder != null || nodes.isEmpty() || tokenFile == null) {
            throw new ParameterException(spec.commandLine(), "Give either --dir, or --nodes and --token-file");
        }
        if (!nodes.stream().allMatch(node -> node.toString().matches("https?://[^/@]+:\\d+/?"))) {
            throw new ParameterException(spec.commandLine(), "--nodes: expected URLs such as https://HOST:PORT");
        }
        return new ClientSettings(nodes, secret(tokenFile).strip(), Optional.ofNullable(authority));
    }
}
