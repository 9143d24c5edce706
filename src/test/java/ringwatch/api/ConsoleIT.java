package ringwatch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.api.Caller.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.cli.LocalCluster;
import ringwatch.command.NodeReport;

/** An analyst's main flows, in a real browser on a real cluster. A busy machine may turn a hold into a timeout. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleIT {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @TempDir
    static Path downloads;

    private static LocalCluster cluster;
    private static Caller admin;
    private static Caller ana;
    private static Browser browser;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        browser = new Browser(downloads);
        cluster = LocalCluster.up(scratch, 5);
        admin = new Caller(cluster.folder().urls().getFirst(), cluster.folder().adminToken());
        ana = admin.as("analyst", "ana");
    }

    @AfterAll
    static void down() {
        try (var _ = browser;
                var _ = cluster) {
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @BeforeEach
    void followTheLink() {
        browser.open("about:blank");
        browser.open(ana.node() + "/#token=" + ana.token());
        browser.sees("Transfers a second".toUpperCase(Locale.ROOT));
    }

    @AfterEach
    void keepAPicture(TestInfo test) throws IOException {
        var folder = Files.createDirectories(Path.of("target", "screenshots"));
        Files.write(folder.resolve(test.getTestMethod().orElseThrow().getName() + ".png"), browser.screenshot());
        assertThat(browser.complaints()).isEmpty();
    }

    @Test
    void onlyAnAnalystsOrAnAdminsTokenSignsIn() {
        assertThat(browser.address()).doesNotContain(ana.token());
        assertThat(admin.with("").get("/").header("Content-Security-Policy")).startsWith("default-src 'none'");
        admin.get("/console/..%2Fapi%2Fopenapi.json").isProblem(404, "no file");
        browser.press("Sign out");

        browser.enter("[type=password]", "wrong");
        browser.sees("unknown or revoked");
        browser.enter("[type=password]", admin.as("bank", "north").token());
        browser.sees("a bank's token");
        browser.enter("[type=password]", ana.token());
        browser.sees("5 of 5", "ana");
    }

    @Test
    void aRingIsTakenFromTheQueueRejectedClosedAndExported() throws Exception {
        admin.submitLines(
                        CaseworkIT.timed("r1", "RA", "RB", "9000", "10:00"),
                        CaseworkIT.timed("r2", "RB", "RC", "8100", "11:00"),
                        CaseworkIT.timed("r3", "RC", "RA", "7400", "13:00"))
                .lines();
        var id = caseOf("r3");

        browser.press("Cases");
        browser.press("Ring");
        browser.until("the filter", () -> browser.address().endsWith("#/queue?reasons=ring"));
        browser.reload();
        browser.press("Take next case");
        browser.sees(
                "9,000 EUR left an account and 7,400 EUR came back through 2 other accounts in 3 hours.",
                "Taken by ana");
        browser.sees("8,100.00 90.0% 60 min", "7,400.00 91.4% 2 h");
        browser.seesInGraph("RA\nstart", "RB", "RC");

        browser.act("Reject", MARKUP);
        browser.sees("Rejected", MARKUP);
        browser.act("Confirm fraud", "=a ring");
        browser.sees("Closed: fraud");
        assertThat(ana.get("/v1/resolutions").ok().get("items"))
                .anyMatch(item -> item.get("why").asString().equals(MARKUP));

        assertThat(export(id, "CSV")).contains(",ana,'=a ring", ",leg,r3/ring,,r1,RA,RB,9000.00,");
        assertThat(Caller.JSON.readTree(export(id, "JSON")).at("/alerts/0/legs"))
                .hasSize(3);
    }

    @Test
    void aColleaguesClashingActionIsShownAndNotOverwritten() throws Exception {
        admin.post("/v1/flags", "{'subject':'CM','flag':'mule'}").ok();
        admin.submit(transfer(MARKUP, "CA", "CM", "25")).ok();
        var id = caseOf(MARKUP);
        browser.open(ana.node() + "/#/case/" + id);
        browser.sees("25 EUR was sent to CM, which was flagged as a mule.", MARKUP);
        browser.seesInGraph("CA\npayer", "CM\nmule");

        admin.as("analyst", "ben")
                .post("/v1/cases/" + id + "/actions", "{'action':'confirm','why':'known'}")
                .ok();
        browser.act("False alarm", "looks fine");

        browser.sees("Not done: ben chose confirm");
        browser.press("Cancel");
        browser.sees("Closed: fraud", "ben confirmed fraud");

        admin.submit(transfer("later", "CB", "CM", "30")).ok();
        caseOf("later");
        browser.reload();
        browser.act("Reject all", "a mule");
        browser.sees("Rejected: 2.");
    }

    @Test
    void anAccountIsFoundWalkedFromAndFlagged() throws Exception {
        admin.submitLines(IntStream.range(0, 100)
                        .mapToObj(i -> transfer("w" + i, "W" + i, "SHOP", "1"))
                        .toArray(String[]::new))
                .lines();
        cluster.await(
                "the notice",
                () -> ana.get("/v1/neighbours?kind=account&id=W99").status() == 200);

        browser.enter("[type=search]", "w 7");
        browser.seesInGraph("W7", "SHOP\n100 transfers");
        browser.act("Flag as mule", "a police report");
        browser.sees("ana flagged it as a mule", "Remove mule flag");
        browser.clickInGraph("SHOP\n100 transfers");
        browser.seesInGraph("100\ntransfers in");
        browser.sees("A hub, with 100 transfers in");
        browser.act("Exempt", "a merchant");
        browser.sees("End exemption");

        assertThat(admin.get("/v1/accounts/W7").ok().at("/flags/0").asString()).isEqualTo("mule");
        assertThat(admin.get("/v1/accounts/SHOP").ok().at("/flags/0").asString())
                .isEqualTo("exempt");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void afterAStallTheCleanTimeoutsAreReleasedAndTheSuspectOnesStay() throws Exception {
        admin.post("/v1/flags", "{'subject':'TM','flag':'mule'}").ok();
        for (int stall = 0; stall < 8 && !hasBothKindsOfTimeout(); stall++) {
            stallWhileSubmitting(stall);
        }
        var suspect = timeouts("suspect");
        var clean = timeouts("clean");
        assertThat(suspect).anyMatch(id -> id.startsWith("bad")).noneMatch(id -> id.startsWith("good"));
        assertThat(clean).isNotEmpty().noneMatch(id -> id.startsWith("bad"));

        browser.press("Timeouts");
        browser.act("Release all clean", "a stall");

        browser.until("an end", () -> !browser.text().contains("This cannot be undone"));
        assertThat(timeouts("clean")).isEmpty();
        assertThat(timeouts("suspect")).isEqualTo(suspect);
        assertThat(ana.get("/v1/resolutions?limit=10000").ok().get("items"))
                .extracting(item -> item.get("id").asString())
                .containsAll(clean)
                .doesNotContainAnyElementsOf(suspect);
        browser.press("Suspect");
        browser.press("Mule");
        browser.sees("which was flagged as a mule");
    }

    /** Pairs of a good and a bad transfer are under way when the log loses its majority for a second. */
    private static void stallWhileSubmitting(int stall) throws Exception {
        var sending = new AtomicBoolean(true);
        var sender = CompletableFuture.runAsync(() -> {
            for (int i = 0; sending.get() && i < 1000; i++) {
                var tail = stall + "-" + i;
                admin.submitLines(transfer("good" + tail, "TA", "TB", "1"), transfer("bad" + tail, "TC", "TM", "1"));
            }
        });
        for (int node = 2; node < 5; node++) {
            cluster.freeze(node);
        }
        Thread.sleep(1000);
        sending.set(false);
        for (int node = 2; node < 5; node++) {
            cluster.thaw(node);
        }
        sender.join();
        cluster.await(
                "the late checks",
                () -> cluster.status().stream().allMatch(NodeReport::ready)
                        && ana.get("/v1/totals").json().path("owed_checks").asInt(1) == 0);
    }

    /** A stall catches some of the checks that are under way, and not always one of each kind. */
    private static boolean hasBothKindsOfTimeout() {
        var ids = timeouts("running,clean,suspect");
        return Stream.of("good", "bad").allMatch(kind -> ids.stream().anyMatch(id -> id.startsWith(kind)));
    }

    private static List<String> timeouts(String check) {
        return CaseworkIT.ids(ana.get("/v1/timeouts?limit=200&late_check=" + check));
    }

    private static String export(String id, String format) throws IOException {
        var file = downloads.resolve(id + "." + format.toLowerCase(Locale.ROOT));
        browser.press("Export " + format);
        browser.until("the download", () -> file.toFile().length() > 0);
        return Files.readString(file);
    }

    private static String caseOf(String transfer) throws InterruptedException {
        return CaseworkIT.caseOf(cluster, ana, transfer);
    }
}
