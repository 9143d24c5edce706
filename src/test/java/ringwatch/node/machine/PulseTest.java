package ringwatch.node.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.store.Damaged;

class PulseTest {
    @TempDir
    Path scratch;

    private GraphFiles graph;
    private Pulse pulse;

    @BeforeEach
    void runForASecondAfterACopy() throws Exception {
        graph = new GraphFiles(scratch.resolve("data/graph"));
        pulse = new Pulse(scratch.resolve("data/log"), graph.folder, 100);
        shell("cp -a data old");
        pulse.beat(101);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mv data gone; mv old data",
                "mv data gone; cp -a gone data",
                "rm -r data",
                "rm -r data/log",
                "rm data/graph/facts/*",
                "cp -a old/. data",
                "cp -r old/. data",
                "cp old/graph/edges/* data/graph/edges",
                "find old -name pulse -delete; touch -d @50 old/log/lock; cp -a old/. data"
            })
    void aFolderThatIsNoLongerTheNodesOwnIsNoticed(String mistake) throws Exception {
        shell(mistake);

        assertThatThrownBy(() -> pulse.beat(101)).hasMessageContaining("was moved, deleted or overwritten");
    }

    @Test
    void backupsNewRightsAndSettingAsideAreHarmless() throws Exception {
        shell("cp -a data copy; cp -al data links; chmod -R go-rwx data");
        graph.onDamaged(new Damaged("A bit has flipped"));

        assertThatNoException().isThrownBy(() -> pulse.beat(102));
    }

    private void shell(String line) throws IOException, InterruptedException {
        var shell = new ProcessBuilder("sh", "-ec", line).directory(scratch.toFile());
        assertThat(shell.start().waitFor()).isZero();
    }
}
