package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.JsonNode;

/** One real cluster with two analysts, for each class of stories. Each test keeps to its own accounts. */
abstract class CaseworkStory {
    static LocalCluster cluster;
    static Caller admin;
    static Caller ana;
    static Caller ben;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        cluster = LocalCluster.up(scratch, 5);
        admin = Caller.adminAt(cluster, 0);
        ana = Caller.adminAt(cluster, 1).with(admin.as("analyst", "ana").token());
        ben = Caller.adminAt(cluster, 2).with(admin.as("analyst", "ben").token());
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    static String action(String verb, Object seen) {
        return "{'action':'%s','why':'a reason','seen':%s}".formatted(verb, seen);
    }

    static String muleCase(String mule, String id, String amount) throws InterruptedException {
        return muleCase(cluster, admin, mule, id, amount);
    }

    /** Flags an account and pays it, and gives the case. */
    static String muleCase(LocalCluster cluster, Caller admin, String mule, String id, String amount)
            throws InterruptedException {
        admin.post("/v1/flags", "{'subject':'" + mule + "','flag':'mule'}").ok();
        var row = admin.submit(transfer(id, "PAYER-" + id, mule, amount)).ok();
        assertThat(row.get("decision").asString()).isEqualTo("hold");
        return caseOf(cluster, admin, id);
    }

    static long confirm(Caller analyst, String casePath) {
        return analyst.post(casePath + "/actions", "{'action':'confirm','why':'fraud'}")
                .ok()
                .get("position")
                .asLong();
    }

    static JsonNode neighbours(String kind, String id) {
        return ana.get("/v1/neighbours?kind=" + kind + "&id=" + Caller.encoded(id))
                .ok();
    }

    static String caseOf(LocalCluster cluster, Caller analyst, String transfer) throws InterruptedException {
        Supplier<JsonNode> id = () -> analyst.get("/v1/transfers/" + Caller.encoded(transfer) + "/file")
                .json()
                .at("/alerts/0/case");
        cluster.await("the alert of " + transfer, () -> id.get().isString());
        return id.get().asString();
    }

    static List<String> ids(Caller.Got got) {
        return got.ok()
                .get("items")
                .valueStream()
                .map(item -> item.get("id").asString())
                .toList();
    }

    static String timed(String id, String payer, String payee, String amount, String time) {
        return transfer(id, payer, payee, amount).replace("}", ",\"time\":\"2027-01-04T" + time + ":00Z\"}");
    }
}
