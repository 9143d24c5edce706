package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Blueprint;
import ringwatch.base.loop.Deadline;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.NodeReport;
import tools.jackson.databind.JsonNode;

/**
 * Small inputs of the kinds that break such systems, on one real cluster that settles in yen and whose nodes each run in
 * another time zone. Findings are read from alerts, which are exact even where a busy machine makes a decision time out.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HardCasesIT {
    private static final List<String> ZONES =
            List.of("Pacific/Kiritimati", "America/Los_Angeles", "Asia/Kathmandu", "Europe/Berlin", "Etc/GMT+12");
    private static final Currency YEN = Currency.getInstance("JPY");
    private static final int HUB_HISTORY = 200_000;
    private static final int HUB_LIVE = 1_000;
    /** A leg stands in two lists, of which each has three copies. */
    private static final int EDGES_PER_LEG = 6;

    private static LocalCluster cluster;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        cluster = new LocalCluster(scratch, ZONES.size());
        var hosts = Collections.nCopies(ZONES.size(), "127.0.0.1");
        cluster.folder()
                .create(new Blueprint(
                                hosts,
                                cluster.basePort(),
                                false,
                                false,
                                YEN,
                                ZoneOffset.UTC,
                                Blueprint.DEFAULT_REBUILD_AFTER)
                        .withDeadline(Deadline.of(Deadline.LONGEST)));
        startEachInItsZone(0);
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    void twoRingsThatCloseAtOnceRaiseOneAlert() {
        var rows = submit(legs("two", "A>B 100 1", "A>B 99 2", "B>C 95 3", "C>A 90 4"));

        assertThat(alerts("two")).extracting(alert -> text(alert, "id")).containsExactly("two-4/ring");
        assertReasons(rows.getLast(), "ring");
    }

    @Test
    void aRoundThatPassesAnAccountTwiceIsNoRing() {
        submit(legs("again", "D>E 100 1", "E>F 98 2", "F>E 96 3", "E>D 94 4")).forEach(HardCasesIT::assertReasons);

        assertThat(alerts("again")).isEmpty();
    }

    @Test
    void legsOutOfTimeOrderAreNoRing() {
        submit(legs("order", "E>F 100 2", "F>G 90 1", "G>E 81 3")).forEach(HardCasesIT::assertReasons);

        assertThat(alerts("order")).isEmpty();
    }

    @Test
    void yenComeBackExactlyAndHaveNoFraction() {
        submit(legs("yen", "A>B 1000 1", "B>C 800 2", "C>A 640 3", "C>A 639 4"));

        assertThat(text(saved(cluster.client(), "yen-1"), "amount")).isEqualTo("1000");
        assertThat(alerts("yen")).extracting(alert -> text(alert, "id")).containsExactly("yen-3/ring");
        var fraction =
                cluster.client().submit(legs("sen", "A>B 1000.5 1").getFirst()).join();
        assertThat(fraction.status()).isEqualTo(400);
        assertThat(fraction.text()).contains("amount");
    }

    /** Read in any host's own zone, the third leg would come first, or the fourth would close a ring too. */
    @Test
    void aTimeWithoutAZoneMeansTheSameOnEveryHost() {
        for (int node = 0; node < ZONES.size(); node++) {
            var story = "zone" + node;
            var host = cluster.clientOf(node);
            submit(
                    host,
                    legs(story, "A>B 100 10:00:00+02:00", "B>C 90 08:30:00Z", "C>A 81 09:00:00", "C>A 81 08:15:00"));

            assertThat(alerts(story))
                    .singleElement()
                    .satisfies(alert -> assertThat(texts(alert, "transfers"))
                            .containsExactly(story + "-1", story + "-2", story + "-3"));
            assertThat(text(saved(host, story + "-3"), "time"))
                    .startsWith("2027-01-04T09:00:00")
                    .endsWith("Z");
        }
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void aRingKeepsItsOneAlertAndCaseThroughLaterPaymentsAndARestartOfEveryNode() throws Exception {
        var ring = legs("kept", "A>B 100 1", "B>C 90 2", "C>A 81 3");
        var rows = submit(ring);
        submit(IntStream.range(0, 10)
                .mapToObj(i -> leg("kept", 10 + i, "ABC".charAt(i % 3) + ">OUT" + i + " 80 " + (4 + i)))
                .toList());
        var alert = alerts("kept");
        var cases = cluster.feed("cases");

        for (int node = 0; node < ZONES.size(); node++) {
            cluster.kill(node);
        }
        startEachInItsZone(1);

        assertThat(submit(ring)).isEqualTo(rows);
        assertThat(alerts("kept")).hasSize(1).isEqualTo(alert);
        assertThat(cluster.feed("cases"))
                .isEqualTo(cases)
                .filteredOn(found -> texts(found, "accounts").contains("KEPT-A"))
                .singleElement()
                .satisfies(found -> assertThat(texts(found, "alerts")).containsExactly("kept-3/ring"));
    }

    /** Most of the payments come as history, which is written as live ones are but spares the test their decisions. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aRingThroughAHubAlertsOnceAndTheHubsResentPaymentsAddNothing(@TempDir Path dataSet) throws Exception {
        submit(legs("hub", "A>H 100 1"));
        var past = IntStream.range(0, HUB_HISTORY)
                .mapToObj(i -> "past-%1$d,past-%1$d,hub-H,%2$d,2027-01-04T01:00:00Z".formatted(i, 95 + i % 20))
                .toList();
        var live = IntStream.range(0, HUB_LIVE)
                .mapToObj(i -> leg("hub", 10 + i, "P" + i + ">H " + (95 + i % 20) + " 1"))
                .toList();
        importHistory(dataSet, past);
        var rows = submit(live);
        // In another order it is another file, so the import cannot skip it as one that it has loaded.
        importHistory(dataSet, past.reversed());
        assertThat(submit(live)).isEqualTo(rows);

        submit(List.of(leg("hub", 2, "H>B 95 2"), leg("hub", 3, "B>A 90 3")));

        assertThat(alerts("hub"))
                .singleElement()
                .satisfies(alert -> assertThat(texts(alert, "transfers")).containsExactly("hub-1", "hub-2", "hub-3"));
        var decisions = cluster.feed("decisions");
        assertThat(decisions)
                .filteredOn(row -> text(row, "id").startsWith("hub-"))
                .hasSize(HUB_LIVE + 3);
        assertThat(decisions.getLast().required("position").asLong()).isGreaterThan(2L * HUB_HISTORY);
        long edges = (long) EDGES_PER_LEG * (HUB_HISTORY + decisions.size());
        cluster.await(
                edges + " edges",
                () -> cluster.status().stream().mapToLong(NodeReport::edges).sum() == edges);
    }

    private static void importHistory(Path dataSet, List<String> rows) throws IOException, InterruptedException {
        Files.writeString(dataSet.resolve("history.csv"), "id,payer,payee,amount,time\n" + String.join("\n", rows));
        cluster.run("import", dataSet).succeeded();
    }

    private static void startEachInItsZone(int shift) throws IOException, InterruptedException {
        var processes = new ArrayList<Process>();
        for (int node = 0; node < ZONES.size(); node++) {
            var line = NodeJvm.command(cluster.folder(), node);
            line.addAll(0, List.of("env", "TZ=" + ZONES.get((node + shift) % ZONES.size())));
            processes.add(cluster.spawn(line).process());
        }
        cluster.await(
                "all nodes",
                () -> cluster.status().stream().allMatch(NodeReport::ready)
                        || !processes.stream().allMatch(Process::isAlive));
        assertThat(processes).allMatch(Process::isAlive);
    }

    /** Numbers the legs from 1. */
    private static List<byte[]> legs(String story, String... legs) {
        return IntStream.range(0, legs.length)
                .mapToObj(i -> leg(story, i + 1, legs[i]))
                .toList();
    }

    /** {@code A>B 100 3} is 100 from the story's A to its B, at 3 o'clock UTC or at a time of day that is written out. */
    private static byte[] leg(String story, int number, String leg) {
        var part = leg.split("[> ]", -1);
        var time = part[3].contains(":") ? part[3] : "%02d:00:00Z".formatted(Integer.parseInt(part[3]));
        return """
                {"id":"%1$s-%2$d","payer":"%1$s-%3$s","payee":"%1$s-%4$s","amount":"%5$s","time":"2027-01-04T%6$s"}""".formatted(story, number, part[0], part[1], part[2], time).getBytes(UTF_8);
    }

    private static List<JsonNode> submit(List<byte[]> transfers) {
        return submit(cluster.client(), transfers);
    }

    private static List<JsonNode> submit(RingwatchClient client, List<byte[]> transfers) {
        var rows = client.submitLines(transfers).join().orThrow().lines();
        assertThat(rows)
                .hasSameSizeAs(transfers)
                .allMatch(row -> row.path("status").asInt() == 200);
        return rows;
    }

    private static void assertReasons(JsonNode row, String... due) {
        assertThat(texts(row, "reasons")).containsExactly(due);
    }

    /** Waits until no check is owed, so that no alert can be still to come. */
    private static List<JsonNode> alerts(String story) {
        cluster.awaitChecks();
        return cluster.feed("alerts").stream()
                .filter(alert -> text(alert, "transfer").startsWith(story + "-"))
                .toList();
    }

    private static JsonNode saved(RingwatchClient client, String id) {
        return client.transfer(id).join().orThrow().json();
    }

    private static String text(JsonNode json, String field) {
        return json.required(field).asString();
    }

    private static List<String> texts(JsonNode json, String field) {
        return json.required(field).valueStream().map(JsonNode::asString).toList();
    }
}
