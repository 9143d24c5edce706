package ringwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ChangesUnderFaultsTest {
    /** A longer search sets {@code -Dseeds}. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noChangeUndoesOneThatItsSenderHadNotSeenAndNoneIsRefusedWithoutOne(long seed) {
        var cluster = new SimulatedCluster(seed, Shape::draw);
        var editors = new Editors(cluster);

        Seeds.play(seed, cluster, mischief -> {
            cluster.runUntil("a change is saved and one refused", () -> editors.saved > 0 && editors.conflicts > 0);
            mischief.play();
            editors.stop();
        });

        assertThat(editors.undoneUnseen()).isEmpty();
    }
}
