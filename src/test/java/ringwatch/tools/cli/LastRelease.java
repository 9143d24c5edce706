package ringwatch.tools.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The last release itself, built by its own launcher from its own sources. */
final class LastRelease {
    static final String VERSION = "0.4.0";
    static final int FORMAT = 6;

    /** Kept as a file, since a copy of the project need not have its history. */
    private static final Path SOURCES = Path.of("src/test/resources/stored", VERSION + "-sources.tar.gz");

    private final LocalCluster cluster;
    private final Path launcher;

    LastRelease(Path folder, LocalCluster cluster) throws IOException, InterruptedException {
        this.cluster = cluster;
        launcher = folder.resolve("ringwatch");
        if (Files.notExists(launcher)) {
            StoredCluster.tar(folder, "-xzf", SOURCES.toAbsolutePath().toString());
        }
    }

    /** As {@link LocalCluster#run}. */
    LocalCluster.Result run(Object... words) throws IOException, InterruptedException {
        return cluster.spawn(line(words)).finish();
    }

    List<String> line(Object... words) {
        return Stream.of(
                        Stream.of(launcher),
                        Arrays.stream(words),
                        Stream.of("--dir", cluster.folder().dir()))
                .flatMap(part -> part.map(String::valueOf))
                .toList();
    }
}
