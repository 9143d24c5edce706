package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.toAccount;
import static ringwatch.serve.iso.Messages.transaction;
import static ringwatch.tools.cli.StoredCluster.get;

import io.vertx.core.http.HttpMethod;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.client.Call;
import ringwatch.client.ClientSettings;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Two accounts or payments are never taken for one, on real nodes. */
class IdentityIT {
    private static final String UETR = "8a562c67-ca16-48ba-b074-65581be6f011";

    private final Path folder;

    IdentityIT(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void theFirstAccountKeepsItsNameThroughARaceARestartAndARestore() throws Exception {
        var later = document("L", toAccount("L1", "SHOP", "South"), toAccount("L2", "SHOP", "north"));
        try (var cluster = LocalCluster.up(folder, 5)) {
            var answers = bothWays(
                    cluster, document("M", toAccount("T1", "SHOP", "North"), toAccount("T2", "SHOP", "South")));
            assertThat(answers).map(IdentityIT::status).containsExactly(200, 400);
            assertThat(answers.getLast().path("detail").asString()).contains("payee: BNPAFRPP:SHOP", "Issr", "SOUTH");
            assertThat(statuses(cluster, document("M", toAccount("T1", "SHOP", "South"))))
                    .containsExactly(400);

            var rivals = IntStream.range(0, 5)
                    .mapToObj(node ->
                            send(cluster.clientOf(node), document("R", toAccount("R" + node, "RACE", "I" + node))))
                    .toList();
            assertThat(rivals)
                    .map(it -> status(it.join().getFirst()))
                    .containsExactlyInAnyOrder(200, 400, 400, 400, 400);

            cluster.run("down").succeeded();
            cluster.restart();
            assertThat(statuses(cluster, later)).containsExactly(400, 200);
            cluster.run("backup", folder.resolve("backup")).succeeded();
        }
        try (var cluster = restored()) {
            assertThat(statuses(cluster, later)).containsExactly(400, 200);
            post(cluster, "/v1/numberings", "{'account':'BNPAFRPP:SHOP','issuer':'South'}");
            assertThat(statuses(cluster, later)).containsExactly(200, 200);
            var removal = "{'account':'BNPAFRPP:SHOP','issuer':'North','remove':true}";
            post(cluster, "/v1/numberings", removal);
            assertThat(statuses(cluster, document("N", toAccount("N1", "SHOP", "North"))))
                    .containsExactly(400);
            assertThat(statuses(cluster, later)).containsExactly(200, 200);
            cluster.run("audit").succeeded();
        }
    }

    @Test
    void onlyAResendGetsAnotherRequestsRow() throws Exception {
        try (var cluster = LocalCluster.up(folder, 5)) {
            var first = document("M", transaction("T0", "1"), transaction("T1", "5"));
            var row = bothWays(cluster, first).getLast();
            var alone = document("M", transaction("T1", "5"));
            assertThat(bothWays(cluster, alone)).containsExactly(row);
            assertThat(statuses(cluster, alone.replace("10:00:00Z", "09:59:59.999Z")))
                    .containsExactly(409);
            assertIsPossibleDuplicate(
                    bothWays(cluster, alone.replace(">M<", ">M2<")).getFirst());

            var json =
                    "{'id':'%s','payer':'DE89370400440532013000','payee':'BNPAFRPP:4711','amount':5,'payee_country':'FR','time':'2027-01-05T10:00:00Z'}";
            post(cluster, "/v1/transfers", json.formatted("J"));
            assertIsPossibleDuplicate(
                    bothWays(cluster, alone.replace(">T1<", ">J<")).getFirst());

            var withUetr = alone.replace("</PmtId>", "<UETR>%s</UETR></PmtId>");
            var capitals = UETR.toUpperCase(Locale.ROOT);
            assertThat(bothWays(cluster, withUetr.formatted(capitals)))
                    .isEqualTo(bothWays(cluster, withUetr.formatted(UETR)));
            assertThat(get(cluster, "/v1/transfers/" + capitals).has("decision"))
                    .isTrue();
            var stored = post(cluster, "/v1/transfers", json.formatted(capitals.replace('8', '9')));
            assertThat(bothWays(cluster, withUetr.formatted(UETR.replace('8', '9'))))
                    .map(IdentityIT::row)
                    .containsExactly(row(stored));

            var fillers = document("F", transaction("NONREF", "1"), transaction("NONREF", "2"));
            assertThat(statuses(cluster, "<File><PmtRtr/>" + fillers + first + "</File>"))
                    .containsExactly(200, 200, 200, 200, 400);
            assertThat(cluster.feed("decisions")).hasSize(7);
        }
    }

    @Test
    void aUetrThatJsonOrHistoryStoredInMixedCaseIsNotSavedAgainNorAfterARestore() throws Exception {
        var mixed = UETR.replace('c', 'C');
        var past = mixed.replace('8', '7');
        var message = document("M", transaction("T", "5")).replace("</PmtId>", "<UETR>%s</UETR></PmtId>");
        var json =
                "{'id':'%s','payer':'DE89370400440532013000','payee':'BNPAFRPP:4711','amount':5,'payee_country':'FR','time':'2027-01-05T10:00:00Z'}";
        String row;
        try (var cluster = LocalCluster.up(folder, 5)) {
            row = row(post(cluster, "/v1/transfers", json.formatted(mixed)));
            var data = Files.createDirectory(folder.resolve("data-set"));
            Files.writeString(
                    data.resolve("history.csv"),
                    "id,payer,payee,amount,time\n" + past + ",A,B,1,2027-01-05T10:00:00Z\n");
            cluster.run("import", data).succeeded();

            for (var spelling : List.of(UETR, UETR.toUpperCase(Locale.ROOT), UETR.replace('b', 'B'), mixed)) {
                assertThat(bothWays(cluster, message.formatted(spelling)))
                        .map(IdentityIT::row)
                        .containsExactly(row);
            }
            assertThat(statuses(cluster, message.formatted(UETR).replace(">5<", ">6<")))
                    .containsExactly(409);
            assertThat(statuses(cluster, message.formatted(past.toLowerCase(Locale.ROOT))))
                    .containsExactly(409);
            assertThat(cluster.feed("decisions")).hasSize(1);
            cluster.run("backup", folder.resolve("backup")).succeeded();
        }
        try (var cluster = restored()) {
            assertThat(bothWays(cluster, message.formatted(UETR)))
                    .map(IdentityIT::row)
                    .containsExactly(row);

            post(cluster, "/v1/transfers", json.formatted(UETR));
            assertThat(cluster.feed("decisions")).as("JSON ids compare exactly").hasSize(2);

            var capitals = UETR.replace('8', '9').toUpperCase(Locale.ROOT);
            var first = row(bothWays(cluster, message.formatted(capitals)).getFirst());
            assertThat(row(post(cluster, "/v1/transfers", json.formatted(capitals))))
                    .as("a UETR is found by the id that its sender wrote")
                    .isEqualTo(first);
            var own = UETR.replace('8', '3');
            assertThat(row(post(cluster, "/v1/transfers", json.formatted(own))))
                    .isNotEqualTo(row(post(cluster, "/v1/transfers", json.formatted(own.toUpperCase(Locale.ROOT)))));
            assertThat(cluster.feed("decisions")).hasSize(5);
        }
    }

    /** That release restored a backup of one row, though a reader had seen two. It then saved the message and another transfer. */
    @Test
    void anEarlierReleasesBackupOfARestoredClusterKeepsItsUetrInMixedCaseAndRefusesALostCursor() throws Exception {
        var archive = Path.of("src/test/resources/stored/fd837d6-restored.tar.gz");
        StoredCluster.tar(
                folder, "--no-same-owner", "-xzf", archive.toAbsolutePath().toString());
        var message = Files.readString(folder.resolve("message.xml")).replaceFirst("(?i)" + UETR, UETR);
        try (var cluster = restored();
                var softly = new AutoCloseableSoftAssertions()) {
            softly.assertThat(bothWays(cluster, message).getFirst().path("id").asString())
                    .isEqualTo("8A562c67-CA16-48ba-b074-65581be6f011");
            softly.assertThat(cluster.feed("decisions")).hasSize(3);
            softly.assertThat(cluster.client().page("decisions", "2", 9).join().text())
                    .contains("Read again from cursor 00");
            cluster.run("audit").succeeded();
        }
    }

    /** Each archive has a message, what that release answered, and its backup. The first payment is to {@code LATER}. */
    @ParameterizedTest
    @ValueSource(strings = {"fd837d6", "842b30a7"})
    void whatAnEarlierReleaseSavedGetsItsRow(String release) throws Exception {
        var archive = Path.of("src/test/resources/stored", release + "-payments.tar.gz");
        StoredCluster.tar(
                folder, "--no-same-owner", "-xzf", archive.toAbsolutePath().toString());
        var message = Files.readString(folder.resolve("message.xml"));
        var rows = Files.readAllLines(folder.resolve("answers.ndjson")).stream()
                .map(line -> row(JsonMapper.shared().readTree(line)));
        try (var cluster = restored()) {
            assertThat(bothWays(cluster, message)).map(IdentityIT::row).isEqualTo(rows.toList());
            assertThat(statuses(cluster, message.replace(UETR.toUpperCase(Locale.ROOT), UETR)))
                    .containsOnly(200);
            assertThat(cluster.feed("decisions")).hasSize(12);

            post(cluster, "/v1/flags", "{'subject':'BNPAFRPP:LATER','flag':'mule'}");
            assertIsPossibleDuplicate(
                    bothWays(cluster, message.replace(">M<", ">M2<")).getFirst());
            assertATxIdAloneIsNoMatch(cluster);
            if (release.equals("fd837d6")) {
                assertANumberWaitsForItsBank(cluster);
            }
        }
    }

    /** The message's sixth payment is saved under its UETR, and may have had any {@code TxId}. */
    private static void assertATxIdAloneIsNoMatch(LocalCluster cluster) {
        post(cluster, "/v1/transfers", "{'id':'ANY','payer':'A','payee':'B','amount':'7'}");
        var evidence =
                "<OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>7</IntrBkSttlmAmt><DbtrAcct><Id><Othr><Id>A</Id></Othr></Id></DbtrAcct></OrgnlTxRef>";
        assertThat(reject(cluster.client(), "")).isEqualTo(404);
        assertThat(reject(cluster.client(), evidence)).isEqualTo(200);

        var token = post(cluster, "/v1/tokens", "{'role':'bank','name':'west'}")
                .required("token")
                .asString();
        post(cluster, "/v1/transfers", "{'id':'west:ANY','payer':'A','payee':'B','amount':'7'}");
        assertThat(reject(cluster.client(ClientSettings.of(cluster.folder()).withToken(token)), ""))
                .as("a bank with no such payment")
                .isEqualTo(200);
    }

    private static int reject(RingwatchClient sender, String evidence) {
        var xml = "<FIToFIPmtStsRpt><TxInfAndSts><OrgnlTxId>ANY</OrgnlTxId><TxSts>RJCT</TxSts>" + evidence
                + "</TxInfAndSts></FIToFIPmtStsRpt>";
        return status(sender.call(Call.post("/v1/outcomes", Call.XML, xml.getBytes(UTF_8)))
                .join()
                .orThrow()
                .lines()
                .getFirst());
    }

    /** That release stored the exemption of {@code AAAAINBB:SB4709748453205} without the bank. */
    private void assertANumberWaitsForItsBank(LocalCluster cluster) throws Exception {
        var payment = transaction("", "5").replace("4711", "SB4709748453205");
        var message = document("N", payment.replace("BNPAFRPP", "AAAAINBB"), payment.replace("BNPAFRPP", "BBBBINBB"));
        assertThat(statuses(cluster, message)).containsExactly(400, 400);

        post(cluster, "/v1/numberings", "{'account':'SB4709748453205','bank':'aaaainbbxxx'}");

        assertThat(statuses(cluster, message)).containsExactly(200, 200);
        assertThat(List.of("N:1", "N:2"))
                .map(id -> get(cluster, "/v1/transfers/" + id).path("payee").asString())
                .containsExactly("SB4709748453205", "BBBBINBB:SB4709748453205");
    }

    private LocalCluster restored() throws Exception {
        return LocalCluster.up(folder.resolve("restored"), 5, "--restore", folder.resolve("backup"));
    }

    private List<Integer> statuses(LocalCluster cluster, String xml) throws Exception {
        return bothWays(cluster, xml).stream().map(IdentityIT::status).toList();
    }

    /** By {@code submit} and then by HTTP, which must answer alike. */
    private List<JsonNode> bothWays(LocalCluster cluster, String xml) throws Exception {
        var result = cluster.run("submit", Files.writeString(folder.resolve("sent.xml"), xml));
        var answers = send(cluster.client(), xml).join();
        assertThat(result.jsonLines()).as(result.err()).isEqualTo(answers);
        assertThat(result.status()).isEqualTo(answers.stream().allMatch(it -> status(it) == 200) ? 0 : 1);
        return answers;
    }

    private static CompletableFuture<List<JsonNode>> send(RingwatchClient client, String xml) {
        return client.call(new Call(HttpMethod.POST, "/v1/transfers", Call.XML, xml.getBytes(UTF_8), true))
                .thenApply(Reply::orThrow)
                .thenApply(Reply::lines);
    }

    private static JsonNode post(LocalCluster cluster, String path, String json) {
        return cluster.client()
                .post(path, json.replace('\'', '"'))
                .join()
                .orThrow()
                .json();
    }

    private static void assertIsPossibleDuplicate(JsonNode answer) {
        assertThat(status(answer)).isEqualTo(409);
        assertThat(answer.path("detail").asString()).contains("possible duplicate");
    }

    private static int status(JsonNode answer) {
        return answer.required("status").asInt();
    }

    private static String row(JsonNode answer) {
        return answer.path("id") + " " + answer.path("position") + " " + answer.path("decided_at")
                + answer.path("detail");
    }
}
