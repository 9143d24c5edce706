package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static ringwatch.serve.api.Caller.transfer;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.LocalCluster;

/** An analyst who is signed in, in a real browser on a real cluster. */
abstract class ConsoleStory {
    static final String MARKUP = "<img src=x onerror=alert(1)>";

    @TempDir
    static Path downloads;

    static LocalCluster cluster;
    static Caller admin;
    static Caller ana;
    static Caller ben;
    static Browser browser;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        browser = new Browser(downloads);
        cluster = LocalCluster.up(scratch, 5);
        admin = Caller.adminAt(cluster, 0);
        ana = admin.as("analyst", "ana");
        ben = admin.as("analyst", "ben");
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
        signIn(ana);
        browser.sees("Transfers a second".toUpperCase(Locale.ROOT));
    }

    @AfterEach
    void keepAPicture(TestInfo test) {
        picture(test.getTestMethod().orElseThrow().getName());
        browser.asPhone(false);
        assertThat(browser.complaints()).isEmpty();
    }

    static void picture(String name) {
        assertDoesNotThrow(() -> Files.write(
                Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png"),
                browser.screenshot()));
    }

    static void note(Caller by, String path, String text) {
        by.post("/v1/" + path + "/actions", "{'action':'note','why':'" + text + "'}")
                .ok();
    }

    /** Gives the id of the request for a second approval. */
    static String ask(Caller by, String path, String body) {
        var reply = by.overwrite(path, body);
        assertThat(reply.status()).as(reply.body()).isEqualTo(202);
        return reply.json().get("id").asString();
    }

    static void signIn(Caller person) {
        browser.open("about:blank");
        browser.open(person.node() + "/#token=" + person.token());
    }

    static void openCase(String id) {
        browser.open(ana.node() + "/#/case/" + id);
        browser.sees("Case " + id);
    }

    static List<String> resolved() {
        return CaseworkStory.ids(ana.get("/v1/resolutions"));
    }

    static String muleCase(String mule, String id, String amount) throws InterruptedException {
        return CaseworkStory.muleCase(cluster, admin, mule, id, amount);
    }

    static String caseOf(String transfer) throws InterruptedException {
        return CaseworkStory.caseOf(cluster, ana, transfer);
    }
}
