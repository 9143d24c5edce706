package ringwatch.base.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Deadline;

class DeadlineSettingTest {
    @TempDir
    Path dir;

    @Test
    void theUsualDeadlineLeavesNoTraceInTheSettings() {
        new ClusterFolder(dir).create(Blueprint.loopback(5, 7400));

        assertThat(dir.resolve("cluster.json")).content().doesNotContainIgnoringCase("deadline");
        assertThat(new ClusterFolder(dir).config().deadline().length()).hasMillis(150);
    }

    @Test
    void aLongerOneOutlastsEveryChangeOfTheSettings() throws IOException {
        var deadline = Deadline.of(Duration.ofSeconds(2));
        new ClusterFolder(dir)
                .create(Blueprint.loopback(5, 7400).withDeadline(deadline).withMirrors(0));

        new ClusterFolder(dir).replaceAdminToken();

        var config = new ClusterFolder(dir).config();
        assertThat(config.inheriting(Lineage.NONE, true).knowing(List.of()).deadline())
                .isEqualTo(deadline);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PT0.149S", "PT10.001S", "-PT1S", "PT9999999999H"})
    void oneOutOfRangeIsRefused(Duration length) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Deadline.of(length))
                .withMessageStartingWith("The deadline must be PT0.15S to PT10S");
    }
}
