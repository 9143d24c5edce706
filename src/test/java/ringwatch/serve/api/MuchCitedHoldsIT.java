package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** More cases cite these holds than one read takes in, so whatever resolves many must read several times. */
@Timeout(900)
class MuchCitedHoldsIT extends CaseworkStory {
    private static final int CHAINS = 8;
    private static final int HOLDS_OF_A_CHAIN = 7;

    @Test
    void aPreviewABulkRejectionAndExpiryEachReachThemAll() throws InterruptedException {
        admin.post("/v1/rules", "{'policy':'strict'}").ok();
        admin.post("/v1/high-risk", "{'country':'KP'}").ok();
        var holds = new ArrayList<String>();
        for (int chain = 0; chain < CHAINS; chain++) {
            var payer = "START" + chain;
            for (int leg = 0; leg < HOLDS_OF_A_CHAIN; leg++) {
                var mule = "M" + chain + "-" + leg;
                holds.add("to-" + mule);
                admin.post("/v1/flags", "{'subject':'" + mule + "','flag':'mule'}")
                        .ok();
                admin.submit(transfer(holds.getLast(), payer, mule, "100")).ok();
                payer = mule;
            }
            var end = payer;
            var lines = IntStream.range(0, 500)
                    .mapToObj(way -> transfer(end + "-" + way, end, way == 0 ? "SHARED" : end + "-ABROAD" + way, "100")
                            .replace("}", ",\"payee_country\":\"KP\"}"))
                    .toArray(String[]::new);
            assertThat(admin.submitPaced(lines).lines())
                    .hasSize(lines.length)
                    .allMatch(line -> line.path("status").asInt(0) == 200);
        }
        cluster.await(
                "all alerts",
                () -> admin.get("/v1/totals").json().path("owed_checks").asInt(1) == 0);
        var flow = ana.get("/v1/transfers/M0-6-0/file")
                .ok()
                .get("alerts")
                .valueStream()
                .filter(alert -> alert.get("kind").asString().equals("high_risk_flow"))
                .findFirst()
                .orElseThrow();
        var shared = "/v1/cases/" + flow.get("case").asString() + "/transfers";

        assertThat(ids(ana.get(shared + "?action=reject"))).containsAll(holds).doesNotHaveDuplicates();
        var rejection = ana.post(shared, "{'action':'reject','why':'fraud'}").ok();
        assertThat(rejection.get("resolved").asInt()).isEqualTo(CHAINS);
        assertThat(rejection.get("in_other_cases").asInt()).isEqualTo(holds.size());

        admin.post("/v1/rules", "{'hold_for':'PT1S','on_expiry':'reject'}").ok();
        for (var hold : holds) {
            cluster.await(
                    "the expiry of " + hold,
                    () -> admin.get("/v1/transfers/" + hold + "/file").body().contains("Unresolved after"));
        }
    }
}
