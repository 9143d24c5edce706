package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.Caller.tree;

import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The hub's view of its banks: what waits, what became of alerts, and each bank's own rules. */
class ConsoleBanksIT extends ConsoleStory {
    @Test
    void theMoneyThatWaitsLeadsToQueuesThatPageAndToTheReport() throws Exception {
        var north = admin.as("bank", "north");
        admin.post(
                        "/v1/flags",
                        Reply.NDJSON,
                        Caller.quoted(IntStream.rangeClosed(0, 101)
                                .mapToObj(i -> "{'subject':'M" + i + "','flag':'mule'}")
                                .collect(Collectors.joining("\n"))))
                .lines();
        IntFunction<String> payment = i -> transfer("n" + i, "P" + i, "M" + i, i + "00");
        north.submitLines(IntStream.rangeClosed(1, 100).mapToObj(payment).toArray(String[]::new))
                .lines();
        north.submit(payment.apply(101)).ok();
        admin.as("bank", MARKUP).submit(transfer("s", "P0", "M0", "0.50")).ok();
        CaseworkStory.confirm(ana, "/v1/cases/" + caseOf(MARKUP + ":s"));

        browser.reload();
        browser.sees("MONEY THAT WAITS\n515,100.50 EUR", "TRANSFERS THAT WAIT\n102");
        picture("overviewWithMoney");
        browser.press("List them");
        browser.press("Next page");
        browser.sees("north:n101", "0.50", "First page");
        picture("waiting");
        // A page can be short before the end, as where the stops from before an upgrade end.
        browser.pretend("v1/waiting?&limit=100", ana.get("/v1/waiting?limit=2").body());
        browser.press("First page");
        browser.press("Next page");
        browser.sees("north:n101", "First page");

        browser.press("Cases");
        browser.sees("Payment to the mule M101");
        browser.enter("[name=bank]", "north");
        browser.until("the filter", () -> browser.address().contains("bank=north"));
        browser.press("Next page");
        browser.sees("Payment to the mule M1 ", "First page");
        assertThat(browser.text()).doesNotContain("M2", "Next page");
        picture("secondPageOfCases");

        browser.press("Report");
        browser.sees("515,100.50 EUR", "101 alerts still open", MARKUP);
        picture("report");
        browser.press(MARKUP);
        browser.sees("STOPPED\n0.50 EUR", "0% of the closed alerts");
        browser.asPhone(true);
        assertThat(browser.scrollsSideways()).isFalse();
        browser.enter("[name=to]", "01012020");
        browser.sees("No alerts or stopped transfers in this time.", "to 2020-01-01");
    }

    @Test
    void anAdminGivesABankRulesOfItsOwnAndTakesThemAway() {
        admin.as("bank", "a.b");
        admin.as("bank", "south");
        admin.overwrite("/v1/rules", "{'banks':{'a.b':{'actions':{'ring':'review'}}}}")
                .ok();
        signIn(admin);
        browser.press("Rules");
        browser.enter("#new-bank", "south");
        browser.enter("[aria-label='south: Near a mule']", "Watch");
        browser.fill("[aria-label='south: Ring, from']", "250");
        browser.press("Holds and reviews");
        picture("rulesOfBanks");
        browser.press("Save changes");
        browser.sees("The rules are changed.");

        var south = "'south':{'actions':{'near_mule':'watch'},'min_amounts':{'ring':'250.00'}}";
        assertThat(rule("banks")).isEqualTo(tree("{'a.b':{'actions':{'ring':'review'}}," + south + "}"));
        assertThat(rule("banks_resolve")).isEqualTo(tree("['hold','review']"));

        browser.reload();
        assertThat(browser.valueOf("#banks_resolve")).isEqualTo("Holds and reviews");
        browser.press("Remove");
        browser.press("Save changes");
        browser.until("the removal", () -> rule("banks").equals(tree("{" + south + "}")));
    }

    @Test
    void anAnalystTrustsAnAccountAndEndsThat() {
        admin.submit(transfer("sweep", "TREASURY", "BRANCH", "10")).ok();
        browser.enter("[type=search]", "TREASURY");

        browser.act("Trust", "The group's own");
        browser.sees("trusted it", "End trust");
        assertThat(ana.get("/v1/accounts/TREASURY").ok().get("flags")).isEqualTo(tree("['trusted']"));
        picture("trusted");
        browser.act("End trust", "Sold");
        browser.sees("ended the trust");
        assertThat(ana.get("/v1/accounts/TREASURY").ok().get("flags")).isEmpty();
    }

    private static JsonNode rule(String name) {
        return ana.get("/v1/rules").ok().get(name);
    }
}
