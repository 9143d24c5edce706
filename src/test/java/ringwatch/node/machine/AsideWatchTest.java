package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.pipeline.ingest.Headroom;
import ringwatch.store.disk.GraphFolder;
import ringwatch.store.disk.SetAside;

class AsideWatchTest {
    private static final int BYTES = 1000;
    private static final NodeStatus ROOMY = status("Fetching", BYTES, "");
    private static final NodeStatus TIGHT = status("Fetching", BYTES - 1, "");
    private static final NodeStatus FULL = status("Fetching", 0, Headroom.DISKS_FULL);
    private static final NodeStatus BOTH = status("", BYTES, "", 0, 1);
    private static final NodeStatus ONE = status("", BYTES, "", 0);

    private Path kept;
    private AsideWatch watch;
    private long nowNanos;

    @BeforeEach
    void setAFileAside(@TempDir Path root) throws IOException {
        var graph = new GraphFolder(root);
        Files.write(Files.createDirectory(graph.facts()).resolve("table"), new byte[BYTES]);
        var aside = new SetAside(graph);
        kept = aside.facts(aside.add()).resolve("table");
        watch = new AsideWatch(aside, 2, nowNanos);
    }

    @Test
    void withRoomTheFilesStayUntilTheNodeIsReady() {
        assertThat(isKeptAfter(600, ROOMY, BOTH, BOTH)).isTrue();
        assertThat(isKeptAfter(1, BOTH)).isFalse();
    }

    @Test
    void shortOfRoomTheyGoOnceTwoOthersHaveKeptReportingEachShard() {
        assertThat(isKeptAfter(2, TIGHT, BOTH, BOTH)).isTrue();
        assertThat(isKeptAfter(600, TIGHT, BOTH, ONE)).isTrue();
        assertThat(isKeptAfter(2, TIGHT, BOTH, BOTH)).isTrue();
        assertThat(isKeptAfter(1, TIGHT, BOTH, BOTH)).isFalse();
    }

    @Test
    void evenAFullDiskKeepsWhatMayBeTheLastCopyOfAShard() {
        assertThat(isKeptAfter(600, FULL, ONE, ONE)).isTrue();
        assertThat(isKeptAfter(3, FULL, BOTH)).isFalse();
    }

    private boolean isKeptAfter(int seconds, NodeStatus own, NodeStatus... peers) {
        for (int i = 0; i < seconds; i++) {
            nowNanos += Nanos.seconds(1);
            watch.look(own, List.of(peers), nowNanos);
        }
        return Files.exists(kept);
    }

    private static NodeStatus status(String problem, long freeBytes, String shortage, int... shards) {
        return new NodeStatus(
                0, problem, 1, 0, true, 0, 0, 0, 0, List.of(), 1, shards, shards, freeBytes, shortage, false, true,
                List.of());
    }
}
