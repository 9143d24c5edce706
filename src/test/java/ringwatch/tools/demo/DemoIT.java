package ringwatch.tools.demo;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.LocalCluster;

final class DemoIT {
    @TempDir
    Path temporary;

    @TempDir
    Path logs;

    private Process demo;
    private List<ProcessHandle> nodes = List.of();

    @Test
    void itShowsWhatWasCaughtAndLeavesNothingBehind() throws Exception {
        startAndAwaitNodes(5);

        assertThat(demo.waitFor(5, MINUTES)).isTrue();

        assertThat(printed())
                .containsPattern("(\\d+) of \\1 rings alerted, [1-9]\\d* stopped")
                .containsPattern("innocent .*% held or in review")
                .contains("timeouts", "p99", "wrong        0 answers", "<- closed it");
        assertThat(demo.exitValue()).isZero();
        assertNothingIsLeft();
    }

    @Test
    void stoppedWhileItStartsItLeavesNothingBehind() throws Exception {
        startAndAwaitNodes(1);

        demo.destroy();

        assertThat(demo.waitFor(1, MINUTES)).isTrue();
        assertThat(printed()).doesNotContain("Exception");
        assertNothingIsLeft();
    }

    @AfterEach
    void endWhatAFailedTestLeft() {
        demo.descendants().forEach(ProcessHandle::destroyForcibly);
        demo.destroyForcibly();
        nodes.forEach(ProcessHandle::destroyForcibly);
    }

    private void startAndAwaitNodes(int count) throws IOException, InterruptedException {
        var line = LocalCluster.java("-Djava.io.tmpdir=" + temporary);
        line.add("demo");
        demo = new ProcessBuilder(line)
                .redirectErrorStream(true)
                .redirectOutput(logs.resolve("demo.out").toFile())
                .start();
        while (demo.children().count() < count) {
            assertThat(demo.isAlive()).as(printed()).isTrue();
            Thread.sleep(10);
        }
        nodes = demo.children().toList();
    }

    private void assertNothingIsLeft() {
        assertThat(nodes).noneMatch(ProcessHandle::isAlive);
        assertThat(temporary).isDirectoryNotContaining("glob:**/ringwatch-demo-*");
    }

    private String printed() throws IOException {
        return Files.readString(logs.resolve("demo.out"));
    }
}
