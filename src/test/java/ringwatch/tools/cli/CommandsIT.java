package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.base.config.Tokens;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.serve.backup.Backups;
import ringwatch.tools.command.NodeReport;
import tools.jackson.databind.JsonNode;

/** The commands, as a user runs them, on one cluster. Each test has ids of its own. */
class CommandsIT {
    private static final String HEADER = "id,payer,payee,amount,time\n";
    private static final String TIME = "2026-06-01T09:00:00Z";

    private static LocalCluster cluster;

    @TempDir
    Path files;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        cluster = LocalCluster.up(scratch, 5);
    }

    @BeforeEach
    void allNodesRun() throws Exception {
        if (!cluster.status().stream().allMatch(NodeReport::ready)) {
            cluster.restart();
        }
    }

    @AfterAll
    static void close() {
        cluster.close();
    }

    @Test
    void downThenUpLosesNothing() throws Exception {
        var opening = write("opening.csv", HEADER + "D1,DA,DB,100,\nD2,DB,DC,95,\n");
        var before = cluster.run("submit", opening).succeeded().out();

        cluster.run("down").succeeded();
        assertThat(cluster.status()).allMatch(node -> node.pid() == null && !node.ready());
        assertThat(cluster.run("submit", opening).err()).contains("No node");
        assertThat(cluster.run("up", "--currency", "USD").err()).contains("created with --currency EUR");
        cluster.run("up").succeeded();

        assertThat(cluster.run("submit", opening).succeeded().out()).isEqualTo(before);
        cluster.run("submit", write("closing.csv", HEADER + "D3,DC,DA,90,\n")).succeeded();
        cluster.await(
                "the ring's alert",
                () -> cluster.feed("alerts").stream()
                        .anyMatch(alert -> alert.path("id").asString().equals("D3/ring")));
    }

    @Test
    void anUpThatWaitsForANodeKeepsNoOtherFromStartingIt() throws Exception {
        cluster.freeze(4);
        var waiting = cluster.spawn("up", "--wait", 180);
        cluster.await(
                "it to say whom it waits for", () -> waiting.err().toFile().length() > 0);
        cluster.kill(4);

        cluster.restart();

        waiting.finish().succeeded();
    }

    @Test
    void importNamesBadRowsLoadsTheRestAndUndoesNoLaterChange() throws Exception {
        write("accounts.csv", "account,customer\nIA,first\nIA,second\n");
        write("flags.csv", "subject,flag\nIB,moose\nIA,mule\n");
        write("history.csv", HEADER + "I1,IA,IB,5," + TIME + "\nI1,IA,IB,6," + TIME + "\n");

        var first = cluster.run("import", files);
        assertThat(first.status()).isOne();
        assertThat(first.err()).contains("flags.csv:2: flag", "history.csv:3: id");
        assertThat(get("/v1/accounts/IA").toString()).contains("second", "mule");
        assertThat(get("/v1/transfers/I1").path("amount").asString()).isEqualTo("5.00");

        cluster.client()
                .post("/v1/flags", "{\"subject\":\"IA\",\"flag\":\"mule\",\"remove\":true}")
                .join()
                .orThrow();
        var second = cluster.run("import", files);

        assertThat(second.err()).isEqualTo(first.err());
        assertThat(get("/v1/accounts/IA").toString()).doesNotContain("mule");

        write("flags.csv", "subject,flag\nIB,mule\nIA,mule\n");
        assertThat(cluster.run("import", files).err()).contains("flags.csv:3: ", "--overwrite");
        assertThat(get("/v1/accounts/IA").toString()).doesNotContain("mule");
        assertThat(get("/v1/accounts/IB").toString()).contains("mule");
        cluster.run("import", "--overwrite", files);
        assertThat(get("/v1/accounts/IA").toString()).contains("mule");
    }

    @Test
    void aResumedImportUndoesNoChangeThatWasMadeMeanwhile() throws Exception {
        write("accounts.csv", "account,customer\nRB,first\n" + lines(200_000, i -> "RA" + i + ",c") + "\nRB,last\n");
        write("flags.csv", "subject,flag,remove\nRA0,mule,true\n");
        ChunkGate.importAndKill(
                cluster,
                files,
                Set.of(50),
                () -> cluster.client().get("/v1/accounts/RB").join().status() == 200);
        cluster.client()
                .post("/v1/flags", "{\"subject\":\"RA0\",\"flag\":\"mule\"}")
                .join()
                .orThrow();

        for (int run = 0; run < 2; run++) {
            assertThat(cluster.run("import", files).err())
                    .contains("flags.csv:2: ")
                    .doesNotContain("/accounts.csv:");
        }

        assertThat(get("/v1/accounts/RA0").toString()).contains("mule");
        assertThat(get("/v1/accounts/RB").toString()).contains("last");
        cluster.run("import", "--overwrite", files).succeeded();
        assertThat(get("/v1/accounts/RA0").toString()).doesNotContain("mule");
        cluster.run("import", files).succeeded();
    }

    @Test
    void importResumesAfterItIsKilled() throws Exception {
        int rows = 200_000;
        try (var out = new GZIPOutputStream(Files.newOutputStream(files.resolve("history.csv.gz")))) {
            out.write(
                    (HEADER + lines(rows, i -> "K" + i + ",KA" + i + ",KB" + i % 1000 + ",5," + TIME)).getBytes(UTF_8));
        }
        awaitWriters();
        long edgesBefore = edges();

        ChunkGate.importAndKill(
                cluster,
                files,
                Set.of(50),
                () -> cluster.client().transfer("K0").join().status() == 200);
        assertThat(cluster.client().transfer("K100000").join().status()).isEqualTo(404);
        var resumed = cluster.run("import", files).succeeded();

        assertThat(resumed.out()).doesNotContain(" 0 saved earlier").contains(" 0 refused");
        assertThat(get("/v1/transfers/K" + (rows - 1)).path("history").asBoolean())
                .isTrue();
        long twoEndsThreeCopies = 6L * rows;
        cluster.await("every copy", () -> edges() - edgesBefore >= twoEndsThreeCopies);
        assertThat(edges() - edgesBefore).isEqualTo(twoEndsThreeCopies);
    }

    @Test
    void submitKeepsTheOrderOfTheFileThroughTheLossOfTheLeader() throws Exception {
        int rows = 12_000;
        var file = write("live.csv", HEADER + lines(rows, i -> "S" + i + ",SA" + i + ",SB" + i + ",5,"));
        int leader = cluster.leader();

        var submit = cluster.spawn("submit", file);
        cluster.await(
                "the first transfer",
                () -> cluster.client().transfer("S0").join().status() == 200);
        cluster.kill(leader);
        var answers = submit.finish().succeeded().jsonLines();

        assertThat(answers)
                .map(answer -> answer.path("id").asString())
                .isEqualTo(IntStream.range(0, rows).mapToObj(i -> "S" + i).toList());
        assertThat(answers).map(answer -> answer.required("position").asLong()).isSorted();
    }

    @Test
    void submitAnswersEveryLineOfEachFormatInPlace() throws Exception {
        var csv = write("live.csv", HEADER + "F1,FA,FB,5,\nF2,FA,FB\nF3,FA,FB,-5,\nF1,FA,FB,6,\n");
        var json =
                write("live.ndjson", "\uFEFF{\"id\":\"F4\",\"payer\":\"FA\",\"payee\":\"FB\",\"amount\":5}\r\n\n{\n");
        var xml = write("live.xml", """
                <Document><FIToFICstmrCdtTrf><GrpHdr><MsgId>F5</MsgId></GrpHdr><CdtTrfTxInf>
                  <IntrBkSttlmAmt Ccy="EUR">5</IntrBkSttlmAmt>
                  <DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
                  <CdtrAcct><Id><IBAN>GB82WEST12345698765432</IBAN></Id></CdtrAcct>
                </CdtTrfTxInf><CdtTrfTxInf/></FIToFICstmrCdtTrf></Document>""");

        var fromCsv = cluster.run("submit", csv);

        assertThat(statuses(fromCsv)).isEqualTo("200 400 400 409");
        assertThat(fromCsv.status()).isOne();
        assertThat(fromCsv.err()).contains("live.csv:3: the row has 3 cells", "live.csv:4: amount", "live.csv:5: id");
        assertThat(statuses(cluster.run("submit", json))).isEqualTo("200 400");
        assertThat(statuses(cluster.run("submit", xml))).isEqualTo("200 400");
        assertThat(get("/v1/transfers/F5:1").path("amount").asString()).isEqualTo("5.00");
    }

    @Test
    void statusKnowsAFrozenNodeAndADataFolderElsewhere(@TempDir Path elsewhere) throws Exception {
        var data = elsewhere.resolve("moved");
        var home = cluster.folder().dataFolder(4);
        cluster.kill(4);
        Files.move(home, data);
        var node = cluster.start(4, "--data", data).process();
        cluster.awaitReady(4);
        assertThat(cluster.run("node", "--id", 4).err()).contains("already running");

        cluster.freeze(4);
        var frozen = cluster.run("status", "--json").jsonLines().getFirst().at("/nodes/4");
        cluster.kill(4);
        Files.move(data, home);
        assertThat(cluster.status().get(4).pid()).isNull();
        cluster.start(4, "--data", home);

        assertThat(frozen.path("pid").asLong()).isEqualTo(node.pid());
        assertThat(frozen.path("data").asString()).isEqualTo(data.toString());
        assertThat(frozen.path("ready").asBoolean()).isFalse();
    }

    @Test
    void aTokenWorksUntilItIsRevoked() throws Exception {
        var token = cluster.run("token create", "--role", "analyst", "--name", "ada")
                .succeeded()
                .out();
        var ada = cluster.client(ClientSettings.of(cluster.folder()).withToken(token.strip()));
        assertThat(ada.page("alerts", null, 1).join().status()).isEqualTo(200);

        var listed = cluster.run("token list").succeeded().out();
        assertThat(listed).contains("analyst", "ada").doesNotContain(token.strip());
        cluster.run("token revoke", listed.substring(0, listed.indexOf(' '))).succeeded();

        assertThat(ada.page("alerts", null, 1).join().status()).isEqualTo(401);
    }

    @Test
    void aRotatedAdminTokenStopsOnEveryNodeAndStaysOutOfBackups() throws Exception {
        var old = ClientSettings.of(cluster.folder());

        assertThat(cluster.run("token rotate").succeeded().err()).isEmpty();

        for (var url : cluster.folder().urls()) {
            var before = cluster.client(old.withNodes(List.of(url)));
            assertThat(before.get("/v1/status").join().status()).isEqualTo(401);
        }
        assertThat(get("/v1/me").path("role").asString()).isEqualTo("admin");
        cluster.run("backup", files.resolve("backup")).succeeded();
        assertThat(Backups.open(files.resolve("backup")).snapshot().adminTokenHash())
                .isEqualTo(Tokens.hash(cluster.folder().adminToken()));
    }

    @Test
    void aKilledNodeLeavesNoCopyOfRocksDbBehind() throws Exception {
        var maps = Files.readAllLines(Path.of("/proc/" + cluster.pid(0) + "/maps"));

        assertThat(maps)
                .filteredOn(line -> line.contains("librocksdbjni"))
                .isNotEmpty()
                .allMatch(line -> line.endsWith("(deleted)"));
    }

    /** Otherwise a copy that lags would add an earlier test's edges later. */
    private static void awaitWriters() throws InterruptedException {
        cluster.awaitChecks();
        var nodes = IntStream.range(0, 5).mapToObj(cluster::clientOf).toList();
        long furthest = nodes.stream().mapToLong(CommandsIT::writtenIndex).max().orElseThrow();
        cluster.await("every writer", () -> nodes.stream().allMatch(node -> writtenIndex(node) > furthest));
    }

    private static long writtenIndex(RingwatchClient node) {
        return node.get("/v1/status")
                .join()
                .orThrow()
                .json()
                .required("written_index")
                .asLong();
    }

    private static long edges() {
        return cluster.status().stream().mapToLong(NodeReport::edges).sum();
    }

    private static JsonNode get(String path) {
        return cluster.client().get(path).join().orThrow().json();
    }

    private static String statuses(LocalCluster.Result result) {
        return result.jsonLines().stream()
                .map(line -> line.path("status").toString())
                .collect(joining(" "));
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(joining("\n"));
    }

    private Path write(String name, String text) throws IOException {
        return Files.writeString(files.resolve(name), text);
    }
}
