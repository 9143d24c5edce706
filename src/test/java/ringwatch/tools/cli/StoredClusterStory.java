package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.tools.cli.StoredCluster.get;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import ringwatch.client.Call;
import ringwatch.client.ClientSettings;
import ringwatch.client.Reply;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What was stored in each format must keep opening. A failure here asks for a migration, not for a new archive. */
abstract class StoredClusterStory {
    private static final Set<String> WITH_WEAK_ALERTS = Set.of("0.2.0", "0.3.0", "0.4.0");
    private static final List<String> OF_FURTHER_REASONS =
            List.of("FM1/from_mule", "north:RP1/reported", "RP2/reported", "PT3/pass_through");
    private static final String STRONG_RING_THEN =
            "Strong, because at most one of its accounts had more than 5 other transfers"
                    + " of half that size or more between its two legs, and then those are within an hour.";
    private static final String STRONG_RING_NOW =
            "Strong, because no account was busy between its two legs, or only one, which"
                    + " passed the money on within an hour. Busy means more than 5 other transfers of half that size or more.";
    private static final String STRONG_PASS_THEN =
            "that is more than the account had received before, within 90 days, and it went to a high-risk country.";
    private static final String STRONG_PASS_NOW =
            "the account received more than it had between 90 days and 3 days before this transfer (in sums of at least a fiftieth"
                    + " of it), and the money went abroad, through a funnel or a relay, or to a payee who gathers such sums.";

    @Parameter
    String format;

    @TempDir
    Path folder;

    @BeforeEach
    void unpack() throws Exception {
        var archive = Path.of("src/test/resources/stored", format + ".tar.gz");
        StoredCluster.tar(
                folder, "--no-same-owner", "-xzf", archive.toAbsolutePath().toString());
    }

    @Test
    void itsNodesOpenTheirOwnFilesAndGoOn() throws Exception {
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(folder, 5)) {
            cluster.restart();

            assertAnswersAsThen(cluster);
            assertGoesOn(cluster);
            for (int node = 0; node < 5; node++) {
                assertThat(Files.readString(cluster.folder().dir().resolve("logs/node-" + node + ".log")))
                        .doesNotContain("set aside", "damaged");
            }
        }
    }

    @Test
    void itsBackupRestoresAndSoDoesTheRestoredClustersWithNoSecondUpgrade() throws Exception {
        var second = folder.resolve("second-backup");
        try (var cluster = LocalCluster.up(folder.resolve("restored"), 5, "--restore", folder.resolve("backup"))) {
            assertAnswersAsThen(cluster);
            cluster.run("backup", second).succeeded();
            assertThat(as("bank", cluster, "/v1/transfers/B1").status()).isEqualTo(401);
            cluster.run("token enable", "--all").succeeded();
            assertGoesOn(cluster);
        }
        try (var cluster = LocalCluster.up(folder.resolve("restored-again"), 5, "--restore", second)) {
            for (int node = 0; node < 5; node++) {
                assertThat(Files.readString(cluster.folder().dir().resolve("logs/node-" + node + ".log")))
                        .doesNotContain("Looking for names");
            }
            var answers = read("answers.json");
            // The second backup took a position, which shows in a file's `read_at` and in two feeds' cursors.
            answers.forEachEntry((path, then) -> {
                if (then.has("read_at")) {
                    ((ObjectNode) then).put("read_at", then.required("read_at").asInt() + 1);
                }
                if (Set.of("/v1/resolutions", "/v1/outcomes").contains(path)) {
                    long position =
                            Long.parseLong(((ObjectNode) then).remove("next").asString()) + 1;
                    assertThat(get(cluster, path).required("next").asString()).startsWith(position + "-");
                }
            });
            assertAnswers(cluster, answers);
            cluster.run("token enable", "--all").succeeded();
            assertGoesOn(cluster);
        }
    }

    private void assertAnswersAsThen(LocalCluster cluster) {
        assertAnswers(cluster, read("answers.json"));
    }

    private void assertAnswers(LocalCluster cluster, JsonNode answers) {
        assertThat(answers.required("/v1/alerts").required("items"))
                .map(alert -> alert.required("id").asString())
                .containsExactlyInAnyOrderElementsOf(storedAlerts());
        answers.forEachEntry((path, then) -> {
            var now = get(cluster, path);
            // It was a position, and is opaque now.
            if (((ObjectNode) then).remove("seen") != null) {
                assertThat(now.required("seen").stringValue()).as(path).isNotEmpty();
            }
            // A restored cluster adds its mark to this cursor.
            if (path.startsWith("/v1/waiting")) {
                assertThat(now.required("next").asString())
                        .startsWith(((ObjectNode) then).remove("next").asString());
            }
            then.findParents("why_strength")
                    .forEach(alert -> ((ObjectNode) alert)
                            .put(
                                    "why_strength",
                                    alert.required("why_strength")
                                            .asString()
                                            .replace(STRONG_RING_THEN, STRONG_RING_NOW)
                                            .replace(STRONG_PASS_THEN, STRONG_PASS_NOW)));
            // An account's transfers to itself have become a further group.
            if (!WITH_WEAK_ALERTS.contains(format) && path.startsWith("/v1/neighbours?kind=account")) {
                then.withArrayProperty("groups").addObject().put("count", 0);
            }
            assertHasAllOf(then, now, path);
        });
    }

    private List<String> storedAlerts() {
        var alerts = new ArrayList<>(List.of("R3/ring", "N1/mule", "N2/near_mule", "F2/high_risk_flow", "N3/mule"));
        if (WITH_WEAK_ALERTS.contains(format)) {
            alerts.addAll(List.of("W3/ring", "F1/report"));
        }
        if (format.equals("0.4.0")) {
            alerts.addAll(OF_FURTHER_REASONS);
        }
        return alerts;
    }

    private void assertGoesOn(LocalCluster cluster) throws Exception {
        if (Files.exists(folder.resolve("calls.json"))) {
            read("calls.json").forEach(call -> assertIsAnsweredAsThen(cluster, call));
        }
        assertThat(as("bank", cluster, "/v1/transfers/B1")
                        .json()
                        .required("payer")
                        .asString())
                .isEqualTo("ZOË");
        assertThat(as("analyst", cluster, "/v1/alerts").status()).isEqualTo(200);
        assertThat(as("revoked", cluster, "/v1/alerts").status()).isEqualTo(401);

        assertThat(cluster.run("import", folder.resolve("data-set"))
                        .succeeded()
                        .out()
                        .lines())
                .allMatch(line -> line.contains(" 0 rows saved"));
        StoredCluster.submit(
                cluster, folder, "R3,RC,RA,90,\nO4,OD,OA,850,2026-06-04T09:00:00\nN4,CY,KIN,5,\nN5,DI,FREED,5,\n");
        assertThat(cluster.feed("alerts").stream().skip(storedAlerts().size()))
                .map(alert -> alert.required("id").asString() + " " + alert.required("transfers"))
                .containsExactlyInAnyOrder("O4/ring [\"H1\",\"O2\",\"O3\",\"O4\"]", "N4/near_mule []");
        cluster.run("audit").succeeded();
    }

    private static void assertIsAnsweredAsThen(LocalCluster cluster, JsonNode then) {
        var path = then.required("path").asString();
        var again = Call.post(
                path,
                then.required("type").asString(),
                then.required("body").asString().getBytes(UTF_8));
        var reply = cluster.client().call(again).join().orThrow();
        assertHasAllOf(JsonMapper.shared().readTree(then.required("reply").asString()), reply.json(), path);
    }

    /** A later release may add fields to an answer. */
    static void assertHasAllOf(JsonNode then, JsonNode now, String place) {
        assertThat(now.getNodeType()).as(place).isEqualTo(then.getNodeType());
        if (then.isObject()) {
            then.forEachEntry((name, value) -> assertHasAllOf(value, now.path(name), place + " " + name));
        } else if (place.endsWith(" related_actions")) {
            // A later release may find more around a case, and must still show all that was shown.
            then.forEach(action -> assertThat(now).as(place).anySatisfy(each -> assertHasAllOf(action, each, "it")));
        } else if (then.isArray()) {
            assertThat(now.size()).as(place).isEqualTo(then.size());
            for (int i = 0; i < then.size(); i++) {
                assertHasAllOf(then.get(i), now.get(i), place + " " + i);
            }
        } else {
            assertThat((Object) now).as(place).isEqualTo(then);
        }
    }

    private Reply as(String holder, LocalCluster cluster, String path) {
        var token = read("tokens.json").required(holder).required("token").asString();
        return cluster.client(ClientSettings.of(cluster.folder()).withToken(token))
                .get(path)
                .join();
    }

    private JsonNode read(String name) {
        return JsonMapper.shared().readTree(folder.resolve(name));
    }
}
