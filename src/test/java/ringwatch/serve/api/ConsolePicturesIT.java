package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.CaseworkStory.timed;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What pages and pictures say of where the money is. */
class ConsolePicturesIT extends ConsoleStory {
    @Test
    void aWideTraceIsDrawnToWhereMostRestsAndNamesItsWindow() throws Exception {
        var all = new ArrayList<>(List.of(timed("a", "AV", "AM", "30000", "10:00")));
        for (int i = 0; i < 30; i++) {
            all.add(timed("out" + i, "AM", "AX" + i, "1000", "11:00"));
            all.add(timed("in" + i, "AX" + i, "AC", "990", "12:00"));
        }
        all.add(timed("last", "AC", "AD", "29000", "13:00"));
        pay("AD", all.toArray(String[]::new));
        ben.post("/v1/transfers/last/actions", "{'action':'release','why':'a funnel, but known'}")
                .ok();

        browser.open(ana.node() + "/#/trace/a");

        browser.seesInGraph("AD\n29,000.00", "AC\n700.00");
        assertThat(browser.labelSize()).isGreaterThanOrEqualTo(11);
        browser.sees("Only payments within a week of the transfer are followed");
        assertThat(browser.textOf(".tabs")).containsSubsequence("2", "5", "8");
    }

    @Test
    void aTraceOfEightHopsStaysReadable() throws Exception {
        pay(
                "H9",
                IntStream.range(0, 9)
                        .mapToObj(hop -> timed("hop" + hop, "H" + hop, "H" + (hop + 1), "500", "1" + hop + ":00"))
                        .toArray(String[]::new));

        browser.open(ana.node() + "/#/trace/hop0?hops=8");

        browser.seesInGraph("H9\n500.00");
        assertThat(browser.labelSize()).isGreaterThanOrEqualTo(11);
        assertThat(browser.scrollsSideways()).isFalse();
    }

    @Test
    void anArrowGoesRoundTheAccountBetweenItsEnds() throws Exception {
        pay(
                "BZ",
                timed("b", "BV", "BM", "900", "10:00"),
                timed("b1", "BM", "BA", "350", "11:00"),
                timed("b2", "BM", "BB", "300", "11:01"),
                timed("b3", "BM", "BC", "250", "11:02"),
                timed("b4", "BA", "BC", "20", "12:00"),
                timed("b5", "BY", "BZ", "1", "12:00"));

        browser.open(ana.node() + "/#/trace/b");
        browser.seesInGraph("20.00");
        assertThat(browser.hiddenArrows()).isEmpty();
        picture("traceWithABentArrow");

        browser.open(ana.node() + "/#/account/BM");
        browser.seesInGraph("BA", "BB", "BC");
        browser.clickInGraph("BA");
        browser.seesInGraph("20.00");
        assertThat(browser.hiddenArrows()).isEmpty();
    }

    @Test
    void aReturnShowsAmongAnAccountsTransfers() throws Exception {
        pay("CC", timed("c1", "CA", "CB", "50", "10:00"), timed("c2", "CA", "CC", "60", "11:00"));
        admin.post("/v1/transfers/c1/outcome", "{'outcome':'returned','id':'R1','amount':50}")
                .ok();
        admin.post("/v1/transfers/c2/outcome", "{'outcome':'returned','id':'R2','amount':10}")
                .ok();

        browser.open(ana.node() + "/#/account/CA");

        browser.sees("Returned", "Partly returned");
    }

    @Test
    void aSecondReportIsSavedUnlessItsSenderHasMadeTheFirst() throws Exception {
        pay("DB", timed("d", "DA", "DB", "50", "10:00"));
        browser.open(ana.node() + "/#/transfer/d");
        browser.sees("Report fraud");
        ana.post("/v1/transfers/d/report", "{'why':'a romance scam'}").ok();

        browser.act("Report fraud", "a forged invoice");

        browser.seesInDialog("Not done: ana reported it as fraud already (“a romance scam”)");
        assertThat(browser.valueOf("dialog textarea")).isEqualTo("a forged invoice");

        pay("DD", timed("d2", "DC", "DD", "50", "10:00"));
        browser.open(ana.node() + "/#/transfer/d2");
        browser.sees("DD", "Report fraud");
        ben.post("/v1/transfers/d2/report", "{'why':'a romance scam'}").ok();
        browser.act("Report fraud", "a forged invoice ");
        browser.sees("You reported it as fraud.");
    }

    @Test
    void aPaymentToAReportedPayeeIsDrawnBesideTheReportedOne() throws Exception {
        pay("FS", timed("f1", "FA", "FS", "700", "10:00"));
        var caseId = ben.post("/v1/transfers/f1/report", "{'why':'a scam'}")
                .ok()
                .get("case")
                .asString();
        ben.post("/v1/cases/" + caseId + "/actions", "{'action':'confirm','why':'it is'}")
                .ok();
        admin.submit(timed("f2", "FB", "FS", "900", "11:00")).ok();

        browser.open(ana.node() + "/#/queue?reasons=reported");
        browser.press("Payment to FS, which has been reported");

        browser.sees("after a payment of 700 EUR to it had been reported as fraud");
        browser.seesInGraph("FS\nreported", "Reported\n700.00", "900.00");
        picture("aReportedPayee");
    }

    @Test
    void aPaymentFromAMuleIsDrawnFromIt() throws Exception {
        admin.post("/v1/flags", "{'subject':'GM','flag':'mule'}").ok();
        admin.post("/v1/flags", "{'subject':'GSHOP','flag':'exempt'}").ok();
        admin.submit(timed("g", "GM", "GSHOP", "800", "10:00")).ok();

        browser.open(ana.node() + "/#/queue?reasons=from_mule");
        browser.press("Payment from the mule GM");

        browser.seesInGraph("GM\nmule", "800.00", "GSHOP");
        picture("fromAMule");
    }

    @Test
    void theQueueCountsDownForWhicheverOfACasesTransfersStillWaits() throws Exception {
        admin.post("/v1/rules", "{'hold_for':'P3D','on_expiry':'reject'}").ok();
        muleCase("EM", "e1", "10");
        muleCase("EM", "e2", "99000");
        ben.post("/v1/transfers/e2/actions", "{'action':'reject','why':'fraud'}")
                .ok();

        browser.open(ana.node() + "/#/queue?min_amount=99000");
        browser.sees("Payment to the mule EM", "3 days");

        var queue = ana.get("/v1/queue?min_amount=99000").body();
        ben.post("/v1/transfers/e1/actions", "{'action':'reject','why':'fraud'}")
                .ok();
        browser.press("Refresh");
        browser.sees("None waits");

        browser.pretend("v1/queue?min_amount=99000&limit=100", queue.replaceFirst("(?<=seconds_left\":)\\d+", "2"));
        browser.press("Refresh");
        browser.sees("Overdue");
    }

    private static void pay(String lastPayee, String... transfers) throws InterruptedException {
        admin.submitLines(transfers).lines();
        cluster.await(
                "the notice",
                () -> ana.get("/v1/neighbours?kind=account&id=" + lastPayee).status() == 200);
    }
}
