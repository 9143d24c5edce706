package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.FileUtils;
import ringwatch.base.config.Blueprint;
import ringwatch.client.Call;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Made the archives {@code 0.1.0-killed} and {@code 0.1.0-spellings}, with the classes of release 0.1.0 on the class
 * path. Later releases refuse some of these inputs.
 */
final class StoredMishaps {
    private static final int NODES = 5;
    private static final Duration PAUSE = Duration.ofMillis(4);

    private final LocalCluster cluster;
    private final Path folder;
    private final Queue<JsonNode> acknowledged = new ConcurrentLinkedQueue<>();
    private final AtomicInteger legs = new AtomicInteger();

    private StoredMishaps(LocalCluster cluster, Path folder) {
        this.cluster = cluster;
        this.folder = folder;
    }

    /** Takes {@code killed} or {@code spellings}, and the archive's path. */
    public static void main(String[] args) throws Exception {
        var folder = Files.createTempDirectory("stored-cluster");
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(folder, NODES)) {
            cluster.folder()
                    .create(new Blueprint(
                            Collections.nCopies(NODES, StoredCluster.HOST),
                            StoredCluster.BASE_PORT,
                            false,
                            false,
                            Currency.getInstance("EUR"),
                            ZoneOffset.UTC,
                            Blueprint.DEFAULT_REBUILD_AFTER));
            cluster.restart();
            var story = new StoredMishaps(cluster, folder);
            if (args[0].equals("killed")) {
                story.killUnderLoad();
            } else {
                story.spellInOldWays();
            }
        }
        StoredCluster.pack(folder, Path.of(args[1]), "--exclude=command*", "--exclude=*.csv", ".");
        FileUtils.deleteFully(folder);
    }

    /** Node 0's last checkpoint is older than two elections. The others take theirs when they do. */
    private void killUnderLoad() throws Exception {
        var checkpoint =
                cluster.folder().dataFolder(0).resolve("graph/edges/checkpoint").toFile();
        long before = checkpoint.lastModified();
        cluster.await("a checkpoint", () -> checkpoint.lastModified() != before);
        long taken = checkpoint.lastModified();
        var sender = Thread.ofPlatform().daemon().start(this::sendRings);
        awaitMoreAnswers();
        int frozen = cluster.leader();
        cluster.freeze(frozen);
        awaitMoreAnswers();
        cluster.thaw(frozen);
        cluster.awaitReady(frozen);
        awaitMoreAnswers();
        cluster.kill(cluster.leader());
        awaitMoreAnswers();
        var shown = JsonMapper.shared().createObjectNode();
        shown.putArray("decisions").addAll(cluster.feed("decisions"));
        shown.putArray("alerts").addAll(cluster.feed("alerts"));
        cluster.status().stream()
                .filter(node -> node.pid() != null)
                .flatMap(node -> ProcessHandle.of(node.pid()).stream())
                .toList()
                .forEach(ProcessHandle::destroyForcibly);
        LockSupport.parkNanos(PAUSE.multipliedBy(10).toNanos());
        sender.interrupt();
        shown.putArray("acknowledged").addAll(List.copyOf(acknowledged));
        assertThat(checkpoint.lastModified()).isEqualTo(taken);
        assertThat(shown.required("decisions").toString()).contains("timeout");
        Files.writeString(folder.resolve("answers.json"), shown.toString());
    }

    private void sendRings() {
        while (!Thread.interrupted()) {
            int leg = legs.getAndIncrement();
            int payee = leg % 3 == 2 ? leg - 2 : leg + 1;
            var json = "{'id':'K%d','payer':'K%d','payee':'K%d','amount':100,'time':'2026-06-01T09:00:0%d'}"
                    .formatted(leg, leg, payee, leg % 3);
            var _ = cluster.client()
                    .post("/v1/transfers", json.replace('\'', '"'))
                    .thenAccept(reply -> {
                        if (reply.status() == 200) {
                            acknowledged.add(reply.json());
                        }
                    });
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    private void awaitMoreAnswers() throws InterruptedException {
        int wanted = acknowledged.size() + 150;
        cluster.await("answers", () -> acknowledged.size() >= wanted);
    }

    /** The first half is in every checkpoint, and the second only in the log. */
    private void spellInOldWays() throws Exception {
        var data = Files.createDirectories(folder.resolve("data-set"));
        Files.writeString(data.resolve("accounts.csv"), """
                account,customer,bank,country
                MULE,\\N,,
                STRANGER,\\N,North,UK
                MULE2,m,,
                PHONED,p,,
                NOMAIL,n,,
                ROUNDED,r,,
                KINNDEFFXXX:1,m,,
                TWICDEFF:1,first,,
                TWICDEFFXXX:1,second,,
                """);
        Files.writeString(data.resolve("identifiers.csv"), """
                customer,kind,value
                m,phone,+258 84 000 0001
                p,phone,00258840000001
                m,email,N/A
                n,email,N/A
                m,phone,4.91701E+12
                r,phone,4.91701E+12
                """);
        Files.writeString(data.resolve("high_risk.csv"), "country\nUK\n");
        Files.writeString(data.resolve("flags.csv"), """
                subject,flag,remove
                MULE,mule,
                MULE2,mule,
                DE23-1000-0000-0000-0000-99,mule,
                4.61394E+18,mule,
                KEPTDEFFXXX:1,mule,
                KEPTDEFF:1,mule,
                KEPTDEFF:1,mule,true
                KEPTDEFF:2,mule,
                KEPTDEFFXXX:2,mule,
                KEPTDEFFXXX:2,mule,true
                FREEDEFFXXX:1,mule,
                FREEDEFFXXX:1,mule,true
                """);
        Files.writeString(data.resolve("history.csv"), """
                id,payer,payee,amount,time
                H1,HA,BBBBDEFF:DE29100000000000000088,100,2026-06-01T09:00:00
                H2,DE29.1000.0000.0000.0000.88,HC,95,2026-06-02T09:00:00
                H3,XA,1.23457E+17,100,2026-06-01T09:00:00
                H4,1.23457E+17,XB,95,2026-06-02T09:00:00
                H5,SELFDEFFXXX:1,SELFDEFF:1,5,2026-06-02T09:00:00
                H6,FRIEND,DE23-1000-0000-0000-0000-99,5,2026-06-02T09:00:00
                """);
        cluster.run("import", data).succeeded();
        StoredCluster.submit(cluster, folder, """
                B1,BA,LLLLDEFFXXX:72,100,2026-06-01T09:00:00
                B2,LLLLDEFF:72,BC,95,2026-06-02T09:00:00
                B3,BC,BA,90,2026-06-03T09:00:00
                R1,RA,RINGDEFFXXX:1,100,2026-06-01T09:00:00
                R2,RINGDEFFXXX:1,RC,95,2026-06-02T09:00:00
                R3,RC,RA,90,2026-06-03T09:00:00
                N1,ANN,STRANGER,5,
                N2,BOB,DE23-1000-0000-0000-0000-99,5,
                """);
        post("/v1/accounts/" + Call.encode("KEPTDEFFXXX:1") + "/actions", "{'action':'note','why':'Seen before'}");
        cluster.run("down").succeeded();
        cluster.restart();
        post("/v1/flags", "{'subject':'LATEDEFFXXX:1','flag':'mule'}");
        StoredCluster.submit(cluster, folder, """
                T1,TA,TAILDEFFXXX:1,100,2026-06-01T09:00:00
                T2,TAILDEFFXXX:1,TC,95,2026-06-02T09:00:00
                """);
        cluster.run("backup", folder.resolve("backup")).succeeded();
        var shown = JsonMapper.shared().createObjectNode();
        shown.putArray("decisions").addAll(cluster.feed("decisions"));
        shown.putArray("alerts").addAll(cluster.feed("alerts"));
        Files.writeString(folder.resolve("answers.json"), shown.toPrettyString());
    }

    private void post(String path, String json) {
        cluster.client().post(path, json.replace('\'', '"')).join().orThrow();
    }
}
