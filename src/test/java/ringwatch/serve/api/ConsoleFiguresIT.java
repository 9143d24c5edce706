package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What lists, reports, traces and exports say is so. */
class ConsoleFiguresIT extends ConsoleStory {
    @Test
    void aFilterByAnUnknownBankIsRefusedAndDoesNotSayThatThereIsNothing() {
        admin.as("bank", "north");
        for (var path : List.of("queue", "timeouts", "waiting", "waiting/total", "report")) {
            ana.get("/v1/" + path + "?bank=nrth").isProblem(400, "a bank that has had a token");
            ana.get("/v1/" + path + "?bank=north").ok();
        }
        browser.press("Cases");
        browser.enter("[name=bank]", "North");
        browser.sees("The paying bank must be the name of a bank that has had a token.");
        browser.press("Show it without filters");
        browser.sees("need a person");
    }

    @Test
    void aBanksFilterShowsACaseByThatBanksAlert() throws Exception {
        admin.post("/v1/flags", "{'subject':'SHARED','flag':'mule'}").ok();
        admin.as("bank", "large").submit(transfer("t", "L", "SHARED", "9000")).ok();
        admin.as("bank", "small").submit(transfer("t", "S", "SHARED", "12")).ok();
        var path = "/v1/cases/" + caseOf("small:t");
        ana.post(path + "/actions", "{'action':'take'}").ok();
        assertThat(amountIn("mine", "small")).isEqualTo("12.00");

        CaseworkStory.confirm(ana, path);

        for (var view : List.of("closed", "unresolved")) {
            assertThat(amountIn(view, "small")).as(view).isEqualTo("12.00");
            assertThat(amountIn(view, "large")).as(view).isEqualTo("9000.00");
        }
    }

    @Test
    void theReportAndTheExportKnowThatARejectedPaymentWasSettled() throws Exception {
        var west = admin.as("bank", "west");
        admin.post("/v1/flags", "{'subject':'WM','flag':'mule'}").ok();
        west.submitLines(
                        transfer("a", "WA", "WM", "100"),
                        transfer("b", "WB", "WM", "20"),
                        transfer("c", "WC", "WM", "3"))
                .lines();
        var id = caseOf("west:c");
        for (var each : List.of("west:a", "west:b")) {
            ana.overwrite("/v1/transfers/" + each + "/actions", "{'action':'reject','why':'a mule'}")
                    .ok();
        }
        west.post("/v1/transfers/a/outcome", "{'outcome':'settled'}").ok();
        west.post("/v1/transfers/c/outcome", "{'outcome':'rejected','reason':'AC04'}")
                .ok();
        note(ben, "accounts/WM", "Known to the police");

        browser.open(ana.node() + "/#/report?bank=west");

        browser.sees("Ended by an outcome", "123.00 0.00 20.00 103.00 0.00");
        assertThat(ana.get("/v1/cases/" + id + "/file.csv").body())
                .containsPattern(",outcome,,settled,west:a,.*,west,")
                .containsPattern(",outcome,,rejected,west:c,.*,west,AC04")
                .contains(",ben,On account WM: Known to the police");
    }

    @Test
    void aTracesFirstArrowHasWhatWasNotReturned() {
        admin.submit(transfer("tr", "TA", "TB", "1000")).ok();
        admin.post("/v1/transfers/tr/outcome", "{'outcome':'returned','id':'r1','amount':'300'}")
                .ok();
        browser.open(ana.node() + "/#/trace/tr");
        browser.seesInGraph("700.00");

        admin.post("/v1/transfers/tr/outcome", "{'outcome':'returned','id':'r2','amount':'700'}")
                .ok();
        browser.reload();
        browser.seesInGraph("undone");
    }

    @Test
    void aRefusedValueIsNamedAsThePageNamesIt() {
        browser.open(ana.node() + "/#/report?from=2027-01-08&to=2027-01-01");
        browser.sees("“From” must be a time that is not after the report's end.");

        signIn(admin);
        browser.press("Rules");
        browser.fill("[id='min_amounts.ring']", "much");
        browser.press("Save changes");
        browser.sees("“Ring, from” must be a positive decimal");
    }

    @Test
    void anAdminsMenuFitsOneLineOfASmallScreen() {
        signIn(admin);
        browser.sees("Changes");
        int height = browser.heightOf("nav a");

        browser.narrowTo(1280);

        assertThat(browser.heightOf("#menu")).isEqualTo(height);
    }

    private static String amountIn(String view, String bank) {
        return ana.get("/v1/queue?view=" + view + "&bank=" + bank)
                .ok()
                .at("/items/0/alert/amount")
                .asString();
    }
}
