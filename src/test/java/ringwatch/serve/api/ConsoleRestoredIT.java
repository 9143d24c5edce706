package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.LocalCluster;

/** The console on a backup that an earlier release made, with open cases and no index of what their alerts cite. */
class ConsoleRestoredIT {
    @Test
    void itsCasesHaveTheirEarlierLegsAndAnUnknownAccountCanBeFlagged(@TempDir Path folder) throws Exception {
        var unpack = new ProcessBuilder(
                "tar", "-xzf", "src/test/resources/stored/842b30a7.tar.gz", "-C", folder.toString(), "backup");
        assertThat(unpack.start().waitFor()).isZero();
        try (var cluster = LocalCluster.up(folder, 5, "--restore", folder.resolve("backup"));
                var browser = new Browser(folder)) {
            var ana = Caller.adminAt(cluster, 0).as("analyst", "ana");
            browser.open(ana.node() + "/#token=" + ana.token());

            browser.enter("[type=search]", "F1");
            browser.press(CaseworkStory.caseOf(cluster, ana, "F2"));
            browser.sees("Strong, because the policy was strict");
            browser.act("Reject", "a trail");
            browser.sees("ana rejected");
            browser.press("Rules");
            browser.sees("The policy is strict");
            assertThat(browser.valueOf("#ring_window")).isEqualTo("30");

            browser.enter("[type=search]", "never seen");
            browser.act("Flag as mule", "a police report");
            browser.sees("NEVERSEEN", "Remove mule flag");
            assertThat(browser.complaints()).isEmpty();
        }
    }
}
