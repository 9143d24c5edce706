package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.oracle.Oracle;

/**
 * Holds seven real nodes, with several check loops each, to the oracle while their lists are cached, thinned and dropped and their edges turn
 * cold. Five nodes cache no lists, and the simulator changes nothing within a step.
 */
class ChangingListsIT {
    private static final int NODES = 7;
    private static final int HUBS_IN_AN_IMPORT = 12;

    /** Enough for a list to be thinned, and for a flagged hub to get a sketch. */
    private static final int STAFF = 21_000;

    /** With so many, the search for a shop's payment to a hub reads enough of the hub's list to have it cached. */
    private static final int SHOPPERS = 1_000;

    /** For the nodes in turn: room to cache every list, and so little that edges turn cold and no list is cached. */
    private static final List<Integer> EDGE_BYTES = List.of(400_000_000, 7_000_000);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Oracle oracle = new Oracle();
    private final List<String> expected = new ArrayList<>();
    private final Map<String, Transfer> sent = new HashMap<>();
    private LocalCluster cluster;
    private List<RingwatchClient> nodes;
    private int hubs;
    private int transfers;

    /** The oracle needs only the order of the events. */
    private long position;

    @Test
    void alertsAreJustThoseOfTheOracle(@TempDir Path scratch) throws Exception {
        try (var started = LocalCluster.up(scratch, NODES)) {
            cluster = started;
            restartWithManyLoopsAndLittleMemory();
            cluster.client().post("/v1/rules", "{\"policy\":\"strict\"}").join().orThrow();

            for (int imports = 0; imports < 2; imports++) {
                importHubsBesidePayments(Files.createDirectory(scratch.resolve("hubs" + imports)));
                getListsCached();
                payUntilItRises("ringwatch_large_list_probes_total{answer=\"cache\"}");
                payUntilItRises("ringwatch_large_list_probes_total{answer=\"thinned\"}");
            }
            payUntilItRises("ringwatch_edge_disk_reads_total");
            cluster.client()
                    .post("/v1/flags", "{\"subject\":\"HUB0\",\"flag\":\"mule\"}")
                    .join()
                    .orThrow();
            oracle.add(new Saved(++position, new Event.Flagged(Name.of("HUB0"), Flag.MULE, false)));
            pay();

            assertThat(cluster.feed("alerts"))
                    .map(alert -> alert.required("transfer").asString() + " "
                            + alert.required("kind").asString())
                    .containsExactlyInAnyOrderElementsOf(expected)
                    .anyMatch(alert -> alert.endsWith(" ring"))
                    .anyMatch(alert -> alert.endsWith(" near_mule"));
            assertThat(sum("ringwatch_failures_total")).isZero();
        }
    }

    private void restartWithManyLoopsAndLittleMemory() throws IOException, InterruptedException {
        cluster.run("down").succeeded();
        for (int node = 0; node < NODES; node++) {
            var line = NodeJvm.command(cluster.folder(), node);
            int edgeBytes = EDGE_BYTES.get(node % EDGE_BYTES.size());
            line.addAll(
                    line.indexOf("-cp"), List.of("-XX:ActiveProcessorCount=8", "-Dringwatch.edge.bytes=" + edgeBytes));
            var _ = cluster.start(node, line);
        }
        cluster.restart();
        nodes = IntStream.range(0, NODES).mapToObj(cluster::clientOf).toList();
    }

    /** An import of this size drops all cached and thinned lists. */
    private void importHubsBesidePayments(Path dataSet) throws IOException, InterruptedException {
        var legs = new ArrayList<Transfer>();
        IntStream.range(hubs, hubs + HUBS_IN_AN_IMPORT).forEach(hub -> addHub(hub, legs));
        legs.forEach(leg -> oracle.add(new Saved(++position, new Event.Live(leg))));
        var rows = legs.stream().map(leg -> text("%s,%s,%s,%d,%s", leg));
        Files.write(
                dataSet.resolve("history.csv"),
                Stream.concat(Stream.of("id,payer,payee,amount,time"), rows).toList());

        var importing = cluster.spawn("import", dataSet);
        while (hubs > 0 && importing.process().isAlive()) {
            pay();
        }
        importing.finish().succeeded();
        hubs += HUBS_IN_AN_IMPORT;
    }

    /** Seven legs lead from V through the hub to U. The trees beside them lead nowhere, and make a search's plans long. */
    private void addHub(int hub, List<Transfer> legs) {
        var way = List.of("V", "A", "B", "HUB", "X", "Y", "Z", "U");
        for (int leg = 1; leg < way.size(); leg++) {
            legs.add(transfer(way.get(leg - 1) + hub, way.get(leg) + hub, 100, 100 * leg));
        }
        addTrees("V" + hub, "U" + hub, 1, legs);
        IntStream.range(0, STAFF).forEach(i -> legs.add(transfer("HUB" + hub, "STAFF" + i, 100, 450)));
        IntStream.range(0, SHOPPERS).forEach(i -> legs.add(transfer("SHOPPER" + i, "SHOP" + hub, 100, 340)));
    }

    private void addTrees(String payer, String payee, int depth, List<Transfer> legs) {
        for (int i = 0; i < 10 && depth <= 3; i++) {
            legs.add(transfer(payer, payer + "-" + i, 100, 100 * depth - 1));
            legs.add(transfer(payee + "-" + i, payee, 100, 801 - 100 * depth));
            addTrees(payer + "-" + i, payee + "-" + i, depth + 1, legs);
        }
    }

    /** Before any ring through a new hub: the first search to meet its crowd changes the list's state, and later ones know the ring's legs. */
    private void getListsCached() throws InterruptedException {
        cluster.await("cached lists", () -> {
            pay(hub -> List.of(takings(hub)));
            return sum("ringwatch_cached_lists{state=\"whole\"}") >= HUBS_IN_AN_IMPORT;
        });
    }

    private void payUntilItRises(String series) throws InterruptedException {
        double before = sum(series);
        cluster.await(series + " to rise", () -> {
            pay();
            return sum(series) > before;
        });
    }

    private void pay() {
        pay(this::payments);
    }

    /** All nodes get payments around one hub at once. A round has some hubs of each import. */
    private void pay(IntFunction<List<Transfer>> payments) {
        for (int hub = 0; hub < hubs; hub += hubs / HUBS_IN_AN_IMPORT) {
            int around = hub;
            var replies = nodes.stream()
                    .map(node -> node.submitLines(linesOf(payments.apply(around))))
                    .toList();
            replies.stream()
                    .flatMap(reply -> reply.join().orThrow().lines().stream())
                    .sorted(Comparator.comparingLong(
                            row -> row.required("position").asLong()))
                    .forEach(
                            row -> expectAlertsOf(sent.remove(row.required("id").asString())));
        }
        cluster.awaitChecks();
    }

    /** Most close a ring, and some miss it by their amount. One has the hub's payments searched in vain. */
    private List<Transfer> payments(int hub) {
        var some = new ArrayList<Transfer>();
        IntStream.range(0, 3).forEach(_ -> some.add(transfer("U" + hub, "V" + hub, random.nextInt(70, 101), 1_000)));
        some.add(transfer("STRANGER", "STAFF" + random.nextInt(STAFF), 100, 1_000));
        some.add(transfer("U" + (hub + 1) % hubs, "HUB" + hub, 100, 1_000));
        some.add(takings(hub));
        return some;
    }

    /** It is dated before the hub's payday, so its search has a use for dead ends. */
    private Transfer takings(int hub) {
        return transfer("SHOP" + hub, "HUB" + hub, 100, 350);
    }

    private List<byte[]> linesOf(List<Transfer> some) {
        some.forEach(transfer -> sent.put(transfer.id().toString(), transfer));
        var json = "{\"id\":\"%s\",\"payer\":\"%s\",\"payee\":\"%s\",\"amount\":\"%d\",\"time\":\"%s\"}";
        return some.stream()
                .map(transfer -> text(json, transfer).getBytes(UTF_8))
                .toList();
    }

    private void expectAlertsOf(Transfer transfer) {
        oracle.add(new Saved(++position, new Event.Live(transfer)));
        oracle.reasons(position)
                .forEach(reason ->
                        expected.add(transfer.id() + " " + reason.name().toLowerCase(Locale.ROOT)));
    }

    private Transfer transfer(String payer, String payee, int euros, int second) {
        long micros = TimeUnit.SECONDS.toMicros(1_767_225_600L + second);
        return new Transfer(
                Name.of("T" + ++transfers), Name.of(payer), Name.of(payee), 100L * euros, micros, false, null);
    }

    private static String text(String form, Transfer transfer) {
        var time = Instant.EPOCH.plus(transfer.timeMicros(), ChronoUnit.MICROS);
        return form.formatted(transfer.id(), transfer.payer(), transfer.payee(), transfer.amountMinor() / 100, time);
    }

    private double sum(String series) {
        return nodes.stream()
                .mapToDouble(node -> LocalCluster.metric(node, series))
                .sum();
    }
}
