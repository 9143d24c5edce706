package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.wire.Formats;
import ringwatch.base.wire.Release;
import ringwatch.tools.command.NodeClaim;

/** Today's nodes beside the last release's own. A change that does not wait for the new format shows here. */
class LastReleaseIT {
    private static final int NODES = 5;

    /** So that it is built once. */
    @TempDir
    static Path lastRelease;

    @TempDir
    Path scratch;

    private LocalCluster cluster;
    private LastRelease last;
    private Roll roll;
    private EverydayWork work;

    @Test
    void aLoadedClusterOfTheLastReleaseGoesForwardBackAndForwardToTheNewFormat() throws Exception {
        try (var _ = besideTheLastRelease()) {
            last.run("up", "--nodes", NODES, "--base-port", cluster.basePort(), "--wait", 180)
                    .succeeded();
            // Late releases would change the feeds between two nodes' answers. The releases' defaults for the codes
            // differ.
            cluster.client()
                    .post("/v1/rules", "{\"release_clean_timeouts\":false,\"duplicate_codes\":[\"DUP1\"]}")
                    .join()
                    .orThrow();
            work = new EverydayWork(cluster);
            roll = new Roll(cluster, node -> last.line("node", "--id", node));
            try (var _ = roll) {
                work.doThrough(0);
                goForwardWithARebuild();
                var goneBack = goBackWithARebuild();
                useTheCommandsOfBoth();
                goForwardAndFinish(goneBack);
            }

            roll.assertEveryRowIsRight(work.transfers());
            assertWhatWaitsIsListedWheneverItWasStopped();
            cluster.run("audit").succeeded();
        }
    }

    @Test
    void aNodeEndsInAClusterThatHasNotFinishedItsLastUpgradeAndCanGoBack() throws Exception {
        var stored = Path.of("src/test/resources/stored/0.3.0-killed.tar.gz").toAbsolutePath();
        StoredCluster.tar(scratch, "--no-same-owner", "-xzf", stored.toString());
        try (var _ = StoredCluster.takeTurn();
                var _ = besideTheLastRelease()) {
            last.run("up", "--wait", 180).succeeded();
            int node = (cluster.leader() + 1) % NODES;
            cluster.kill(node);

            var early = cluster.start(node).finish();

            assertThat(early.status()).isOne();
            assertThat(early.out() + early.err()).contains("still in format 5", "upgrade --finish");
            last.run("up", "--wait", 180).succeeded();
            assertThat(last.run("upgrade", "--finish").succeeded().out()).contains("is in format 6");
            cluster.kill(node);
            cluster.start(node);
            cluster.awaitReady(node);
            cluster.run("audit").succeeded();
        }
    }

    /** That knows no other deadline than the real one, so the stories judge the timeouts themselves. */
    private LocalCluster besideTheLastRelease() throws Exception {
        cluster = new LocalCluster(scratch, NODES).withRealDeadline();
        cluster.provoke();
        last = new LastRelease(lastRelease, cluster);
        return cluster;
    }

    /** The first node has only old ones to copy from. */
    private void goForwardWithARebuild() throws Exception {
        rebuild(0, Release.VERSION);
        for (int node = 1; node < NODES; node++) {
            workThrough(node - 1, node);
            roll.restart(node, Release.VERSION);
        }
        workThrough(0);
    }

    /** One has only new nodes to copy from, one replays a new node's log after a kill, and one was the leader. */
    private int[] goBackWithARebuild() throws Exception {
        int leader = cluster.leader();
        int rebuilt = (leader + 1) % NODES;
        int killed = (leader + 2) % NODES;
        rebuild(rebuilt, LastRelease.VERSION);
        workThrough(rebuilt, leader);
        cluster.kill(killed);
        roll.start(killed, LastRelease.VERSION);
        roll.restart(leader, LastRelease.VERSION);
        workThrough(IntStream.range(0, NODES).toArray());
        roll.assertCannotFinish("node " + killed + " runs " + LastRelease.VERSION);
        return new int[] {leader, rebuilt, killed};
    }

    private void useTheCommandsOfBoth() throws Exception {
        var data = Files.createDirectories(scratch.resolve("data-set"));
        Files.writeString(data.resolve("accounts.csv"), "account,customer,bank,country\nLISTED,l,North,CH\n");
        Files.writeString(data.resolve("flags.csv"), "subject,flag\nLISTED,mule\n");
        Files.writeString(
                data.resolve("history.csv"), "id,payer,payee,amount,time\nH1,OA,OB,1000,2026-06-01T09:00:00Z\n");
        last.run("import", data).succeeded();
        for (int time = 0; time < NODES; time++) {
            cluster.run("import", data).succeeded();
        }
        last.run("backup", scratch.resolve("by-the-last")).succeeded();
        cluster.run("backup", scratch.resolve("by-this")).succeeded();
    }

    private void goForwardAndFinish(int[] nodes) throws Exception {
        for (int node : nodes) {
            roll.restart(node, Release.VERSION);
        }
        assertThat(cluster.run("upgrade").succeeded().out()).contains("is in format " + LastRelease.FORMAT);
        assertThat(cluster.run("upgrade", "--finish").succeeded().out()).contains("is in format " + Formats.NEWEST);
        roll.awaitMoreRows();
        workThrough(0, 1);
    }

    private void assertWhatWaitsIsListedWheneverItWasStopped() {
        var waiting = cluster.feed("decisions").stream()
                .filter(row -> !row.get("decision").asString().equals("approve"))
                .map(row -> row.get("id").asString())
                .collect(Collectors.toCollection(HashSet::new));
        cluster.feed("resolutions")
                .forEach(each -> waiting.remove(each.get("id").asString()));
        cluster.feed("outcomes")
                .forEach(each -> waiting.remove(each.get("transfer").asString()));
        assertThat(cluster.feed("waiting"))
                .map(each -> each.get("id").asString())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(waiting);
    }

    private void rebuild(int node, String version) throws Exception {
        roll.stop(node);
        FileUtils.deleteFully(new NodeClaim(cluster.folder(), node).data());
        roll.start(node, version);
    }

    private void workThrough(int... nodes) throws InterruptedException {
        for (int node : nodes) {
            work.doThrough(node);
        }
        work.assertAllNodesAgree();
    }
}
