package ringwatch.store.edges;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.store.Direction;
import ringwatch.store.Edges.Band;
import ringwatch.store.Memory;
import ringwatch.store.MemoryDisk;

/** Earlier releases kept every run whole. */
class StoredRunsTest {
    private final MemoryDisk disk = new MemoryDisk();
    private int edgesFound;

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "fd837d6", "842b30a7"})
    void everyEdgeThatAnEarlierReleaseStoredIsFoundOnceItsRunIsCold(String release) throws IOException {
        var archive = Path.of("src/test/resources/stored", release + ".tar.gz");
        try (var files = new TarArchiveInputStream(new GZIPInputStream(Files.newInputStream(archive)))) {
            for (var file = files.getNextEntry(); file != null; file = files.getNextEntry()) {
                if (file.getName().endsWith(".run")) {
                    disk.replace("run", files.readAllBytes());
                    findEachEdgeOf("run");
                }
            }
        }

        assertThat(edgesFound).isGreaterThan(50);
    }

    private void findEachEdgeOf(String name) {
        var cold = Run.open(name, disk.open(name)).asCold(Memory.HEAP, new BlockCache(Memory.HEAP));
        var shard = new Shard(0, new Run[] {cold}, new Recent[0]);
        for (var all = Run.open(name, disk.load(name)).accountsFrom(0); !all.exhausted(); all.advance()) {
            long account = all.account();
            for (var direction : Direction.values()) {
                all.parts(direction, (edges, from, to) -> {
                    for (int i = from; i < to; i++, edgesFound++) {
                        var band = new Band(
                                account, direction, edges.amount(i), edges.amount(i), edges.time(i), edges.time(i));
                        assertThat(shard.slice(band, to - from, Shard.MAX_REF).edges())
                                .containsSequence(edges.other(i), edges.amount(i), edges.time(i), edges.ref(i));
                    }
                });
            }
        }
    }
}
