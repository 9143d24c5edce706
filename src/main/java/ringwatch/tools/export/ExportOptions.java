package ringwatch.tools.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the exports have in common: the cluster to follow, and for how long. */
final class ExportOptions {
    /** Enough to try the other nodes. A longer outage is a setback, which the log shows. */
    private static final Duration RETRY_FOR = Duration.ofSeconds(3);

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Holds an analyst's token. Default: the admin token in DIR.")
    private @Nullable Path tokenFile;

    @Option(names = "--once", description = "Stop when all that existed at the start is written.")
    private boolean once;

    @Option(
            names = "--strong-only",
            description = "Leave out the weak alerts that this run passes. No later run writes them.")
    private boolean strongOnly;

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
        var log = new Log(spec.commandLine().getErr());
        try (var nodes = cluster.nodes(tokenFile, RETRY_FOR, log)) {
            new Exporter(() -> new Source(nodes.renewed()), target, strongOnly, log).run(once);
        }
    }

    /** A file's first line. */
    static String secret(Path file) throws IOException {
        return Files.readString(file).lines().findFirst().orElse("");
    }
}
