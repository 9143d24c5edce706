package ringwatch.tools.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import ringwatch.node.machine.NodeProcess;

class PreloadingTest {
    @Test
    void aNodesRarePathsAreLoadedWithTheirLibrariesAndItsToolsAreNot() throws Exception {
        assertThat(Preloading.loadAllBehind(NodeProcess.class))
                .contains(
                        "ringwatch.pipeline.check.mule.hubs.EdgesByKey",
                        "it.unimi.dsi.fastutil.longs.LongAVLTreeSet$Subset")
                .noneMatch(name -> name.startsWith("ringwatch.tools."));
    }
}
