package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterFolder;
import ringwatch.client.FakeNode;
import ringwatch.tools.cli.LocalCluster;

/** A real bridge and broker, before nodes that come and go. */
@Timeout(400)
class BridgeMembersIT {
    @Test
    void aBridgeThatWasGivenTheFolderFindsTheNodesThatReplacedItsOwn(@TempDir Path scratch) throws Exception {
        var folder = new ClusterFolder(scratch.resolve("cluster"));
        folder.create(Blueprint.loopback(5, Blueprint.DEFAULT_BASE_PORT));
        try (var kafka = new KafkaStore(
                        scratch.resolve("kafka"),
                        "offsets.topic.replication.factor=1",
                        "offsets.topic.num.partitions=1");
                var admin = kafka.admin();
                var added = new FakeNode(call -> call.answer(200, "{\"status\":200}\n"));
                var removed = new FakeNode(call -> call.problem(403))) {
            admin.createTopics(List.of(
                            new NewTopic("ringwatch.transfers.north", 1, (short) 1),
                            new NewTopic("ringwatch.replies.north", 1, (short) 1)))
                    .all()
                    .get();
            ExporterTest.setOnlyMember(folder, removed);
            var line = LocalCluster.java();
            line.addAll(List.of("bridge", "kafka", "--brokers", kafka.address, "--dir=" + folder.dir()));
            line.add("--token-file=" + Files.writeString(scratch.resolve("token"), "any"));
            var bridge = new ProcessBuilder(line)
                    .redirectError(scratch.resolve("log").toFile())
                    .start();
            try {
                while (removed.seen.isEmpty()) {
                    Thread.sleep(20);
                }
                ExporterTest.setOnlyMember(folder, added);

                kafka.put("ringwatch.transfers.north", "key", "{}");

                while (kafka.records("ringwatch.replies.north").isEmpty()) {
                    Thread.sleep(100);
                }
                assertThat(added.seen).isNotEmpty();
            } finally {
                bridge.destroyForcibly().onExit().join();
            }
        }
    }
}
