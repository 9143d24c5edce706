package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.util.FileUtils;
import tools.jackson.databind.json.JsonMapper;

/** Makes the archives {@code VERSION-exports}: the schema and the topics that a release fills from {@link EarlierExportsIT}'s backup. */
final class StoredExports {
    private StoredExports() {}

    /** Takes the archive's path, the release's version and its launcher. */
    public static void main(String[] args) throws Exception {
        var folder = Files.createTempDirectory("stored-exports");
        var place = "of_" + args[1].replace('.', '_');
        var launcher = args[2];
        var dir = "--dir=" + folder.resolve("cluster");
        EarlierExportsIT.unpack("exports", folder);
        try (var kafka = new KafkaStore(folder.resolve("kafka"));
                var postgres = new PostgresStore()) {
            run(List.of(launcher, "up", dir, "--restore=" + folder.resolve("backup")));
            for (var store : List.of(kafka, postgres)) {
                var line = new ArrayList<>(List.of(launcher, "export"));
                line.addAll(store.arguments(place));
                line.addAll(List.of(dir, "--once"));
                run(line);
            }
            Files.writeString(folder.resolve(place + ".sql"), postgres.server.dump(place));
            Files.write(folder.resolve(place + ".jsonl"), recordsOf(kafka, place));
        } finally {
            run(List.of(launcher, "down", dir));
        }
        run(List.of(
                "tar",
                "--owner=0",
                "--group=0",
                "-czf",
                args[0],
                "-C",
                folder.toString(),
                place + ".sql",
                place + ".jsonl"));
        FileUtils.deleteFully(folder);
    }

    private static List<String> recordsOf(KafkaStore kafka, String place) throws Exception {
        try (var admin = kafka.admin()) {
            return admin.listTopics().names().get().stream()
                    .filter(topic -> topic.startsWith(place))
                    .sorted()
                    .flatMap(topic -> kafka.records(topic).stream())
                    .map(record -> JsonMapper.shared()
                            .createObjectNode()
                            .put("topic", record.topic())
                            .put("key", record.key())
                            .put("value", record.value())
                            .toString())
                    .toList();
        }
    }

    private static void run(List<String> line) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder(line).inheritIO().start().waitFor())
                .as("%s", line)
                .isZero();
    }
}
