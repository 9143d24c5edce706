package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.files.Volume;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.pipeline.ingest.Headroom;
import ringwatch.store.disk.GraphFolder;
import ringwatch.store.disk.SetAside;

class AsideWatchTest {
    private static final int BYTES = 1000;
    private static final NodeStatus FETCHING = status("Fetching", "");
    private static final NodeStatus FULL = status("Fetching", Headroom.DISKS_FULL);
    private static final NodeStatus BOTH = status("", "", 0, 1);
    private static final NodeStatus ONE = status("", "", 0);

    private GraphFolder graph;
    private SetAside aside;
    private long freeForEdges = BYTES;
    private long freeForFacts = BYTES;
    private Path kept;
    private AsideWatch watch;
    private long nowNanos;

    @BeforeEach
    void setAFileAside(@TempDir Path root) throws IOException {
        graph = new GraphFolder(root);
        Files.write(Files.createDirectory(graph.facts()).resolve("table"), new byte[BYTES]);
        Files.write(Files.createDirectory(graph.edges()).resolve("run"), new byte[BYTES]);
        aside = new SetAside(graph);
        kept = aside.facts(aside.add()).resolve("table");
        Map<Path, Volume> volumes = Map.of(graph.edges(), () -> freeForEdges, graph.facts(), () -> freeForFacts);
        watch = new AsideWatch(aside, folder -> Objects.requireNonNull(volumes.get(folder)), 2, nowNanos);
    }

    @Test
    void withRoomTheFilesStayUntilTheNodeIsReady() {
        assertThat(isKeptAfter(600, FETCHING, BOTH, BOTH)).isTrue();
        assertThat(isKeptAfter(1, BOTH)).isFalse();
    }

    @Test
    void shortOfRoomTheyGoOnceTwoOthersHaveKeptReportingEachShard() {
        freeForEdges = BYTES - 1;
        assertThat(isKeptAfter(2, FETCHING, BOTH, BOTH)).isTrue();
        assertThat(isKeptAfter(600, FETCHING, BOTH, ONE)).isTrue();
        assertThat(isKeptAfter(2, FETCHING, BOTH, BOTH)).isTrue();
        assertThat(isKeptAfter(1, FETCHING, BOTH, BOTH)).isFalse();
    }

    @Test
    void evenAFullDiskKeepsWhatMayBeTheLastCopyOfAShard() {
        freeForEdges = 0;
        assertThat(isKeptAfter(600, FULL, ONE, ONE)).isTrue();
        assertThat(isKeptAfter(3, FULL, BOTH)).isFalse();
    }

    @Test
    void aPeerThatHasNotCaughtUpVouchesForNothing() {
        var fromAnOldDisk = status("This node is behind the log", "", 0, 1);
        freeForEdges = 0;
        assertThat(isKeptAfter(600, FULL, fromAnOldDisk, fromAnOldDisk)).isTrue();
    }

    @Test
    void theFactsOwnVolumeCountsToo() {
        freeForEdges = Long.MAX_VALUE;
        freeForFacts = BYTES - 1;
        assertThat(isKeptAfter(3, FETCHING, BOTH, BOTH)).isFalse();
    }

    @Test
    void storesThatShareAVolumeNeedRoomForBoth() throws IOException {
        assertThat(aside.bytes(Volume::of)).containsExactly(Map.entry(Volume.of(graph.root()), 2L * BYTES));
    }

    @Test
    void aFullVolumeThatTheyDoNotLieOnIsNoReason() {
        assertThat(isKeptAfter(600, FULL, BOTH, BOTH)).isTrue();
    }

    @Test
    void onANearlyFullVolumeTheyHoldUpFetchingUntilTheyAreGone() {
        assertThat(watch.isInTheWay()).isFalse();
        freeForFacts = BYTES - 1;
        assertThat(watch.isInTheWay()).isTrue();
        assertThat(isKeptAfter(3, FULL, BOTH)).isFalse();
        assertThat(watch.isInTheWay()).isFalse();
    }

    private boolean isKeptAfter(int seconds, NodeStatus own, NodeStatus... peers) {
        for (int i = 0; i < seconds; i++) {
            nowNanos += Nanos.seconds(1);
            watch.look(own, List.of(peers), nowNanos);
        }
        return Files.exists(kept);
    }

    private static NodeStatus status(String problem, String shortage, int... shards) {
        return new NodeStatus(
                0,
                problem,
                1,
                0,
                true,
                0,
                0,
                0,
                0,
                List.of(),
                1,
                shards,
                shards,
                Long.MAX_VALUE,
                shortage,
                1,
                false,
                true,
                List.of());
    }
}
