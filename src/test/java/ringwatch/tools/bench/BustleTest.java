package ringwatch.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.base.config.Blueprint.DEFAULT_CURRENCY;

import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.ClusterFolder;
import ringwatch.base.model.Name;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Transfer;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.audit.EvidenceCheck;
import ringwatch.tools.audit.FakeNodes;
import ringwatch.tools.audit.Records;
import ringwatch.tools.audit.ShownAlert;
import ringwatch.tools.generate.Judged;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;
import ringwatch.tools.generate.Plant;
import ringwatch.tools.generate.Rows;
import ringwatch.tools.generate.Share;

/** Raises the alerts of planted rings and chains, with the strength that the whole oracle gives them or with the other. */
final class BustleTest {
    private static final int BLOCKS = 24;
    private static final Meridian MERIDIAN = new Meridian(21, 0.000_1, true);
    private static final Judged JUDGED = new Judged(MERIDIAN, BLOCKS * Meridian.BLOCK);
    private static final List<Plant> PLANTS = LongStream.range(0, BLOCKS)
            .mapToObj(MERIDIAN::plants)
            .flatMap(List::stream)
            .filter(plant -> plant.liveIndexes().size() > 1 && plant.kind() != Plant.Kind.NEAR_MISS)
            .filter(plant -> plant.kind().hasDemands())
            .toList();

    private final Answers answers =
            new Answers(MERIDIAN, new Schedule(0, Share.WHOLE, Meridian.BLOCK, 1, ofSeconds(0), ofSeconds(BLOCKS)));

    @TempDir
    Path scratch;

    @Test
    void theRightStrengthsPass() throws IOException {
        decide(LongStream.range(0, BLOCKS * Meridian.BLOCK));

        assertThat(faults(false)).isEmpty();
    }

    @Test
    void theyPassWhenAnotherRunSentWhatMadeTheAccountsBusy() throws IOException {
        decide(PLANTS.stream().flatMap(plant -> plant.liveIndexes().stream()).mapToLong(Long::longValue));

        assertThat(faults(false)).isEmpty();
    }

    @Test
    void everyWrongStrengthIsFound() throws IOException {
        decide(LongStream.range(0, BLOCKS * Meridian.BLOCK));

        assertThat(faults(true))
                .hasSameSizeAs(PLANTS)
                .anyMatch(fault -> fault.endsWith("its finding is not weak"))
                .anyMatch(fault -> fault.endsWith("its finding is not strong"));
    }

    private void decide(LongStream indexes) {
        indexes.forEach(index -> answers.onRow((int) index, JUDGED.position(index), 0));
    }

    private List<String> faults(boolean misgraded) throws IOException {
        var alerts = PLANTS.stream().map(plant -> alert(plant, misgraded)).toList();
        var rules = Rules.ofNewCluster(DEFAULT_CURRENCY);
        try (var nodes = new FakeNodes(scratch, (request, _) -> answer(request));
                var client = new RingwatchClient(new ClusterFolder(nodes.dir()))) {
            var check = EvidenceCheck.ofRecentAlerts(
                    new Records(client, DEFAULT_CURRENCY),
                    rules,
                    MERIDIAN.events(Part.HIGH_RISK).toList(),
                    new Bustle(answers, rules, alerts)::around);
            return alerts.stream().flatMap(alert -> check.fault(alert).stream()).toList();
        }
    }

    private static ShownAlert alert(Plant plant, boolean misgraded) {
        long judged =
                plant.liveIndexes().stream().max(Comparator.naturalOrder()).orElseThrow();
        var legs = plant.liveIndexes().stream().map(MERIDIAN::live).toList();
        var accounts = new ArrayList<>(legs.stream().map(Transfer::payer).toList());
        if (plant.kind() == Plant.Kind.CHAIN) {
            accounts.add(legs.getLast().payee());
        }
        return new ShownAlert(
                plant.shape(),
                plant.kind().reason(),
                MERIDIAN.live(judged).id(),
                legs.stream().map(Transfer::id).toList(),
                accounts,
                List.of(),
                JUDGED.isStrong(judged, plant.kind().reason()) == misgraded,
                null,
                Long.MAX_VALUE);
    }

    private static void answer(HttpServerRequest request) {
        var path = request.path();
        if (path.startsWith("/v1/transfers/")) {
            long index = MERIDIAN.liveIndexOf(Name.of(path.substring(path.lastIndexOf('/') + 1)))
                    .orElseThrow();
            var json = new String(Rows.json(MERIDIAN.live(index), DEFAULT_CURRENCY), UTF_8);
            var _ = request.response().end(json.replace("}", ",\"position\":" + JUDGED.position(index) + "}"));
        } else {
            var _ = request.response()
                    .end(path.equals("/v1/retention") ? BenchCommandTest.NO_RETENTION : "{\"country\":\"IR\"}");
        }
    }
}
