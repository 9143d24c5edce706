package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AffinityTest {
    @ParameterizedTest
    @CsvSource({"30,5,8", "32,5,8", "64,5,16", "64,9,9", "192,6,40"})
    void thePartsAreEqualAndTogetherJustTheAllowedCores(int cores, int nodes, int each) {
        var together = new BitSet();
        for (int node = 0; node < nodes; node++) {
            var part = Affinity.partOf(everyOther(cores), node, nodes);
            assertThat(part.cardinality()).isEqualTo(each);
            together.or(part);
        }
        assertThat(together).isEqualTo(everyOther(cores));
    }

    @ParameterizedTest
    @CsvSource({"29,5", "2,5", "32,9", "32,1", "0,5"})
    void aNodeThatIsAloneOrHasFewCoresKeepsThemAll(int cores, int nodes) {
        assertThat(Affinity.partOf(everyOther(cores), 0, nodes)).isEqualTo(everyOther(cores));
    }

    private static BitSet everyOther(int cores) {
        var allowed = new BitSet();
        for (int core = 0; core < cores; core++) {
            allowed.set(1 + 2 * core);
        }
        return allowed;
    }
}
