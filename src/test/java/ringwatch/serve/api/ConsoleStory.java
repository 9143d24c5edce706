package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.io.IOException;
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

/** An analyst who is signed in, in a real browser on a real cluster. A busy machine may turn a hold into a timeout. */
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
    void keepAPicture(TestInfo test) throws IOException {
        picture(test.getTestMethod().orElseThrow().getName());
        browser.asPhone(false);
        assertThat(browser.complaints()).isEmpty();
    }

    static void picture(String name) throws IOException {
        var folder = Files.createDirectories(Path.of("target", "screenshots"));
        Files.write(folder.resolve(name + ".png"), browser.screenshot());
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
