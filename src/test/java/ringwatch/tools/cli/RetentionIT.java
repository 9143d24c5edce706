package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.client.Call;

class RetentionIT {
    @Test
    void whatHasOutlivedTheRetentionIsGoneAlsoFromARestoredBackup(@TempDir Path scratch) throws Exception {
        var backup = scratch.resolve("backup");
        try (var cluster = LocalCluster.up(scratch.resolve("first"), 5)) {
            var client = cluster.client();
            assertThat(cluster.run("retention").succeeded().out()).contains("edges:   forever; none forgotten");
            for (var bad : List.of(
                    "{}", "{\"edges\":\"P1M\"}", "{\"edges\":\"PT0.5S\"}", "{\"edges\":null,\"records\":\"P1D\"}")) {
                assertThat(client.post("/v1/retention", bad).join().status())
                        .as(bad)
                        .isEqualTo(400);
            }
            eachChangeLeavesTheOtherTimeAlone(cluster);
            var lateRemoval = Call.post(
                            "/v1/high-risk", Call.JSON, "{\"country\":\"KP\",\"remove\":true}".getBytes(UTF_8))
                    .after(client.get("/v1/rules").join());
            client.post("/v1/high-risk", "{\"country\":\"KP\"}").join().orThrow();
            var lateRow = Call.post("/v1/accounts", Call.JSON, "{\"account\":\"OLD\"}".getBytes(UTF_8))
                    .after(client.get("/v1/rules").join());
            for (var row : List.of("{\"account\":\"OLD\",\"country\":\"DE\"}", "{\"account\":\"OLD\"}")) {
                client.post("/v1/accounts", row).join().orThrow();
            }
            pay(cluster, "T1", "A", "B");
            pay(cluster, "T2", "B", "C");
            cluster.await(
                    "the change to need a word",
                    () -> client.post("/v1/retention", "{\"records\":\"PT1S\",\"dry_run\":true}")
                                    .join()
                                    .json()
                                    .path("decisions_forgotten")
                                    .asInt()
                            == 2);
            assertThat(cluster.run("retention", "--records", "PT1S").err()).contains("forget 2 rows");
            assertThat(client.transfer("T1").join().status()).isEqualTo(200);

            cluster.run("retention", "--records", "PT1S", "--confirm").succeeded();
            cluster.await(
                    "T2 to be forgotten", () -> client.transfer("T2").join().status() == 404);
            assertThat(List.of(lateRemoval, lateRow))
                    .as("no retention forgets what a late change would undo")
                    .extracting(late -> client.call(late).join().status())
                    .containsOnly(412);
            assertThat(cluster.run("retention", "--edges", "P1D", "--records", "P2D")
                            .succeeded()
                            .out())
                    .contains("records: PT48H; forgotten through position");
            pay(cluster, "T1", "C", "A"); // Its id is free, and it closes no ring.
            pay(cluster, "T3", "A", "B");
            assertThat(client.page("decisions", "1", 10).join().status()).isEqualTo(410);
            cluster.run("token create", "--role", "bank", "--name", "north").succeeded();
            cluster.run("backup", backup).succeeded();
        }
        try (var unstarted = new LocalCluster(scratch.resolve("unstarted"), 5)) {
            assertThat(unstarted
                            .run("init", "--hosts", "a,b,c,d,e", "--restore", backup)
                            .succeeded()
                            .err())
                    .contains("are disabled", "bank     north", "admin    admin");
        }
        try (var cluster = LocalCluster.up(scratch.resolve("second"), 5, "--restore", backup)) {
            assertThat(cluster.feed("decisions"))
                    .extracting(row -> row.path("id").asString())
                    .containsExactly("T1", "T3");
            assertThat(cluster.client()
                            .transfer("T1")
                            .join()
                            .json()
                            .path("payer")
                            .asString())
                    .isEqualTo("C");
            pay(cluster, "T2", "B", "C");
            cluster.await("an alert", () -> !cluster.feed("alerts").isEmpty());
            assertThat(cluster.feed("alerts"))
                    .extracting(alert -> alert.path("id").asString())
                    .containsExactly("T2/ring");
            assertThat(cluster.run("retention").succeeded().out()).contains("edges:   PT24H");
            cluster.run("audit").succeeded();
        }
    }

    private static void eachChangeLeavesTheOtherTimeAlone(LocalCluster cluster) {
        var client = cluster.client();
        for (int round = 0; round < 10; round++) {
            change(cluster, "{\"edges\":\"P1D\",\"records\":\"P3D\"}");
            var bodies = List.of("{\"records\":null}", "{\"edges\":\"P2D\"}");
            var replies = bodies.stream()
                    .map(body -> client.post("/v1/retention", body))
                    .toList();
            var statuses = replies.stream().map(reply -> reply.join().status()).toList();
            assertThat(statuses).contains(200).isSubsetOf(200, 412);
            if (statuses.contains(412)) {
                change(cluster, bodies.get(statuses.indexOf(412)));
            }
            assertThat(client.get("/v1/retention").join().text()).contains("\"edges\":\"PT48H\",\"records\":null");
        }
        change(cluster, "{\"edges\":null}");
        assertThat(change(cluster, "{\"records\":\"P4D\"}")).contains("\"edges\":\"PT96H\"");
        assertThat(change(cluster, "{\"records\":null}")).contains("\"edges\":null");
    }

    private static String change(LocalCluster cluster, String body) {
        return cluster.client().post("/v1/retention", body).join().orThrow().text();
    }

    private static void pay(LocalCluster cluster, String id, String payer, String payee) {
        cluster.client().submit(SteadyLoad.transfer(id, payer, payee)).join().orThrow();
    }
}
