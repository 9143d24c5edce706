package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.CaseworkStory.timed;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Strong and weak findings as an analyst meets them, and the page of the rules that grade them. */
class ConsoleStrengthIT extends ConsoleStory {
    @BeforeEach
    void gradeByTheDefaultsWithNoRingLarge() {
        changeRules(
                "{'policy':'graded','strong_min_amount':null,'busy_limit':5,'recent_window':'P7D','mule_money':1000}");
        changeRules("{'large_ring':null}");
    }

    @Test
    void aWeakRingShowsOnItsTransferAndItsHubAndACaseIsOpenedFromIt() throws Exception {
        makeBusy("SHOP", "11:00");
        ring("w", "SHOP", "10:00", "13:00");
        var why = "Weak, because SHOP had more than 5 other transfers of half that size or more between its two legs,"
                + " which are over an hour apart, so this may be chance.";
        assertThat(whyOf("w3")).isEqualTo(why);

        browser.enter("[type=search]", "w3");
        browser.sees(why, "Open a case");
        browser.seesInGraph("SHOP");
        picture("weakAlertOfATransfer");
        browser.enter("[type=search]", "shop");
        browser.sees("Look around", why);
        picture("weakAlertOfAnAccount");
        var before = ana.get("/v1/cases").ok().get("next").asString();
        browser.act("Open a case", "the shop was reported");

        browser.sees("Case weak-", why);
        var id = caseOf("w3");
        assertThat(CaseworkStory.ids(ana.get("/v1/queue"))).containsOnlyOnce(id);
        assertThat(ben.post("/v1/transfers/w3/case", "{'kind':'ring','why':'me too'}")
                        .ok()
                        .get("case")
                        .asString())
                .isEqualTo(id);
        var page = ana.get("/v1/cases?after=" + before);
        assertThat(CaseworkStory.ids(page)).containsOnlyOnce(id);
        assertThat(CaseworkStory.ids(
                        ana.get("/v1/cases?after=" + page.ok().get("next").asString())))
                .doesNotContain(id);
        assertThat(CaseworkStory.ids(ana.get("/v1/cases?plain=true"))).doesNotContain(id);
        browser.reload();
        browser.sees("me too");
        browser.act("Confirm fraud", "a ring");
        browser.sees("Closed: fraud");
        picture("caseOfAWeakAlert");
        browser.enter("[type=search]", "w3");
        browser.sees("Go to its case", "ana opened a case from a weak alert", "the shop was reported");
    }

    @Test
    void onlyAnAnalystOpensACaseAndOnlyFromAnAlertThatThereIs() throws Exception {
        muleCase("OM", "o1", "10");

        ana.post("/v1/transfers/o1/case", "{'kind':'ring','why':'a hunch'}").isProblem(404, "o1/ring");
        ana.post("/v1/transfers/o1/case", "{'kind':'mule'}").isProblem(400, "why");
        var bank = admin.as("bank", "north");
        assertThat(bank.post("/v1/transfers/o1/case", "{'kind':'mule','why':'ours'}")
                        .status())
                .isEqualTo(403);
        assertThat(bank.get("/v1/accounts/OM/alerts").status()).isEqualTo(403);
    }

    @Test
    void anAlertIsExplainedByTheRulesOfItsTime() throws Exception {
        makeBusy("PROVIDER", "10:30");
        ring("quick", "PROVIDER", "10:00", "11:00");
        changeRules("{'strong_min_amount':'900.01'}");
        ring("small", "SMALL", "10:00", "11:00");
        changeRules("{'policy':'strict','busy_limit':9}");
        ring("strict", "STRICT", "10:00", "11:00");
        changeRules("{'policy':'graded','strong_min_amount':5}");

        assertThat(whyOf("small3")).startsWith("Weak, because the transfer is below 900.01 EUR");
        assertThat(whyOf("strict3")).startsWith("Strong, because the policy was strict");
        openCase(caseOf("quick3"));
        browser.sees(
                "Strong, because no account was busy between its two legs, or only one, which passed the money on within an hour.",
                "Busy means more than 5 other transfers");
    }

    @Test
    void aRingWithARejectedLegSaysSo() throws Exception {
        admin.post("/v1/flags", "{'subject':'UB','flag':'mule'}").ok();
        admin.submit(transfer("u1", "UA", "UB", "100")).ok();
        ana.post("/v1/transfers/u1/actions", "{'action':'reject','why':'a mule'}")
                .ok();
        admin.submitLines(transfer("u2", "UB", "UC", "95"), transfer("u3", "UC", "UA", "90"))
                .lines();

        assertThat(whyOf("u3", "ring")).startsWith("Weak, because the transfer u1 had been rejected");
    }

    @Test
    void aTrailIsExplainedByItsLastLegsHoweverFarBackItWasTraced() throws Exception {
        admin.post("/v1/high-risk", "{'country':'KP'}").ok();
        trail("NEW", "2027-01-04");
        trail("OLD", "2026-12-20");

        assertThat(whyOf("NEW3")).startsWith("Strong, because its last 2 legs are within 7 days");
        assertThat(whyOf("OLD3"))
                .isEqualTo("Weak, because the transfer OLD2 was made more than 7 days before this one.");
    }

    @Test
    void aPathIsStrongThroughAnIdentifierOfTenCustomersAndWeakThroughOneOfEleven() throws Exception {
        admin.post("/v1/accounts", "{'account':'PM','customer':'p0'}").ok();
        admin.post("/v1/accounts", "{'account':'PN','customer':'p1'}").ok();
        admin.post("/v1/flags", "{'subject':'PM','flag':'mule'}").ok();
        IntStream.range(0, 10).forEach(ConsoleStrengthIT::useKiosk);
        admin.submit(transfer("ten", "PA", "PN", "10")).ok();
        useKiosk(10);
        admin.submit(transfer("eleven", "PA", "PN", "10")).ok();

        assertThat(whyOf("ten")).startsWith("Strong").contains("at most 10 customers");
        assertThat(whyOf("eleven")).isEqualTo("Weak, because more than 10 customers shared device:kiosk.");
    }

    @Test
    void anAnalystReadsEverySettingAndChangesNone() {
        browser.press("Rules");

        browser.sees(
                "Only an admin can change them",
                "HIGH-RISK COUNTRIES",
                "BANKS WITH ACTIONS OR LEAST AMOUNTS OF THEIR OWN",
                "FURTHER NAMES OF FIELDS",
                "CODES FOR A DUPLICATE",
                "PATTERNS OF ACCOUNT NUMBERS",
                "ADMINS WHO MAY ADD TRANSFERS");
        assertThat(ana.get("/v1/rules").ok().propertyNames())
                .filteredOn(name -> !List.of(
                                "version",
                                "seen",
                                "actions",
                                "min_amounts",
                                "banks",
                                "high_risk_countries",
                                "field_names",
                                "duplicate_codes",
                                "account_patterns",
                                "submitters")
                        .contains(name))
                .allSatisfy(name ->
                        assertThat(browser.valueOf("#" + name + ":disabled")).isNotNull());
        assertThat(List.of(
                        "#policy",
                        "#strong_min_amount",
                        "#busy_limit",
                        "#busy_window",
                        "#recent_window",
                        "#mule_money"))
                .map(browser::valueOf)
                .containsExactly("Graded", "", "5", "90", "7", "1000.00");
        for (var reason : ana.get("/v1/rules").ok().get("actions").propertyNames()) {
            assertThat(browser.valueOf("[id='actions." + reason + "']:disabled"))
                    .isIn("Hold", "Review");
            assertThat(browser.valueOf("[id='min_amounts." + reason + "']:disabled"))
                    .isNotNull();
        }
        assertThat(browser.text()).doesNotContain("Save changes");
        browser.asPhone(true);
        assertThat(browser.scrollsSideways()).isFalse();
    }

    @Test
    void anAdminSavesJustWhatSheChangedAndIsToldOfABadValue() throws Exception {
        openRulesAsAdmin();

        browser.fill("#recent_window", "1.5");
        browser.fill("#mule_money", "");
        browser.fill("#strong_min_amount", "much");
        browser.press("Save changes");
        browser.sees("Least amount must be");
        picture("aBadRule");
        browser.fill("#strong_min_amount", "250");
        browser.press("Save changes");

        browser.sees("The rules are changed");
        browser.until("hours", () -> browser.valueOf("#recent_window").equals("36"));
        assertThat(admin.get("/v1/changes?newest_first=true&limit=1").ok().at("/items/0/what"))
                .isEqualTo(Caller.tree("{'recent_window':'PT36H','mule_money':null,'strong_min_amount':'250.00'}"));
    }

    @Test
    void aReasonsLeastAmountIsSavedWithTheOthers() {
        changeRules("{'min_amounts':{'mule':'0.02'}}");
        openRulesAsAdmin();

        browser.fill("[id='min_amounts.reported']", "0.03");
        picture("whatReasonsDo");
        browser.press("Save changes");

        browser.sees("The rules are changed");
        assertThat(admin.get("/v1/rules").ok().get("min_amounts"))
                .isEqualTo(Caller.tree("{'mule':'0.02','reported':'0.03'}"));
    }

    @Test
    void anOldPageOfTheRulesUndoesNoColleaguesChange() {
        openRulesAsAdmin();
        changeRules("{'busy_limit':7}");

        browser.fill("#busy_limit", "3");
        browser.press("Save changes");

        browser.sees("Not done: someone has changed the rules since");
        browser.press("Reload");
        browser.until(
                "the colleague's value", () -> browser.valueOf("#busy_limit").equals("7"));
        browser.press("Strict");
        browser.press("Save changes");
        browser.sees("The policy is strict");
    }

    private static void openRulesAsAdmin() {
        browser.open(admin.node() + "/#token=" + admin.as("admin", "olga").token());
        browser.sees("olga");
        browser.press("Rules");
        browser.sees("Save changes");
    }

    private static void changeRules(String json) {
        var position = admin.get("/v1/rules").header("Ringwatch-Position");
        admin.send(
                        "POST",
                        "/v1/rules",
                        Caller.quoted(json).getBytes(StandardCharsets.UTF_8),
                        request -> request.header("Content-Type", Reply.JSON).header("Ringwatch-Position", position))
                .ok();
    }

    private static void makeBusy(String account, String time) {
        admin.submitLines(IntStream.range(0, 6)
                        .mapToObj(i -> timed("to" + account + i, account + "-CLIENT" + i, account, "600", time))
                        .toArray(String[]::new))
                .lines();
    }

    /** Its last leg's id ends in 3. Neither end of that leg is the account in the middle. */
    private static void ring(String name, String middle, String in, String out) {
        admin.submitLines(
                        timed(name + 1, name + "-ANN", middle, "1000", in),
                        timed(name + 2, middle, name + "-BEN", "950", out),
                        timed(name + 3, name + "-BEN", name + "-ANN", "900", "15:00"))
                .lines();
    }

    /** Of three legs. The first is old, and goes to a busy account. */
    private static void trail(String name, String dayOfSecondLeg) {
        makeBusy(name + "B", "08:00");
        admin.post("/v1/accounts", "{'account':'" + name + "D','country':'KP'}").ok();
        admin.submitLines(
                        timed(name + 1, name + "A", name + "B", "100", "10:00").replace("2027-01-04", "2026-12-01"),
                        timed(name + 2, name + "B", name + "C", "95", "11:00").replace("2027-01-04", dayOfSecondLeg),
                        timed(name + 3, name + "C", name + "D", "90", "12:00"))
                .lines();
    }

    private static void useKiosk(int customer) {
        admin.post("/v1/identifiers", "{'customer':'p" + customer + "','kind':'device','value':'kiosk'}")
                .ok();
    }

    /** For a transfer with one alert. */
    private static String whyOf(String transfer) throws InterruptedException {
        return whyOf(transfer, ".*");
    }

    private static String whyOf(String transfer, String kinds) throws InterruptedException {
        Supplier<List<JsonNode>> alerts = () -> ana.get("/v1/transfers/" + transfer + "/alerts")
                .json()
                .path("items")
                .valueStream()
                .filter(alert -> alert.get("kind").asString().matches(kinds))
                .toList();
        cluster.await("the alert of " + transfer, () -> !alerts.get().isEmpty());
        return alerts.get().getFirst().get("why_strength").asString();
    }
}
