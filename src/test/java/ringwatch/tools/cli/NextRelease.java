package ringwatch.tools.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.tools.ToolProvider;
import ringwatch.base.model.Evidence;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.Release;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.pipeline.write.Checkpoint;

/**
 * A release with one more format, compiled from edited copies of today's sources. In that format the log's entries, the
 * checkpoints, the alerts' evidence and the nodes' statuses each have one more component, so today's classes can read none of them.
 */
final class NextRelease {
    static final String VERSION = Release.VERSION + "-next";
    static final int FORMAT = Formats.NEWEST + 1;

    private static final Path SOURCES = Path.of("src/main/java");
    private static final String IS_IN_FORCE = "ringwatch.base.wire.Release.inForce == " + FORMAT;

    private final Map<Path, String> edited = new TreeMap<>();
    private final Path classes;

    NextRelease(Path folder) throws IOException {
        classes = folder.resolve("classes");
        takeAllThatUseTheConstants();
        edit(Formats.class.getName(), "NEWEST = \\d+", "NEWEST = " + FORMAT);
        edit(
                Release.class.getName(),
                "VERSION = .*",
                "VERSION = \"" + VERSION + "\"; public static volatile int inForce;");
        edit(
                "ringwatch.node.machine.TcpTransport",
                "void require\\(.*",
                "$0 ringwatch.base.wire.Release.inForce = formatInForce;");
        grow(Envelope.class, IS_IN_FORCE);
        grow(Checkpoint.class, IS_IN_FORCE);
        grow(Evidence.class, IS_IN_FORCE);
        grow(NodeStatus.class, "true");
        compile(folder.resolve("sources"));
    }

    /** What the record's new component begins with. */
    static String markOf(Class<?> record) {
        return "a grown " + record.getSimpleName();
    }

    /** Makes a command line of this release into one of the next. */
    List<String> running(List<String> line) {
        int at = line.indexOf("-cp") + 1;
        line.set(at, classes + File.pathSeparator + line.get(at));
        return line;
    }

    /** The compiler copies a constant's value into each class that uses it. */
    private void takeAllThatUseTheConstants() throws IOException {
        try (var files = Files.walk(SOURCES)) {
            for (var file : files.filter(Files::isRegularFile).toList()) {
                var text = Files.readString(file);
                if (text.contains("Formats.NEWEST") || text.contains("Release.VERSION")) {
                    edited.put(file, text);
                }
            }
        }
    }

    private void grow(Class<? extends Record> record, String when) throws IOException {
        var components = record.getRecordComponents();
        var constructor = "public %s(%s) { this(%s, %s ? \"%s.\" : \"\"); }"
                .formatted(
                        record.getSimpleName(),
                        Arrays.stream(components)
                                .map(part ->
                                        part.getGenericType().getTypeName().replace('$', '.') + " " + part.getName())
                                .collect(joining(", ")),
                        Arrays.stream(components).map(RecordComponent::getName).collect(joining(", ")),
                        when,
                        markOf(record));
        edit(
                record.getName(),
                "(?s)(public record " + record.getSimpleName() + "\\(.*?)\\) \\{",
                "$1, @ringwatch.base.model.Since(" + FORMAT + ") String grown) { " + constructor);
    }

    private void edit(String className, String regex, String replacement) throws IOException {
        var file = SOURCES.resolve(className.replace('.', '/') + ".java");
        var text = edited.getOrDefault(file, Files.readString(file));
        assertThat(text).containsPattern(regex);
        edited.put(file, text.replaceFirst(regex, replacement));
    }

    private void compile(Path folder) throws IOException {
        var arguments = new ArrayList<>(
                List.of("-proc:none", "-d", classes.toString(), "-cp", System.getProperty("java.class.path")));
        for (var source : edited.entrySet()) {
            var copy = folder.resolve(source.getKey());
            Files.createDirectories(copy.getParent());
            arguments.add(Files.writeString(copy, source.getValue()).toString());
        }
        var errors = new ByteArrayOutputStream();
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments.toArray(String[]::new)))
                .as("%s", errors)
                .isZero();
    }
}
