package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardedImportsIT extends CaseworkStory {
    private static Caller eve;

    @TempDir
    Path scratch;

    @BeforeAll
    static void askForTwoNames() {
        eve = admin.as("admin", "eve");
        admin.post("/v1/rules", "{'second_approval_from':1000}").ok();
    }

    @Test
    void aChangedAccountIsNamedAndTheRestLoads() throws Exception {
        admin.post("/v1/accounts", "{'account':'MOVED','country':'KP'}").ok();
        var folder = dataSet(Map.of(
                "accounts.csv", "account,country\nBEFORE,CH\nMOVED,CH\nAFTER,CH\n",
                "flags.csv", "subject,flag\nAFTER,mule\n"));

        for (int time = 0; time < 2; time++) {
            var result = cluster.run("import", folder);

            assertThat(result.err()).containsOnlyOnce("accounts.csv:3: this needs a second approval");
            assertThat(result.status()).isOne();
        }
        assertThat(admin.get("/v1/accounts/MOVED").body()).contains("KP");
        assertThat(admin.get("/v1/accounts/BEFORE").body()).contains("CH");
        assertThat(admin.get("/v1/accounts/AFTER").body()).contains("CH", "mule");
    }

    @Test
    void anEarlierRowOfAnAccountWhoseLastIsInForcePasses() throws Exception {
        admin.post("/v1/accounts", "{'account':'TWICE','customer':'mo'}").ok();

        cluster.run("import", dataSet(Map.of("accounts.csv", "account,customer\nTWICE,slip\nTWICE,mo\n")))
                .succeeded();

        assertThat(admin.get("/v1/accounts/TWICE").ok().get("customer").asString())
                .isEqualTo("mo");
    }

    @Test
    void anIdentifierEndsAsItsLastRowHasIt() throws Exception {
        admin.post("/v1/accounts", "{'account':'ANN','customer':'ann'}").ok();

        var result = cluster.run("import", dataSet(Map.of("identifiers.csv", """
                customer,kind,value,remove
                ann,device,lost-1,false
                ann,device,lost-1,true
                ann,device,back-2,true
                ann,device,back-2,false
                """)));

        assertThat(result.err()).containsOnlyOnce("needs a second approval").contains("identifiers.csv:3: ");
        assertThat(admin.get("/v1/accounts/ANN").body()).contains("back-2").doesNotContain("lost-1");
    }

    @Test
    void aGuardedRowThatWasSavedAndThenChangedPasses() throws Exception {
        var folder = dataSet(Map.of("flags.csv", "subject,flag\nSHOP,exempt\n"));
        assertThat(cluster.run("import", folder).status()).isOne();
        var request =
                admin.post("/v1/flags", "{'subject':'SHOP','flag':'exempt'}").json();
        eve.post("/v1/approvals/" + request.get("id").asString(), "{'approve':true}")
                .ok();
        admin.overwrite("/v1/flags", "{'subject':'SHOP','flag':'exempt','remove':true}")
                .ok();

        cluster.run("import", folder).succeeded();

        assertThat(admin.get("/v1/accounts/SHOP").body()).doesNotContain("exempt");
    }

    @Test
    void trustByAnActionNeedsASecondNameToo() {
        admin.submit(Caller.transfer("sweep", "GROUP", "BRANCH", "10")).ok();
        var request = ana.post("/v1/accounts/GROUP/actions", "{'action':'trust','why':'Its treasury'}")
                .json();
        assertThat(admin.get("/v1/accounts/GROUP").body()).doesNotContain("trusted");

        admin.post("/v1/approvals/" + request.get("id").asString(), "{'approve':true}")
                .ok();
        assertThat(admin.get("/v1/accounts/GROUP").body()).contains("trusted");
    }

    private Path dataSet(Map<String, String> files) throws IOException {
        for (var file : files.entrySet()) {
            Files.writeString(scratch.resolve(file.getKey()), file.getValue());
        }
        return scratch;
    }
}
