package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.client.ClientSettings;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.NodeReport;
import tools.jackson.databind.JsonNode;

/** One bank pays from one dense group of accounts into another, so that each of its checks is hard. */
class HardSearchesIT {
    private static final Instant DAY = Instant.parse("2026-01-02T00:00:00Z");
    /** A sender may be refused until the proofs have come. This is far more than they take on starved cores. */
    private static final Duration PROOF_DUE = Duration.ofSeconds(30);

    private static final Duration ALERT_DUE = Duration.ofSeconds(5);
    private static final int NODES = 5;

    /** Nodes with under a core each are too slow for the five seconds: see docs/known-issues.md. */
    private static final Duration CHECKS_DUE =
            Runtime.getRuntime().availableProcessors() < NODES ? PROOF_DUE : ALERT_DUE;

    private final SplittableRandom random = new SplittableRandom(8);
    private LocalCluster cluster;
    private RingwatchClient flood;
    private RingwatchClient other;
    private int sent;

    @Test
    void oneBanksHardSearchesStayItsOwnTrouble(@TempDir Path scratch) throws Exception {
        try (var started = new LocalCluster(scratch, NODES).withRealDeadline().create()) {
            cluster = started;
            cluster.provoke();
            importHistory(
                    scratch.resolve("groups"),
                    Stream.of(
                                    group("A", 100, 20_000, 20),
                                    group("B", 100, 20_000, 20),
                                    group("C", 1000, 100_000, 0),
                                    group("D", 1000, 100_000, 0))
                            .flatMap(rows -> rows));
            flood = bank("flood");
            other = bank("other");

            crossUntilProved("A", "B", 100);
            crossUntilProved("C", "D", 1000);

            // From now on no region is closed, though only a payment to D0 can close a ring.
            importHistory(scratch.resolve("back"), Stream.of(row("D0", "C0", 50, DAY.minusSeconds(1))));
            while (senders().noneMatch(NodeReport.HardChecks::overQuota)) {
                assertThat(sent).isLessThan(50_000);
                offer("C", "D", 1000, 500);
            }
            othersAreServed();
            assertThat(cluster.run("status").succeeded().out()).contains("hard checks of flood");

            for (int node = 0; node < NODES; node++) {
                cluster.kill(node);
            }
            cluster.restart();
            cluster.await(
                    "hard checks to begin again", () -> senders().findAny().isPresent());
            othersAreServed();
        }
    }

    /**
     * Each node makes its own proof, once it has a hard search. Whether that comes before the sender's quota is reached depends on
     * the machine, so {@code DenseGroupsTest} holds that.
     */
    private void crossUntilProved(String from, String to, int accounts) throws InterruptedException {
        assertThat(hardAmong(from, to, accounts, 500)).isPositive();
        for (int rounds = 1; hardAmong(from, to, accounts, 200) > 0; rounds++) {
            assertThat(rounds).as("rounds in which some node had no proof").isLessThan(NODES);
        }
        assertThat(senders()).noneMatch(NodeReport.HardChecks::overQuota);
    }

    /** Gets so many payments saved and checked, and returns how many of their searches proved hard. */
    private double hardAmong(String from, String to, int accounts, long payments) throws InterruptedException {
        double before = sumOverNodes("ringwatch_hard_checks_total");
        var savedBy = Instant.now().plus(PROOF_DUE);
        for (long left = payments; left > 0; left -= offer(from, to, accounts, left)) {
            assertThat(Instant.now()).as("the sender is still refused").isBefore(savedBy);
        }
        var checkedBy = Instant.now().plus(CHECKS_DUE);
        cluster.await("all checks to end", () -> sumOverNodes("ringwatch_owed_checks") == 0);
        assertThat(Instant.now()).isBefore(checkedBy);
        return sumOverNodes("ringwatch_hard_checks_total") - before;
    }

    private double sumOverNodes(String series) {
        return IntStream.range(0, NODES)
                .mapToDouble(node -> LocalCluster.metric(cluster.clientOf(node), series))
                .sum();
    }

    private void othersAreServed() throws InterruptedException {
        for (int i = 0; i < 20; i++) {
            var ring = "ring" + sent++ + "-";
            var due = Instant.now().plus(ALERT_DUE);
            var legs = IntStream.range(0, 3)
                    .mapToObj(leg -> SteadyLoad.transfer(ring + leg, ring + leg, ring + (leg + 1) % 3))
                    .toList();
            assertThat(other.submitLines(legs).join().orThrow().lines()).allMatch(HardSearchesIT::isDecided);
            cluster.await(
                    "its alert",
                    () -> cluster.feed("alerts").stream()
                            .anyMatch(alert ->
                                    alert.required("transfer").asString().equals("other:" + ring + 2)));
            assertThat(Instant.now()).isBefore(due);
        }
        var flag = "{\"subject\":\"MULE%d\",\"flag\":\"mule\"}".formatted(sent++);
        assertThat(cluster.clientOf(0).post("/v1/flags", flag).join().status()).isEqualTo(200);
        assertThat(senders()).isNotEmpty().allMatch(hard -> hard.sender().equals("flood"));
        assertThat(sumOverNodes("ringwatch_unfinished_hard_checks{sender=\"flood\"}"))
                .isPositive();
    }

    private Stream<NodeReport.HardChecks> senders() {
        return cluster.status().stream().flatMap(node -> node.hardChecks().stream());
    }

    /** Sends two hundred a second, and returns how many were saved. */
    private long offer(String from, String to, int accounts, long payments) throws InterruptedException {
        var replies = new ArrayList<CompletableFuture<Reply>>();
        for (int i = 0; i < payments; i++, Thread.sleep(5)) {
            replies.add(flood.submit("{\"id\":\"T%d\",\"payer\":\"%s\",\"payee\":\"%s\",\"amount\":50}"
                    .formatted(sent++, from + random.nextInt(accounts), to + random.nextInt(accounts))
                    .getBytes(UTF_8)));
        }
        return replies.stream().filter(reply -> reply.join().status() < 300).count();
    }

    private RingwatchClient bank(String name) throws IOException, InterruptedException {
        var token = cluster.run("token create", "--role", "bank", "--name", name)
                .succeeded()
                .out();
        return cluster.client(
                ClientSettings.of(cluster.folder()).withToken(token.strip()).withRetryFor(Duration.ZERO));
    }

    private Stream<String> group(String name, int accounts, int transfers, int spread) {
        return Stream.generate(() -> row(
                        name + random.nextInt(accounts),
                        name + random.nextInt(accounts),
                        50 - spread / 2 + random.nextInt(spread + 1),
                        DAY.plusMillis(random.nextInt(86_400_000))))
                .limit(transfers);
    }

    private String row(String payer, String payee, int amount, Instant time) {
        return "H%s,%s,%s,%d,%s".formatted(Long.toHexString(random.nextLong()), payer, payee, amount, time);
    }

    private void importHistory(Path dataSet, Stream<String> rows) throws IOException, InterruptedException {
        Files.write(
                Files.createDirectory(dataSet).resolve("history.csv"),
                Stream.concat(Stream.of("id,payer,payee,amount,time"), rows).toList());
        cluster.run("import", dataSet).succeeded();
    }

    private static boolean isDecided(JsonNode line) {
        return line.required("status").asInt() == 200;
    }
}
