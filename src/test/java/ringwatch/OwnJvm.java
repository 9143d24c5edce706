package ringwatch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** For tests of what a JVM settles only once. */
public final class OwnJvm {
    private OwnJvm() {}

    /** Runs a class's {@code main} in a new JVM, and fails with its output if that does. */
    public static void run(List<String> flags, Class<?> main, String... arguments)
            throws IOException, InterruptedException {
        var line = new ArrayList<>(List.of(
                "timeout",
                "5m",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path")));
        line.addAll(flags);
        line.add(main.getName());
        line.addAll(List.of(arguments));
        var process = new ProcessBuilder(line).redirectErrorStream(true).start();
        var output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%s", output).isZero();
    }
}
