package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeJvmTest {
    @Test
    void theHeapFollowsTheNodesShareOfTheMachineOrTheLimitThatItWasGiven() {
        assertThat(NodeJvm.flags(2, 8, 16_384, List.of())).contains("-Xmx2048m");
        assertThat(NodeJvm.flags(2, 8, 16_384, List.of("-Dringwatch.memory.bytes=" + (4L << 30))))
                .contains("-Xmx1024m");
    }

    @ParameterizedTest
    @CsvSource({"5,2,true", "5,8,true", "5,9,true", "5,10,false", "5,32,false", "1,1,false", "1,4,false"})
    void onlyNodesThatShareUnderTwoCoresEachSaveProcessorTime(int sharing, int cores, boolean saves) {
        var flags = NodeJvm.flags(sharing, cores, 16_384, List.of());

        assertThat(flags.contains("-XX:TieredStopAtLevel=1")).isEqualTo(saves);
        assertThat(flags.contains("-Dringwatch.crowded=true")).isEqualTo(saves);
    }

    @ParameterizedTest
    @CsvSource({"5,1,3", "5,2,3", "5,3,2", "5,4,1", "5,32,1"})
    void theLogIsMorePatientOnlyWhereNodesClearlyOutnumberCores(int nodes, int cores, int factor) {
        assertThat(NodeJvm.nodesPerCore(nodes, cores)).isEqualTo(factor);
    }
}
