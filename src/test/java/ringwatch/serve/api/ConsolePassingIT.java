package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.CaseworkStory.timed;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Money that passes through an account, and large rings, from the payment to the analyst's page. */
class ConsolePassingIT extends ConsoleStory {
    @Test
    void aFunnelGoesToReviewAndItsCaseIsThePayers() throws Exception {
        collect("MO", 10, "900");

        var row = admin.submit(timed("funnel", "MO", "BOSS", "8900", "12:00")).ok();

        assertThat(row.get("decision").asString()).isEqualTo("review");
        assertThat(row.get("reasons").values()).map(JsonNode::asString).containsExactly("pass_through");
        openCase(caseOf("funnel"));
        browser.sees(
                "MO received 9,000 EUR from 10 payers, and passed 8,900 EUR on to 1 payee in 2 hours.",
                "the money of many payers went to few payees",
                "The table has 2 more");
        browser.seesInGraph("BOSS");
        picture("aFunnel");
    }

    @Test
    void aRelayShowsWhereItsFeederGotTheMoney() throws Exception {
        admin.submit(timed("r1", "SOURCE", "FEEDER", "3000", "10:00")).ok();
        var weak = admin.submit(timed("r2", "FEEDER", "RELAY", "2900", "11:00")).ok();
        admin.submit(timed("r3", "RELAY", "END", "2800", "12:00")).ok();

        assertThat(weak.get("weak_reasons").values()).map(JsonNode::asString).containsExactly("pass_through");
        openCase(caseOf("r3"));
        browser.sees("had just received unusual sums too", "Between others");
        browser.seesInGraph("SOURCE");
        picture("aRelay");
        browser.enter("[type=search]", "r2");
        browser.sees("Weak, because the account had received as much before, within 90 days, or the money did not go");
    }

    @Test
    void aGatheringShowsThePayeesOtherPayers() throws Exception {
        collect("SINK", 2, "2500");
        admin.submit(timed("g1", "ORIGIN", "MIDDLE", "3000", "10:00")).ok();
        admin.submit(timed("g2", "MIDDLE", "SINK", "2900", "11:00")).ok();

        openCase(caseOf("g2"));
        browser.sees("the payee has gathered unusual sums from three payers or more");
        picture("aGathering");
    }

    @Test
    void aPaddedRingIsHeldIfItIsLarge() throws Exception {
        collect("PADDED", 6, "600");
        admin.submitLines(timed("p1", "ANN", "PADDED", "1000", "09:00"), timed("p2", "PADDED", "BEN", "950", "13:00"))
                .lines();

        var row = admin.submit(timed("p3", "BEN", "ANN", "900", "15:00")).ok();

        assertThat(row.get("decision").asString()).isEqualTo("hold");
        openCase(caseOf("p3"));
        browser.sees("Strong, because it is of 500 EUR or more, and at most one account was exempt");
    }

    private static void collect(String account, int payers, String amount) {
        admin.submitLines(IntStream.range(0, payers)
                        .mapToObj(i -> timed("to" + account + i, account + "-PAYER" + i, account, amount, "10:0" + i))
                        .toArray(String[]::new))
                .lines();
    }
}
