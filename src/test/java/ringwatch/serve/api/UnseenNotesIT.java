package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;
import static ringwatch.serve.api.Caller.tree;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** No money goes, and no protection is lifted, over a note that the author's page did not have. Second approvals are off. */
class UnseenNotesIT extends CaseworkStory {
    @Test
    void releasingAllFromAPositionAlonePassesOverANoteOnAPayer() throws Exception {
        var id = "bare";
        muleCase("M" + id, id + 1, "10");
        var path = "/v1/cases/" + muleCase("M" + id, id + 2, "10");
        note("/v1/accounts/PAYER-" + id + 1, "Coerced");
        note(path, "It may be a shop");
        var file = ana.get(path + "/file").ok();
        assertThat(file.toString()).contains("It may be a shop", "Coerced");

        var first = ana.post(path + "/transfers", action("release", file.get("read_at")))
                .ok();

        assertThat(ids(ana.get("/v1/resolutions"))).contains(id + 2).doesNotContain(id + 1);
        assertThat(first.get("changed_since").asInt()).isEqualTo(1);
        var preview = ana.get(path + "/transfers?action=release").ok();
        assertThat(preview.toString()).contains("Coerced");
        ana.post(path + "/transfers", action("release", preview.get("seen"))).ok();
        assertThat(ids(ana.get("/v1/resolutions"))).contains(id + 1);
    }

    @Test
    void aPreviewVouchesOnlyForThePagesThatWereRead() throws Exception {
        var path = largeCase("v", 130);
        note("/v1/accounts/PAYER-v1", "Early");
        // A flag warns against that one payment, so only the page that lists it vouches for it.
        admin.post("/v1/flags", "{'subject':'PAYER-v130','flag':'exempt'}").ok();
        admin.overwrite("/v1/flags", "{'subject':'PAYER-v130','flag':'exempt','remove':true}")
                .ok();
        var first = ana.get(path + "/transfers?action=release").ok();
        assertThat(first.get("items").findValuesAsString("id")).doesNotContain("v130");

        var some = ana.post(path + "/transfers", action("release", first.get("seen")))
                .ok();

        assertThat(some.get("resolved").asInt()).isEqualTo(129);
        var last = ana.get(path
                        + "/transfers?action=release&after=%s&seen=%s"
                                .formatted(
                                        first.get("next").asString(),
                                        first.get("seen").asString()))
                .ok();
        assertThat(ana.post(path + "/transfers", action("release", last.get("seen")))
                        .ok()
                        .get("resolved")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void aFalseAlarmWeighsANoteFarBeyondTheFirstPage() throws Exception {
        var path = largeCase("b", 1100);
        var stale = ana.get(path + "/file").ok().get("seen");
        note("/v1/transfers/b1100", "Do not pay");

        ana.post(path + "/actions", action("false_alarm", stale)).isProblem(409, "Do not pay");
        ana.post(path + "/actions", "{'action':'false_alarm','why':'unread'}").isProblem(409, "Do not pay");

        var file = ana.get(path + "/file").ok();
        assertThat(file.get("related_actions").toString()).contains("Do not pay");
        assertThat(openAfter(path, action("false_alarm", file.get("seen")))).isZero();
    }

    @Test
    void closingsWeighAllOfAVeryLargeCase() throws Exception {
        var path = largeCase("h", 10_530);
        var stale = ana.get(path + "/file").ok().get("seen");
        note("/v1/transfers/h10530", "Do not pay");

        ana.post(path + "/actions", action("confirm", stale)).isProblem(409, "Do not pay");
        ana.post(path + "/actions", action("false_alarm", stale)).isProblem(409, "Do not pay");
        ana.post("/v1/transfers/h1/actions", "{'action':'release','why':'unread'}")
                .isProblem(409, "Do not pay");

        var file = ana.get(path + "/file").ok();
        assertThat(file.get("related_actions").toString()).contains("Do not pay");
        assertThat(openAfter(path, action("false_alarm", file.get("seen")))).isZero();
    }

    @Test
    void referenceDataLiftsNoProtectionOverANote() throws Exception {
        note("/v1/cases/" + muleCase("NOTED", "n1", "10"), "Keep the flag");
        muleCase("PLAIN", "n2", "10");
        note("/v1/accounts/PAYER-n2", "Watch her");
        var removal = "{'subject':'%s','flag':'mule','remove':true}";

        admin.overwrite("/v1/flags", removal.formatted("NOTED")).isProblem(409, "Keep the flag");
        admin.overwrite("/v1/flags", "{'subject':'PAYER-n2','flag':'exempt'}").isProblem(409, "Watch her");

        assertThat(flagsOf("NOTED")).isEqualTo(tree("['mule']"));
        admin.overwrite("/v1/flags", removal.formatted("PLAIN")).isProblem(409, "Watch her");
        muleCase("QUIET", "n3", "10");
        admin.overwrite("/v1/flags", removal.formatted("QUIET")).ok();
        admin.overwrite("/v1/flags", removal.formatted("PAYER-n2")).ok();
        ana.post(
                        "/v1/accounts/NOTED/actions",
                        action("unflag_mule", neighbours("account", "NOTED").get("seen")))
                .ok();
        assertThat(flagsOf("NOTED")).isEmpty();
    }

    @Test
    void trustIsWeighedByItsOwnFlagAndHasAnActionThatPassesANote() {
        var row = "{'subject':'TREASURY','flag':'%s'}";
        admin.post("/v1/flags", row.formatted("exempt")).ok();
        note("/v1/accounts/TREASURY", "Not so sure");
        admin.post("/v1/flags", row.formatted("trusted")).isProblem(409, "Not so sure");

        var seen = neighbours("account", "TREASURY").get("seen");
        ana.post("/v1/accounts/TREASURY/actions", action("trust", seen)).ok();
        admin.overwrite("/v1/flags", "{'subject':'TREASURY','flag':'trusted','remove':true}")
                .ok();
        ana.post(
                        "/v1/accounts/TREASURY/actions",
                        action("trust", neighbours("account", "TREASURY").get("seen")))
                .ok();
        var stale = neighbours("account", "TREASURY").get("seen");
        admin.overwrite("/v1/flags", "{'subject':'TREASURY','flag':'trusted','remove':true}")
                .ok();
        ana.post("/v1/accounts/TREASURY/actions", action("trust", stale)).isProblem(409, "undo");
    }

    @Test
    void norDoesAnImportedFile(@TempDir Path folder) throws Exception {
        note("/v1/cases/" + muleCase("FILED", "f1", "10"), "Keep the flag");
        note("/v1/accounts/PAYER-f1", "Watch her");
        Files.writeString(
                folder.resolve("flags.csv"), "subject,flag,remove\nPAYER-f1,exempt,\nSHOP,exempt,\nFILED,mule,true\n");

        for (int time = 0; time < 2; time++) {
            var result = cluster.run("import", folder, "--overwrite");
            assertThat(result.err()).contains("flags.csv:2: a note stands", "flags.csv:4: a note stands");
            assertThat(result.status()).isOne();
        }
        assertThat(ana.get("/v1/accounts/PAYER-f1").body()).doesNotContain("exempt");
        assertThat(List.of(flagsOf("SHOP"), flagsOf("FILED"))).containsExactly(tree("['exempt']"), tree("['mule']"));
    }

    private static JsonNode flagsOf(String account) {
        return ana.get("/v1/accounts/" + account).ok().get("flags");
    }

    private static int openAfter(String path, String closing) {
        return ana.post(path + "/actions", closing).ok().get("open_alert_count").asInt();
    }

    private static void note(String path, String why) {
        ben.post(path + "/actions", "{'action':'note','why':'" + why + "'}").ok();
    }

    /** The first payment has the first alert, and the last the last. */
    private static String largeCase(String name, int payments) throws InterruptedException {
        var mule = "MULE-" + name;
        muleCase(mule, name + 1, "10");
        for (int from = 2; from < payments; from += 2000) {
            admin.submitLines(IntStream.range(from, Math.min(payments, from + 2000))
                            .mapToObj(i -> transfer(name + i, "PAYER-" + name + i, mule, "10"))
                            .toArray(String[]::new))
                    .lines();
        }
        return "/v1/cases/" + muleCase(mule, name + payments, "10");
    }
}
