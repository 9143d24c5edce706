package ringwatch.tools.backtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import ringwatch.base.model.Reason;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The command's side, against nodes that answer as a test says. */
class DriverTest {
    private static final String CLEAN = "{'finished':true,'findings':[]}";
    private static final String GIVEN_UP = "{'finished':false,'findings':[]}";
    private static final String RING_AND_NEAR_MULE = """
            {'finished':true,'findings':[{'kind':'ring','strength':'strong','accounts':['HUB','A','B']},
              {'kind':'near_mule','strength':'strong','accounts':['HUB','M'],'links':['phone:1']}]}""";

    private final List<Long> judged = new ArrayList<>();

    @Test
    void whatAStepLeavesIsSentAgainAndEachTransferCountsOnce() throws Exception {
        var tally = run(1_000, position -> position % 10 == 0 ? RING_AND_NEAR_MULE : CLEAN);

        assertThat(judged).hasSize(1_000).doesNotHaveDuplicates();
        var report = new Report(new Selection(1, 1_000, 1_000), tally, 1).json();
        assertThat(report.at("/in_force/decisions/approve/rate").asDouble()).isOne();
        assertThat(report.at("/tried/decisions/hold")).hasToString("{\"count\":100,\"rate\":0.1}");
        assertThat(report.at("/tried/decisions/review/count").asInt()).isZero();
        assertThat(report.at("/tried/reasons/near_mule/count").asInt()).isEqualTo(100);
        assertThat(report.at("/accounts"))
                .hasToString("[{\"name\":\"HUB\",\"in_force\":{},\"tried\":{\"ring\":100,\"near_mule\":100}}]");
        assertThat(report.at("/identifiers/0/name").asString()).isEqualTo("phone:1");
    }

    @Test
    void aSearchThatIsGivenUpTwiceIsUnfinishedAndNeverApproved() throws Exception {
        var tally = run(
                10,
                position ->
                        position == 3 || (position == 4 && Collections.frequency(judged, 4L) == 1) ? GIVEN_UP : CLEAN);

        assertThat(tally.count(Side.TRIED, "approve")).isEqualTo(9);
        assertThat(new Report(new Selection(1, 10, 10), tally, 1).lines())
                .anyMatch(line -> line.matches(" +unfinished +0 +0.00% +1 +10.00%"))
                .anyMatch(line -> line.contains("given up twice"));
    }

    @Test
    void aWeakFindingIsCountedApartAndStopsNothing() throws Exception {
        var weak = RING_AND_NEAR_MULE.replace("strong", "weak");
        var tally = run(10, position -> position <= 3 ? RING_AND_NEAR_MULE : position <= 5 ? weak : CLEAN);

        var report = new Report(new Selection(1, 10, 10), tally, 1).json();
        assertThat(report.at("/tried/decisions/approve/count").asInt()).isEqualTo(7);
        assertThat(report.at("/tried/weak_reasons/ring/count").asInt()).isEqualTo(2);
        assertThat(report.at("/accounts/0/tried/ring").asInt()).isEqualTo(3);
        var fraud = new FraudReport(tally, 0, new LinkedHashMap<>()).json();
        assertThat(fraud.at("/amount").asString()).isEqualTo("25.00");
        assertThat(fraud.at("/in_force/amount_stopped").asString()).isEqualTo("0.00");
        assertThat(fraud.at("/tried"))
                .hasToString(tree("{'stopped':3,'only_weak':2,'unfinished':0,'amount_stopped':'7.50'}")
                        .toString());
    }

    @Test
    void aBusyAccountCountsOnceHoweverOftenItIsPaid() throws Exception {
        var tally = run(9, _ -> "{'finished':true,'findings':[],'busy':['HUB'],'busy_at_amount':[]}");

        var report = new Report(new Selection(1, 9, 9), tally, 1).json();
        assertThat(report.at("/tried/busy")).hasToString("{\"count\":1,\"rate\":0.1}");
        assertThat(report.at("/tried/busy_at_amount/count").asInt()).isZero();
    }

    @Test
    void aChangeToTheRulesInForceEndsTheRun() {
        var driver = driver(positions ->
                tree("{'in_force':{'flow_min_legs':%d},'tried':{},'items':[],'left':[]}".formatted(positions.size())));

        assertThatThrownBy(() -> driver.run(LongStream.rangeClosed(1, 201))).hasMessageContaining("changed during");
    }

    @Test
    void aSampleIsEvenRepeatableAndBlindToARhythm() {
        var selection = new Selection(5_000_000_001L, 5_001_000_000L, 1_000);
        long[] positions = selection.positions().toArray();

        assertThat(positions).hasSize(1_000).isEqualTo(selection.positions().toArray());
        for (int i = 0; i < positions.length; i++) {
            assertThat((positions[i] - selection.from()) / 1_000).isEqualTo(i);
        }
        assertThat(selection.positions().filter(position -> position % 2 == 0).count())
                .isBetween(400L, 600L);
        assertThat(new Selection(7, 9, Long.MAX_VALUE).positions()).containsExactly(7L, 8L, 9L);
    }

    @Test
    void aFrequentCauseKeepsItsCountAmongMoreNamesThanFit() {
        var causes = new Causes(10);
        for (int i = 0; i < 1_000; i++) {
            causes.add("hub", Side.TRIED, Reason.RING);
            causes.add("once-" + i, Side.TRIED, Reason.RING);
        }

        assertThat(causes.top(1_000)).hasSizeLessThanOrEqualTo(10);
        assertThat(causes.top(1).getFirst().alerts(Side.TRIED)).isEqualTo(1_000);
    }

    /** Each step has time for seven transfers, which are clean under the rules in force. */
    private Tally run(long transfers, LongFunction<String> tried) throws InterruptedException {
        return driver(positions -> {
                    int count = Math.min(7, positions.size());
                    judged.addAll(positions.subList(0, count));
                    var items = positions.subList(0, count).stream()
                            .map(position ->
                                    "{'position':%d,'payer':'P%<d','payee':'HUB','amount':'2.50','in_force':%s,'tried':%s}"
                                            .formatted(position, CLEAN, tried.apply(position)))
                            .toList();
                    return tree("{'in_force':{},'tried':{},'items':%s,'left':%s}"
                            .formatted(items, positions.subList(count, positions.size())));
                })
                .run(LongStream.rangeClosed(1, transfers));
    }

    private static Driver driver(Function<List<Long>, JsonNode> node) {
        return new Driver(node.andThen(CompletableFuture::completedFuture), 3, _ -> {});
    }

    private static JsonNode tree(String singleQuoted) {
        return JsonMapper.shared().readTree(singleQuoted.replace('\'', '"'));
    }
}
