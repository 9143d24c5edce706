package ringwatch.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import ringwatch.tools.cli.LocalCluster;
import ringwatch.tools.cli.Main;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Exports from a real cluster to real servers. What they hold must equal the feeds, whatever was decided. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
class ExportIT {
    private Path scratch;
    private LocalCluster cluster;
    private PostgresStore postgres;
    private KafkaStore kafka;

    @BeforeAll
    void start(@TempDir Path scratch) throws Exception {
        this.scratch = scratch;
        kafka = new KafkaStore(scratch.resolve("kafka"));
        postgres = new PostgresStore();
        cluster = LocalCluster.up(scratch, 5);
        cluster.client()
                .post("/v1/flags", "{\"subject\":\"MULE\",\"flag\":\"mule\"}")
                .join()
                .orThrow();
        Payments.send(cluster.client(), "first", 1);
        Payments.sendWeakRing(cluster.client());
        cluster.awaitChecks();
        resolve("release", "fine");
        resolve("reject", "a mule");
        Payments.tellOutcomes(cluster.client());
    }

    @AfterAll
    void stop() throws Exception {
        for (var server : new AutoCloseable[] {cluster, postgres, kafka}) {
            if (server != null) {
                server.close();
            }
        }
    }

    List<Store> stores() {
        return List.of(postgres, kafka);
    }

    @Test
    void nothingIsDoubledOrLostThroughKillsRivalsAndOutages() throws Exception {
        var random = new Random(1);
        var exporters = new ArrayList<LocalCluster.Running>();
        try (var _ = new Payments(cluster.client(), "load")) {
            for (int kill = 0; kill < 2; kill++) {
                var doomed = List.of(spawn(postgres), spawn(kafka));
                awaitStart(doomed);
                Thread.sleep(random.nextInt(800));
                doomed.forEach(exporter -> exporter.process().destroyForcibly());
            }
            exporters.addAll(List.of(spawn(postgres), spawn(postgres), spawn(kafka), spawn(kafka)));
            awaitStart(exporters);
            awaitProgress();

            for (var store : stores()) {
                store.kill();
            }
            Thread.sleep(1000);
            for (var store : stores()) {
                store.start();
            }
            awaitProgress();

            for (int node = 0; node < 3; node++) {
                cluster.freeze(node);
            }
            cluster.await(
                    "an exporter to miss the cluster",
                    () -> exporters.stream().anyMatch(exporter -> log(exporter).contains("Cluster: ")));
            for (int node = 0; node < 3; node++) {
                cluster.thaw(node);
            }
            awaitProgress();
        }
        cluster.awaitChecks();
        for (var store : stores()) {
            for (var feed : store.target("faults").feeds()) {
                awaitCount(store, feed, cluster.feed(feed.path()).size());
            }
            store.assertHoldsTheFeeds("faults", cluster);
        }
        for (var exporter : exporters) {
            assertThat(exporter.process().isAlive()).as(log(exporter)).isTrue();
            assertThat(log(exporter)).doesNotContain(postgres.server.password());
            exporter.process().destroyForcibly();
        }
    }

    @ParameterizedTest(autoCloseArguments = false)
    @MethodSource("stores")
    void furtherFeedsMayBeAddedLeftOutAndTakenUpAgain(Store store) throws Exception {
        var all = "--with=resolutions,outcomes,changes";
        for (var options : List.of(new String[0], new String[] {all}, new String[0], new String[] {all})) {
            resolve("reject", "once more");
            exportOnce(store.arguments("further"), options).succeeded();
        }

        store.assertHolds(List.of(Feed.ALERTS, Feed.RESOLUTIONS, Feed.OUTCOMES), "further", cluster);
        assertThat(withoutNulls(store.read("further", Feed.CHANGES)))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(withoutNulls(cluster.feed("changes")));
        assertRefused(exportOnce(store.arguments("further"), all, tokenOption("analyst")), "403");
    }

    private static List<JsonNode> withoutNulls(List<JsonNode> changes) {
        changes.forEach(change -> ((ObjectNode) change).removeNulls());
        return changes;
    }

    @Test
    void postgresTakesIdsAndCasesThatComeAgainAfterTheyWereForgotten() throws Exception {
        var pages = Stream.of(Feed.DECIDED_TRANSFERS, Feed.ALERTS, Feed.CASES)
                .map(feed -> firstPage(feed, 1))
                .toList();
        try (var session = open(postgres, "again")) {
            var once = session.bookmark().after(pages);
            session.write(pages, once);
            ((ObjectNode) pages.get(0).items().getFirst()).put("position", 1L << 40);
            ((ObjectNode) pages.get(1).items().getFirst()).put("made_at", "2100-01-01T00:00:00Z");
            session.write(pages, once.after(pages));
        }
        assertThat(postgres.read("again", Feed.DECISIONS)).hasSize(2);
        assertThat(postgres.read("again", Feed.ALERTS)).hasSize(2);
        assertThat(postgres.read("again", Feed.CASES)).hasSize(1);
    }

    @ParameterizedTest(autoCloseArguments = false)
    @MethodSource("stores")
    void aTransactionThatBreaksOffLeavesNothing(Store store) throws Exception {
        var decisions = firstPage(Feed.DECISIONS, 5);
        var alerts = firstPage(Feed.ALERTS, 2);
        var after = Bookmark.START.after(List.of(decisions, alerts));
        ((ObjectNode) alerts.items().getLast()).remove("id");
        try (var session = open(store, "broken")) {
            assertThatThrownBy(() -> session.write(List.of(decisions, alerts), after))
                    .hasMessageContaining("id");
        }

        exportOnce(store.arguments("broken")).succeeded();
        store.assertHoldsTheFeeds("broken", cluster);
    }

    @ParameterizedTest(autoCloseArguments = false)
    @MethodSource("stores")
    void anExporterThatWasOvertakenCannotWrite(Store store) throws Exception {
        var pages = List.of(firstPage(Feed.DECISIONS, 5));
        try (var overtaken = open(store, "rivals")) {
            exportOnce(store.arguments("rivals")).succeeded();

            assertThatThrownBy(() -> overtaken.write(pages, Bookmark.START.after(pages)))
                    .isInstanceOf(Setback.class)
                    .hasMessageContaining("Another exporter");
        }
        store.assertHoldsTheFeeds("rivals", cluster);
    }

    @ParameterizedTest(autoCloseArguments = false)
    @MethodSource("stores")
    void anotherClustersResultsAreRefused(Store store) throws Exception {
        var sameIds = firstPage(Feed.DECISIONS, 5);
        sameIds.items().forEach(row -> ((ObjectNode) row).put("decided_at", "2020-01-01T00:00:00.000001Z"));
        var ahead = new Page(
                Feed.DECISIONS, "99999995", firstPage(Feed.DECISIONS, 5).items(), "100000000");
        for (var page : List.of(sameIds, ahead)) {
            var place = "foreign" + page.next();
            try (var session = open(store, place)) {
                session.write(List.of(page), session.bookmark().after(List.of(page)));
            }

            assertRefused(exportOnce(store.arguments(place)), "decisions that this cluster never made");
            assertThat(store.read(place, Feed.ALERTS)).isEmpty();
        }
    }

    @ParameterizedTest(autoCloseArguments = false)
    @MethodSource("stores")
    void aPlaceThatSomeoneElseUsesIsRefused(Store store) throws Exception {
        store.occupy("taken");

        assertRefused(exportOnce(store.arguments("taken")), "decisions");
    }

    @Test
    void aBacklogOfSeveralPagesIsExportedAndThenTakenUpAgain() throws Exception {
        Payments.send(cluster.client(), "backlog", 320);
        for (int round = 0; round < 2; round++) {
            cluster.awaitChecks();
            assertThat(cluster.feed("cases")).hasSizeGreaterThan(Feed.CASES.pageSize());
            exportOnce(postgres.arguments("backlog")).succeeded();
            postgres.assertHoldsTheFeeds("backlog", cluster);
            Payments.send(cluster.client(), "after" + round, 1);
        }
        cluster.awaitChecks();
    }

    @Test
    void tablesOfTheFirstReleaseGetTheirTransfersAndResolutionsOnce() throws Exception {
        Payments.send(cluster.client(), "upgrade", 320);
        Payments.send(cluster.client(), "further", 320);
        cluster.awaitChecks();
        int written = Feed.BACKFILL.pageSize() + 5;
        assertThat(cluster.feed("decisions")).hasSizeGreaterThan(written);
        postgres.writeAsFirstRelease("upgraded", firstPage(Feed.DECISIONS, written));
        // An exporter that dies after the upgrade, with nothing filled in yet.
        open(postgres, "upgraded").close();

        for (int run = 0; run < 2; run++) {
            exportOnce(postgres.arguments("upgraded")).succeeded();
            postgres.assertHoldsTheFeeds("upgraded", cluster);
            resolve("release", "later");
        }
        assertThat(postgres.read("upgraded", Feed.DECISIONS))
                .allSatisfy(row -> assertThat(row.propertyNames()).contains("payer", "payee", "amount"));
        var row = postgres.read("upgraded", Feed.DECISIONS).getFirst();
        var path = "/v1/transfers/"
                + URLEncoder.encode(row.required("id").asString(), UTF_8).replace("+", "%20");
        var transfer = cluster.client().get(path).join().orThrow().json();
        row.forEachEntry((field, value) -> assertThat((Object) value).isEqualTo(transfer.get(field)));
    }

    @Test
    @Timeout(120)
    void anExporterThatIsCutOffInTheMiddleOfAPageGivesUpAndLocksNobodyOut() throws Exception {
        var pages = List.of(firstPage(Feed.DECISIONS, 5));
        ((ObjectNode) pages.getFirst().items().getFirst()).put("padding", "x".repeat(16 << 20));
        var url = postgres.server.url();
        int port = URI.create(url.substring("jdbc:".length())).getPort();
        try (var relay = new SilentRelay(port, 100_000)) {
            var relayed = url.replace(":" + port, ":" + relay.port()) + "&socketTimeout=5";
            try (var lost = new PostgresTarget(relayed, Optional.of(postgres.server.password()), "lost").open()) {
                assertThatThrownBy(() -> lost.write(pages, lost.bookmark().after(pages)))
                        .isInstanceOf(Setback.class);
            }

            exportOnce(postgres.arguments("lost")).succeeded();
        }
        postgres.assertHoldsTheFeeds("lost", cluster);
    }

    @Test
    void aSessionThatHasNothingToWriteNoticesThatItsBookmarkHasChanged() throws Exception {
        try (var idle = open(postgres, "idle")) {
            idle.checkBookmark();
            exportOnce(postgres.arguments("idle")).succeeded();

            assertThatThrownBy(idle::checkBookmark).isInstanceOf(Setback.class);
        }
    }

    @Test
    void aReasonWithACharacterThatPostgresLacksDoesNotStopTheExport() throws Exception {
        var page = firstPage(Feed.RESOLUTIONS, 1);
        ((ObjectNode) page.items().getFirst()).put("why", "a\0b");
        try (var session = open(postgres, "nul")) {
            session.write(List.of(page), session.bookmark().after(List.of(page)));
        }
        assertThat(postgres.read("nul", Feed.RESOLUTIONS)
                        .getFirst()
                        .required("why")
                        .asString())
                .isEqualTo("a\uFFFDb");
    }

    @Test
    void oneRoundEndsUnderSteadyTrafficWithAllThatWasThereAtItsStart() throws Exception {
        try (var _ = new Payments(cluster.client(), "steady")) {
            var feeds = postgres.target("steady").feeds();
            var atStart = feeds.stream().collect(toMap(feed -> feed, feed -> keys(feed, cluster.feed(feed.path()))));

            exportOnce(postgres.arguments("steady")).succeeded();

            for (var feed : feeds) {
                var missing = new HashSet<>(atStart.get(feed));
                missing.removeAll(keys(feed, postgres.read("steady", feed)));
                assertThat(missing).as("missing %s", feed).isEmpty();
            }
            int exported = postgres.read("steady", Feed.DECISIONS).size();
            cluster.await(
                    "the traffic to go on", () -> totals().required("decisions").asLong() > exported);
        }
        cluster.awaitChecks();
    }

    @Test
    void anAnalystsTokenAndOneNodeAreEnoughButABanksIsNot() throws Exception {
        var node = "--nodes=" + cluster.folder().urls().getLast();

        assertRefused(export(postgres.arguments("remote"), "--once", node, tokenOption("bank")), "403");
        export(postgres.arguments("remote"), "--once", node, tokenOption("analyst"))
                .succeeded();
        postgres.assertHoldsTheFeeds("remote", cluster);
    }

    @Test
    void mistakesWithPasswordsEndTheCommandWithoutShowingThem() throws Exception {
        var url = postgres.server.url();
        var wrong = Files.writeString(scratch.resolve("wrong"), "hunter2");
        var malformed = Files.writeString(scratch.resolve("client.properties"), """
                security.protocol=SASL_PLAINTEXT
                sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required password=a hunter2;
                """);

        assertRefused(exportOnce(List.of("postgres", "--url", url + "&password=hunter2")), "--password-file");
        assertRefused(exportOnce(List.of("postgres", "--url", url), "--password-file=" + wrong), "authentication");
        assertRefused(exportOnce(kafka.arguments("secret"), "--properties=" + malformed), "sasl.jaas.config");
    }

    /** Resolves the transfer of the first alert that still waits. */
    private void resolve(String action, String why) {
        var done = keys(Feed.RESOLUTIONS, cluster.feed("resolutions"));
        var id = cluster.feed("alerts").stream()
                .filter(alert -> alert.has("case"))
                .map(alert -> alert.required("transfer").asString())
                .filter(transfer -> !done.contains(transfer))
                .findFirst()
                .orElseThrow();
        var path = "/v1/transfers/" + URLEncoder.encode(id, UTF_8).replace("+", "%20") + "/actions";
        cluster.client()
                .post(path, "{\"action\":\"" + action + "\",\"why\":\"" + why + "\"}")
                .join()
                .orThrow();
    }

    private static Set<String> keys(Feed feed, List<JsonNode> items) {
        return items.stream().map(feed::keyOf).collect(toSet());
    }

    private static void assertRefused(LocalCluster.Result result, String cause) {
        assertThat(result.err()).contains(cause).doesNotContain("hunter2", "\tat ");
        assertThat(result.status()).isEqualTo(1);
    }

    private String tokenOption(String role) throws Exception {
        var reply = cluster.client()
                .post("/v1/tokens", "{\"name\":\"exports\",\"role\":\"" + role + "\"}")
                .join();
        var token = reply.orThrow().json().required("token").asString();
        return "--token-file=" + Files.writeString(scratch.resolve(role), token + "\n");
    }

    private Page firstPage(Feed feed, int items) {
        var source = new Source(cluster.client());
        return feed == Feed.CASES ? source.readCases(null, null, items) : source.read(feed, null, "", items);
    }

    private static Target.Session open(Store store, String place) throws InterruptedException {
        return open(store.target(place));
    }

    /** The server may still be starting. */
    static Target.Session open(Target target) throws InterruptedException {
        while (true) {
            try {
                return target.open();
            } catch (Setback _) {
                Thread.sleep(200);
            }
        }
    }

    private LocalCluster.Result exportOnce(List<String> target, String... options) {
        var all = Stream.concat(Stream.of("--once", "--dir=" + cluster.folder().dir()), Stream.of(options));
        return export(target, all.toArray(String[]::new));
    }

    private static LocalCluster.Result export(List<String> target, String... options) {
        var err = new StringWriter();
        var line = Stream.of(List.of("export"), target, List.of(options)).flatMap(List::stream);
        int status = Main.commandLine().setErr(new PrintWriter(err, true)).execute(line.toArray(String[]::new));
        return new LocalCluster.Result(status, "", err.toString());
    }

    private LocalCluster.Running spawn(Store store) throws Exception {
        var arguments = store.arguments("faults");
        return cluster.spawn(
                "export " + arguments.getFirst(), arguments.stream().skip(1).toArray());
    }

    private void awaitStart(List<LocalCluster.Running> exporters) throws InterruptedException {
        for (var exporter : exporters) {
            cluster.await("an exporter's start", () -> {
                assertThat(exporter.process().isAlive()).as(log(exporter)).isTrue();
                return log(exporter).contains("Starting after");
            });
        }
    }

    /** Until both targets hold a decision that was made after now. */
    private void awaitProgress() throws Exception {
        long decisions = totals().required("decisions").asLong();
        for (var store : stores()) {
            awaitCount(store, Feed.DECISIONS, decisions + 1);
        }
    }

    private static void awaitCount(Store store, Feed feed, long count) throws Exception {
        while (store.read("faults", feed).size() < count) {
            Thread.sleep(200);
        }
    }

    private JsonNode totals() {
        return cluster.client().get("/v1/totals").join().orThrow().json();
    }

    private static String log(LocalCluster.Running exporter) {
        try {
            return Files.readString(exporter.err());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
