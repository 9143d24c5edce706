package ringwatch.tools.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts our own nodes and commands from the classes that scripts/archive-classes has stored, for about half the processor time. */
final class QuickStart {
    private static final String LIB = System.getenv("RINGWATCH_TEST_LIB");

    private QuickStart() {}

    static boolean isOn() {
        return LIB != null;
    }

    /** Any other program, or release, runs as it is. So does everything if the test was started by hand. */
    static ProcessBuilder of(List<String> line) {
        var builder = new ProcessBuilder(new ArrayList<>(line));
        int at = line.indexOf(System.getProperty("java.class.path"));
        if (isOn() && at >= 0) {
            var archive = "-XX:SharedArchiveFile=" + Path.of(LIB, "tests.jsa");
            builder.command().set(at, Path.of(LIB, "ringwatch.jar").toString());
            builder.command().addAll(at - 1, List.of(archive, "-XX:+UseCompactObjectHeaders"));
            builder.environment().merge("RINGWATCH_NODE_OPTS", archive, (others, ours) -> others + " " + ours);
        }
        return builder;
    }
}
