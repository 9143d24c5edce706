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
        browser.sees(
                "Weak, because the account had received as much, or very often, between 90 days and 3 days before this transfer");
    }

    @Test
    void aLoanThatIsPaidBackAndSpentIsARelayOfWhatCameBack() throws Exception {
        admin.submit(timed("l1", "LENDER", "AL", "3000", "09:00")).ok();
        admin.submit(timed("l2", "AL", "LENDER", "3000", "10:00")).ok();
        admin.submit(timed("l3", "LENDER", "SHOP", "2900", "13:00")).ok();

        openCase(caseOf("l3"));

        browser.sees(
                "LENDER received 3,000 EUR from 1 payer, and passed 2,900 EUR on to 1 payee in 3 hours.",
                "received more than it had between 90 days and 3 days before this transfer",
                "its largest payer had just received unusual sums too");
        browser.seesInGraph("3,000.00");
        assertThat(browser.coveredLabels()).isEmpty();
    }

    @Test
    void aGatheringsEarlierPaymentIsNotCountedAsPassedOn() throws Exception {
        collect("G", 2, "2500");
        admin.submit(timed("e1", "EARLY", "G", "2000", "01:00")).ok();
        admin.submit(timed("e2", "EMPLOYER", "EARLY", "3200", "15:00")).ok();
        admin.submit(timed("e3", "EARLY", "G", "3100", "16:00")).ok();

        openCase(caseOf("e3"));

        browser.sees("EARLY received 3,200 EUR from 1 payer, and passed 3,100 EUR on to 1 payee in 60 minutes.");
    }

    @Test
    void arrowsThatCrossKeepTheirAmountsApart() throws Exception {
        admin.submit(timed("x0", "X-OTHER", "X-SINK", "2500", "08:00")).ok();
        admin.submit(timed("x1", "X-THIRD", "X-SINK", "2600", "08:30")).ok();
        admin.submit(timed("x2", "X-SOURCE", "X", "4000", "09:00")).ok();
        admin.submit(timed("x3", "X", "X-SHOP", "700", "10:00")).ok();
        admin.submit(timed("x4", "X", "X-SINK", "3000", "11:00")).ok();

        openCase(caseOf("x4"));

        browser.seesInGraph("700.00", "2,500.00", "2,600.00", "3,000.00");
        assertThat(browser.coveredLabels()).isEmpty();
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
