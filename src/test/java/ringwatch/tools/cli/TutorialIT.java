package ringwatch.tools.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TutorialIT {
    private static final Pattern STEP = Pattern.compile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)\n```)?");
    private static final String END_OF_STEP = "end of step";

    /** All but the first, which chooses the folder and the port. */
    @Test
    void itsCommandsPrintWhatItShows(@TempDir Path scratch) throws Exception {
        var steps = STEP.matcher(Files.readString(Path.of("docs/tutorial.md")))
                .results()
                .skip(1)
                .toList();
        var launcher = Files.writeString(
                scratch.resolve("ringwatch"),
                LocalCluster.java().stream()
                        .collect(joining(
                                "' '", "#!/bin/sh\ncd '" + Path.of("").toAbsolutePath() + "'\nexec '", "' \"$@\"\n")));
        assertThat(launcher.toFile().setExecutable(true)).isTrue();

        try (var cluster = new LocalCluster(scratch, 5)) {
            var script = "exec 2>&1; cd '%s'; DIR='%s' PORT=%d\n"
                            .formatted(scratch, cluster.folder().dir(), cluster.basePort())
                    + steps.stream()
                            .map(step -> step.group(1) + "echo " + END_OF_STEP + "\n")
                            .collect(joining());

            var ran = cluster.spawn(List.of("bash", "-eo", "pipefail", "-c", script))
                    .finish();

            assertThat(ran.status()).as(ran.out()).isZero();
            assertThat(ran.out()).contains("\"decision\":\"hold\"", "\"action\":\"release\"");
            assertThat(List.of(ran.out().split(END_OF_STEP + "\n", -1)).subList(0, steps.size()))
                    .zipSatisfy(steps, (printed, step) -> {
                        if (step.group(2) != null) {
                            assertThat(printed)
                                    .containsPattern("(?m)^"
                                            + Pattern.quote(step.group(2)).replace("…", "\\E.*\\Q") + "$");
                        }
                    });
        }
    }
}
