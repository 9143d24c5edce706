package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherMemoryTest {
    private static final int BLOCK_BYTES = 4096;
    private static final int BLOCKS = 16_384;

    @Test
    void aNativeCacheThatThreadsFillInTurnTakesItsSizeOnlyOnce(@TempDir Path release) throws Exception {
        Files.copy(Path.of("ringwatch"), release.resolve("ringwatch"));
        Files.copy(
                Path.of("scripts/find-java.sh"),
                Files.createDirectory(release.resolve("scripts")).resolve("find-java.sh"));
        writeJar(Files.createDirectory(release.resolve("lib")).resolve("ringwatch.jar"));
        var launcher = new ProcessBuilder("bash", release.resolve("ringwatch").toString(), "status");
        launcher.environment().remove("MALLOC_ARENA_MAX");
        launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));

        var process = launcher.redirectError(ProcessBuilder.Redirect.INHERIT).start();

        assertThat(Long.parseLong(new String(process.getInputStream().readAllBytes(), UTF_8)))
                .as("bytes that became resident after the cache was full")
                .isLessThan((long) BLOCKS * BLOCK_BYTES / 2);
    }

    private static void writeJar(Path jar) throws IOException {
        var manifest = new Manifest();
        var attributes = manifest.getMainAttributes();
        attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.put(Attributes.Name.MAIN_CLASS, Cache.class.getName());
        attributes.put(
                Attributes.Name.CLASS_PATH,
                Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                        .map(entry -> Path.of(entry).toUri().toString())
                        .collect(joining(" ")));
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }

    /** Allocates as RocksDB's cache of blocks does. Each thread replaces all blocks but a few that stay in use. */
    static final class Cache {
        private static final int THREADS = 6;
        private final Arena[] blocks = new Arena[BLOCKS];

        static void main() throws Exception {
            var cache = new Cache();
            long whenFull = 0;
            for (int turn = 0; turn < THREADS; turn++) {
                int count = BLOCKS - turn;
                Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())
                        .submit(() -> cache.replace(count))
                        .get();
                whenFull = turn == 0 ? residentBytes() : whenFull;
            }
            System.out.print(residentBytes() - whenFull);
        }

        @SuppressWarnings("MustBeClosedChecker") // The next turn closes them.
        private void replace(int count) {
            for (int i = 0; i < count; i++) {
                if (blocks[i] != null) {
                    blocks[i].close();
                }
                blocks[i] = Arena.ofShared();
                blocks[i].allocate(BLOCK_BYTES);
            }
        }

        private static long residentBytes() throws IOException {
            return Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]) * 4096;
        }
    }
}
