package ringwatch.tools.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Each release in turn ran one cluster, added to it, and exported it all to a schema and a prefix of its own. The archive has
 * {@code pg_dump}'s copy of each schema, the committed records of each prefix, and the cluster's last backup. Later releases have
 * archives of their own, which {@link StoredExports} made from that backup.
 */
@Timeout(600)
class EarlierExportsIT {
    static final List<String> PLACES = List.of("of_1812168", "of_fd837d6", "of_842b30a7", "of_0_3_0", "of_0_4_0");

    @TempDir
    static Path folder;

    @AutoClose
    static KafkaStore kafka;

    @AutoClose
    static PostgresStore postgres;

    @AutoClose
    static LocalCluster cluster;

    @BeforeAll
    static void restoreAndAddWeakFindings() throws Exception {
        for (var name : List.of("exports", "0.3.0-exports", "0.4.0-exports")) {
            unpack(name, folder);
        }
        kafka = new KafkaStore(folder.resolve("kafka"));
        postgres = new PostgresStore();
        cluster = LocalCluster.up(folder, 5, "--restore", folder.resolve("backup"));
        Payments.sendWeakRing(cluster.client());
        Payments.tellOutcomes(cluster.client());
        cluster.await("the weak alert", () -> !cluster.feed("alerts").getLast().has("case"));
    }

    @ParameterizedTest
    @FieldSource("PLACES")
    void tablesGetStrengthAndGoOn(String place) throws Exception {
        execute(Files.readString(folder.resolve(place + ".sql")));

        exportOnce(postgres, place);

        postgres.assertHoldsTheFeeds(place, cluster);
        assertThat(postgres.read(place, Feed.ALERTS))
                .map(alert -> alert.required("strength").asString())
                .containsOnlyOnce("weak")
                .hasSize(7);
    }

    /** It has no column for them, and stops only when it meets a weak alert. */
    @Test
    void weakReasonsThatAnEarlierExporterDroppedAreFilledIn() throws Exception {
        execute(Files.readString(folder.resolve("of_842b30a7.sql")).replace("of_842b30a7", "dropped"));
        var rows = new Source(cluster.client()).read(Feed.DECIDED_TRANSFERS, null, "", 100);
        try (var connection = postgres.server.connect()) {
            var write = connection.prepareStatement("""
                    INSERT INTO dropped.decisions SELECT * FROM json_populate_recordset(NULL::dropped.decisions, ?::json)
                        ON CONFLICT DO NOTHING;
                    UPDATE dropped.bookmark
                        SET value = jsonb_set(value::jsonb, '{feeds,decisions}', ?::jsonb #> '{feeds,decisions}')""");
            write.setString(1, JsonMapper.shared().writeValueAsString(rows.items()));
            write.setString(2, Bookmark.START.after(List.of(rows)).json());
            write.execute();
        }

        exportOnce(postgres, "dropped");

        postgres.assertHoldsTheFeeds("dropped", cluster);
    }

    @ParameterizedTest
    @FieldSource("PLACES")
    void topicsKeepTheirRecordsAndGetEachFurtherOneOnce(String place) throws Exception {
        fillTopics(place);

        exportOnce(kafka, place);

        for (var feed : KafkaTarget.FEEDS) {
            assertThat(commonPartOf(kafka.read(place, feed)))
                    .containsExactlyInAnyOrderElementsOf(commonPartOf(cluster.feed(feed.path())));
        }
        assertThat(kafka.read(place, Feed.DECISIONS))
                .contains(cluster.feed("decisions").getLast());
        assertThat(kafka.read(place, Feed.ALERTS))
                .contains(cluster.feed("alerts").getLast());

        cluster.run("export kafka", "--brokers", kafka.address, "--prefix", place, "--once", "--with=outcomes")
                .succeeded();
        kafka.assertHolds(List.of(Feed.OUTCOMES), place, cluster);
    }

    /** A bookmark names its topics' ids, which only Kafka can give. So it comes last, with the new ones. */
    private static void fillTopics(String place) throws Exception {
        var bookmarks = place + ".bookmark";
        var records = Files.readAllLines(folder.resolve(place + ".jsonl")).stream()
                .map(JsonMapper.shared()::readTree)
                .sorted(Comparator.comparing(
                        record -> record.required("topic").asString().equals(bookmarks)))
                .toList();
        try (var admin = kafka.admin()) {
            var compacted = new NewTopic(bookmarks, 1, (short) 1).configs(Map.of("cleanup.policy", "compact"));
            admin.createTopics(List.of(compacted)).all().get();
            for (var record : records) {
                var value = record.required("value").asString();
                for (var extent : JsonMapper.shared().readTree(value).path("extents")) {
                    var topic = extent.required("topic").asString();
                    var made = admin.describeTopics(List.of(topic))
                            .allTopicNames()
                            .get()
                            .get(topic);
                    value = value.replace(
                            extent.required("id").asString(), made.topicId().toString());
                }
                kafka.put(
                        record.required("topic").asString(),
                        record.required("key").asString(),
                        value);
            }
        }
    }

    static void unpack(String name, Path into) throws Exception {
        var archive = "src/test/resources/stored/" + name + ".tar.gz";
        var tar = new ProcessBuilder("tar", "--no-same-owner", "-xzf", archive, "-C", into.toString());
        assertThat(tar.start().waitFor()).isZero();
    }

    private static List<ObjectNode> commonPartOf(List<JsonNode> items) {
        return items.stream()
                .map(item ->
                        ((ObjectNode) item).remove(List.of("weak_reasons", "watched_reasons", "strength", "alerts")))
                .toList();
    }

    private static void execute(String sql) throws Exception {
        try (var connection = postgres.server.connect()) {
            connection.createStatement().execute(sql);
        }
    }

    private static void exportOnce(Store store, String place) throws Exception {
        var arguments = store.arguments(place);
        cluster.run(
                        "export " + arguments.getFirst(),
                        Stream.concat(arguments.stream().skip(1), Stream.of("--once"))
                                .toArray())
                .succeeded();
    }
}
