package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.tree;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class FieldNamesIT extends CaseworkStory {
    @Test
    void theFolderServesUntilAnUpgradeSavesItAndTheRuleFromThenOn() throws Exception {
        var file = cluster.folder().dir().resolve("fields.json");
        var withMemo = ClosedSchemaTest.transferWith("'memo':'rent'");
        var eve = admin.as("admin", "eve");
        admin.post("/v1/rules", "{'second_approval_from':1000}").ok();
        admin.submit(withMemo).isProblem(400, "memo");

        Files.writeString(file, "{\"memo\":null}");
        for (int node = 0; node < 5; node++) {
            var there = Caller.adminAt(cluster, node);
            cluster.await(
                    "its reading",
                    () -> there.get("/v1/rules").ok().get("field_names").has("memo"));
        }
        var row = admin.submit(withMemo).ok();
        cluster.run("upgrade", "--finish").succeeded();
        Files.delete(file);

        assertThat(admin.get("/v1/changes?newest_first=true").ok().at("/items/0/what"))
                .isEqualTo(tree("{'field_names':{'memo':null}}"));
        var change = "{'field_names':{'ccy':'currency'}}";
        eve.post("/v1/rules", change).isProblem(428, "field_names");
        var asked = eve.overwrite("/v1/rules", change).json();
        admin.post("/v1/approvals/" + asked.get("id").asString(), "{'approve':true}")
                .ok();

        for (int node = 4; node >= 0; node--) {
            var there = Caller.adminAt(cluster, node);
            there.submit(withMemo.replace("\"T\"", "\"U\"")).isProblem(400, "memo");
            assertThat(there.submit(withMemo).ok()).isEqualTo(row);
        }
    }
}
