package ringwatch.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Currency;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import ringwatch.base.config.Blueprint;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Makes the archives {@code VERSION-killed}, when it is run among that release's own tests: a killed cluster, a backup from its
 * beginning and its key, the archive that continues the backup, and what the cluster answered last. Only the log and the archive have the story,
 * much of which each format applies in its own way.
 */
final class StoredKill {
    private static final int NODES = 5;
    private static final List<String> CALLS = List.of(
            "/v1/decisions",
            "/v1/alerts",
            "/v1/cases",
            "/v1/changes",
            "/v1/approvals",
            "/v1/totals",
            "/v1/rules",
            "/v1/retention",
            "/v1/accounts/MULE",
            "/v1/transfers/H1",
            "/v1/transfers/BIG1",
            "/v1/transfers/BIG2");

    private final LocalCluster cluster;
    private final Path folder;

    private StoredKill(LocalCluster cluster, Path folder) {
        this.cluster = cluster;
        this.folder = folder;
    }

    /** Takes the archive's path. */
    public static void main(String[] args) throws Exception {
        var folder = Files.createTempDirectory("stored-cluster");
        try (var _ = StoredCluster.takeTurn();
                var cluster = new LocalCluster(folder, NODES)) {
            new StoredKill(cluster, folder).make();
        }
        StoredCluster.pack(folder, Path.of(args[0]), "cluster", "backup", "backup.key", "archive", "answers.json");
        FileUtils.deleteFully(folder);
    }

    private void make() throws Exception {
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
        archive();
        cluster.run("backup", folder.resolve("backup")).succeeded();
        importDataSet();
        var checkpoint =
                cluster.folder().dataFolder(0).resolve("graph/edges/checkpoint").toFile();
        long before = checkpoint.lastModified();
        cluster.await("a checkpoint", () -> checkpoint.lastModified() != before);
        long taken = checkpoint.lastModified();
        loosenUnderSecondApprovals();
        closeRings("A");
        askForReleases();
        int leader = cluster.leader();
        cluster.kill(leader);
        closeRings("B");
        var answers = JsonMapper.shared().createObjectNode();
        CALLS.forEach(path -> answers.set(path, StoredCluster.get(cluster, path)));
        Files.writeString(folder.resolve("answers.json"), answers.toString());
        archive();
        IntStream.range(0, NODES)
                .filter(node -> node != leader)
                .mapToObj(node -> ProcessHandle.of(cluster.pid(node)).orElseThrow())
                .toList()
                .forEach(ProcessHandle::destroyForcibly);
        assertThat(checkpoint.lastModified()).isEqualTo(taken);
    }

    private void archive() throws IOException, InterruptedException {
        cluster.run("archive", folder.resolve("archive"), "--once").succeeded();
    }

    private void importDataSet() throws IOException, InterruptedException {
        var data = Files.createDirectories(folder.resolve("data-set"));
        Files.writeString(data.resolve("accounts.csv"), "account,customer,bank,country\nMULE,m,,\nKIN,k,,\nFAR,,,KP\n");
        Files.writeString(data.resolve("identifiers.csv"), "customer,kind,value\nm,device,d-1\nk,device,d-1\n");
        Files.writeString(data.resolve("high_risk.csv"), "country\nKP\n");
        Files.writeString(data.resolve("flags.csv"), "subject,flag\nMULE,mule\n");
        Files.writeString(
                data.resolve("history.csv"), "id,payer,payee,amount,time\nH1,OA,OB,1000,2026-06-01T09:00:00\n");
        cluster.run("import", data).succeeded();
    }

    /** Format 4 holds back only the last of these, and keeps that request although its sender's token may be rotated. */
    private void loosenUnderSecondApprovals() {
        post("/v1/tokens", "{'role':'admin','name':'bo'}");
        post("/v1/rules", "{'second_approval_from':'10000'}");
        post("/v1/high-risk", "{'country':'KP','remove':true}");
        post("/v1/identifiers", "{'customer':'k','kind':'device','value':'d-1','remove':true}");
        post("/v1/flags", "{'subject':'MULE','flag':'mule','remove':true}");
    }

    /** Since format 6 a withdrawal stays on the record, an outcome ends a request, and a report counts against its payee. */
    private void askForReleases() {
        submit("BIG1,CY,MULE,20000,\nBIG2,DI,MULE,20000,\n");
        var release = "{'action':'release','why':'Her son'}";
        var request = post("/v1/transfers/BIG1/actions", release).required("id").asString();
        post("/v1/approvals/" + request, "{'approve':false}");
        post("/v1/transfers/BIG2/actions", release);
        post("/v1/transfers/BIG2/outcome", "{'outcome':'rejected'}");
        post("/v1/transfers/AF1/report", "{'why':'A scam'}");
    }

    private void closeRings(String prefix) {
        var rings = IntStream.range(0, 18)
                .mapToObj(leg -> "#%d,#%d,#%d,100,2026-06-01T09:00:0%d\n"
                        .formatted(leg, leg, leg % 3 == 2 ? leg - 2 : leg + 1, leg % 3))
                .collect(Collectors.joining());
        var others = "#N1,#ANN,MULE,5,\n#N2,#BOB,KIN,5,\n#F1,#FA,#FB,500,\n#F2,#FB,FAR,450,\n";
        submit((rings + others).replace("#", prefix));
    }

    /** No command is started, since the story must end before the next checkpoint. */
    private void submit(String rows) {
        var fields = List.of("id", "payer", "payee", "amount", "time");
        for (var row : rows.lines().toList()) {
            var cells = row.split(",", 0);
            var transfer = JsonMapper.shared().createObjectNode();
            IntStream.range(0, cells.length).forEach(i -> transfer.put(fields.get(i), cells[i]));
            cluster.client()
                    .submit(JsonMapper.shared().writeValueAsBytes(transfer))
                    .join()
                    .orThrow();
        }
        cluster.awaitChecks();
    }

    private JsonNode post(String path, String json) {
        return cluster.client()
                .post(path, json.replace('\'', '"'))
                .join()
                .orThrow()
                .json();
    }
}
