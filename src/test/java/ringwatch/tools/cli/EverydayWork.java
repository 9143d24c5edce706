package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import ringwatch.base.wire.Release;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;
import ringwatch.serve.iso.Messages;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Rounds of the requests that banks, analysts and admins make, each round over names of its own and through one node. */
final class EverydayWork {
    private final LocalCluster cluster;
    private final List<String> transfers = new ArrayList<>();
    private final List<String> reads = new ArrayList<>(
            List.of("/v1/resolutions", "/v1/outcomes", "/v1/changes", "/v1/rules", "/v1/tokens", "/v1/approvals"));
    private int rounds;

    EverydayWork(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** The ids of all that were sent. */
    List<String> transfers() {
        return List.copyOf(transfers);
    }

    void doThrough(int node) throws InterruptedException {
        try (var client = new RingwatchClient(cluster.settingsOf(node))) {
            var round = new Round(client, "W" + rounds++);
            round.rejectARing();
            round.releaseAPaymentToAMule();
            round.settleAndReturnAMessage();
            round.administer();
        }
    }

    /** Every node has applied the same log, so what it says of all rounds so far cannot depend on its release, but for added fields. */
    void assertAllNodesAgree() {
        var byRelease = new HashMap<String, JsonNode>();
        for (var node : cluster.status()) {
            var answers = JsonMapper.shared().createObjectNode();
            try (var client = new RingwatchClient(cluster.settingsOf(node.id()))) {
                reads.forEach(path -> answers.set(
                        path, withoutCursor(client.get(path).join().orThrow().json())));
            }
            assertThat((Object) answers).isEqualTo(byRelease.computeIfAbsent(node.version(), _ -> answers));
        }
        if (byRelease.size() > 1) {
            StoredClusterStory.assertHasAllOf(byRelease.get(LastRelease.VERSION), byRelease.get(Release.VERSION), "");
        }
    }

    /** The load moves the cursors. */
    private static JsonNode withoutCursor(JsonNode answer) {
        return ((ObjectNode) answer).without("next");
    }

    /** A {@code #} in a path or a body stands for the round's name. */
    private final class Round {
        private final RingwatchClient client;
        private final String name;

        Round(RingwatchClient client, String name) {
            this.client = client;
            this.name = name;
        }

        void rejectARing() throws InterruptedException {
            pay("#R1", "#A", "#B");
            pay("#R2", "#B", "#C");
            pay("#R3", "#C", "#A");
            awaitAlert("#R3");
            post("/v1/transfers/#R3/actions", "{'action':'reject','why':'A ring'}");
            post("/v1/transfers/#R1/report", "{'why':'A scam'}");
        }

        void releaseAPaymentToAMule() throws InterruptedException {
            post("/v1/accounts", "{'account':'#KIN','customer':'#k'}");
            post("/v1/accounts", "{'account':'#MULE','customer':'#m'}");
            post("/v1/identifiers", "{'customer':'#k','kind':'device','value':'d-#'}");
            post("/v1/identifiers", "{'customer':'#m','kind':'device','value':'d-#'}");
            post("/v1/flags", "{'subject':'#MULE','flag':'mule'}");
            post("/v1/flags", "{'subject':'#MULE','flag':'mule'}");
            pay("#N", "#ANN", "#KIN");
            awaitAlert("#N");
            cluster.await(
                    "the end of its check",
                    () -> !client.get(fill("/v1/transfers/#N/file"))
                            .join()
                            .orThrow()
                            .text()
                            .contains("has not ended"));
            post("/v1/flags", "{'subject':'#ANN','flag':'mule'}");
            var objection = client.post(fill("/v1/transfers/#N/actions"), fill("{'action':'release','why':'Her son'}"))
                    .join();
            assertThat(objection.status()).isEqualTo(409);
            post(
                    "/v1/transfers/#N/actions",
                    "{'action':'release','why':'Her son','despite':%s}"
                            .formatted(objection.json().required("despite")));
            post("/v1/flags", "{'subject':'#ANN','flag':'mule','remove':true}");
            reads.addAll(List.of(fill("/v1/accounts/#MULE"), fill("/v1/accounts/#ANN")));
        }

        void settleAndReturnAMessage() throws InterruptedException {
            var id = fill("#P");
            for (int time = 0; time < 2; time++) {
                sendXml("/v1/transfers", Messages.document(fill("#M"), Messages.transaction(id, "8.00")));
            }
            sent(id);
            sendXml(
                    "/v1/outcomes",
                    fill("<FIToFIPmtStsRpt><TxInfAndSts><OrgnlGrpInf><OrgnlMsgId>#M</OrgnlMsgId></OrgnlGrpInf>"
                            + "<OrgnlTxId>#P</OrgnlTxId><TxSts>ACSC</TxSts></TxInfAndSts></FIToFIPmtStsRpt>"));
            post("/v1/transfers/#P/outcome", "{'outcome':'returned','id':'#back','amount':3}");
        }

        void administer() {
            post("/v1/rules", "{'ring_window':'P%dD'}".formatted(20 + rounds));
            post("/v1/tokens", "{'role':'analyst','name':'ada-#'}");
            var bank = post("/v1/tokens", "{'role':'bank','name':'north-#'}");
            client.call(Call.delete("/v1/tokens/" + bank.required("id").asString()))
                    .join()
                    .orThrow();
        }

        private void pay(String id, String payer, String payee) throws InterruptedException {
            client.submit(SteadyLoad.transfer(fill(id), fill(payer), fill(payee)))
                    .join()
                    .orThrow();
            sent(fill(id));
        }

        private void sent(String id) throws InterruptedException {
            transfers.add(id);
            reads.add("/v1/transfers/" + id);
            cluster.await(
                    "the row of " + id,
                    () -> client.transfer(id).join().orThrow().status() == 200);
        }

        private void awaitAlert(String id) throws InterruptedException {
            var path = fill("/v1/transfers/" + id + "/alerts");
            cluster.await(
                    "an alert at " + path,
                    () -> client.get(path).join().orThrow().text().contains("\"strength\""));
        }

        private void sendXml(String path, String message) {
            client.call(Call.post(path, "application/xml", message.getBytes(UTF_8)))
                    .join()
                    .orThrow();
        }

        private JsonNode post(String path, String json) {
            return client.post(fill(path), fill(json)).join().orThrow().json();
        }

        private String fill(String text) {
            return text.replace("#", name).replace('\'', '"');
        }
    }
}
