package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.node.ObjectNode;

/** A stall costs a clean payment only a moment, and a caller can wait for what becomes of hers. */
class LateChecksIT {
    private static final String PACS_008 = """
            <FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId><CreDtTm>2027-01-05T10:00:00</CreDtTm></GrpHdr><CdtTrfTxInf>
            <IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt><DbtrAcct><Id><IBAN>XA</IBAN></Id></DbtrAcct>
            <CdtrAcct><Id><IBAN>XB</IBAN></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf>""";

    private static LocalCluster cluster;
    private static Caller admin;
    private static Caller bank;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        cluster = new LocalCluster(scratch, 5).withRealDeadline().create("--deadline", "PT2S");
        cluster.provoke();
        admin = Caller.adminAt(cluster, 0).once();
        bank = admin.as("bank", "north");
        admin.post("/v1/flags", "{'subject':'MULE','flag':'mule'}").ok();
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    @Test
    void aCallerWhoWaitsOutAStallGetsEachCleanPaymentReleasedInHerAnswer() throws Exception {
        var lines = transfer("l1", "LA", "LB", "5") + "\nnot json\n" + transfer("l2", "LC", "MULE", "5");
        List<Supplier<Caller.Got>> calls = List.of(
                () -> submit(bank, "wait=10", Reply.JSON, transfer("one", "A", "B", "5")),
                () -> submit(admin, "respond-async, Wait = \"10\"", Reply.NDJSON, lines),
                () -> submit(bank, "wait=600", Reply.XML, PACS_008),
                () -> bank.submit(transfer("hasty", "C", "D", "5")));

        var got = Stall.around(cluster, Duration.ofSeconds(3), 0, calls);

        var one = got.getFirst().ok();
        assertThat(one.get("reasons").toString()).contains("timeout");
        assertThat(one.get("decision").asString()).isEqualTo("review");
        assertThat(one.at("/resolution/action").asString()).isEqualTo("release");
        assertThat(one.get("resolution").has("by")).isFalse();
        assertThat(got.get(1).lines())
                .extracting(line -> line.at("/resolution/by").asString("none"))
                .containsExactly("late_check", "none", "none");
        assertThat(got.get(2).body()).contains("<TxSts>ACCP</TxSts>", "<Prtry>release</Prtry>");
        assertThat(got.getLast().ok().has("resolution")).isFalse();
        assertThat(read(bank, "hasty", "wait=10").ok().get("money").asString()).isEqualTo("paid");
        assertThat(CaseworkStory.ids(bank.get("/v1/resolutions"))).containsOnlyOnce("one", "hasty", "M:1");

        cluster.restart();
        assertThat(submit(bank, "wait=10", Reply.JSON, transfer("one", "A", "B", "5"))
                        .ok())
                .isEqualTo(((ObjectNode) one).put("money", "paid"));
        assertThat(cluster.run("audit").succeeded().out()).containsPattern("ok +A late check released only .*\\([1-9]");
    }

    @Test
    void releasingAllSparesWhatItsPreviewHadAsStillBeingChecked() throws Exception {
        admin.post("/v1/flags", "{'subject':'SLOW','flag':'mule'}").ok();
        Stall.around(
                cluster, Duration.ofSeconds(3), 0, List.of(() -> admin.submit(transfer("slow", "S", "SLOW", "5"))));
        cluster.awaitChecks();
        var path = "/v1/cases/" + CaseworkStory.caseOf(cluster, admin, "slow") + "/transfers";
        var seen = admin.get(path + "?action=release").ok().get("seen");
        // No check can be held up for long, so the view is set back to before this one had ended.
        var earlier = seen.toString().replaceFirst("^(([^.]*\\.){3})[^.]*", "$10");

        var answer = admin.post(path, CaseworkStory.action("release", earlier)).ok();

        assertThat(answer.path("still_checking").asInt(0)).isOne();
        assertThat(seen.asString()).as("it says which checks had ended").matches("([^.]+\\.){4}.*");
        assertThat(admin.post(path, CaseworkStory.action("release", seen))
                        .ok()
                        .get("resolved")
                        .asInt())
                .isOne();
    }

    @Test
    void aReadWaitsForAnAnalystButASubmissionDoesNot() throws Exception {
        var payment = transfer("held", "E", "MULE", "5");
        assertThat(submit(bank, "wait=10", Reply.JSON, payment)
                        .ok()
                        .get("decision")
                        .asString())
                .isEqualTo("hold");
        long began = System.nanoTime();
        assertThat(read(bank, "held", "wait=1").ok().get("money").asString()).isEqualTo("waiting");
        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));

        var waiting = CompletableFuture.supplyAsync(() -> read(bank, "held", "wait=10"));
        Thread.sleep(300);
        assertThat(waiting).isNotDone();
        Caller.adminAt(cluster, 3)
                .post("/v1/transfers/north:held/actions", "{'action':'reject','why':'A mule'}")
                .ok();

        assertThat(waiting.join().ok().at("/resolution/action").asString()).isEqualTo("reject");
    }

    @Test
    void aWaitThatIsNoNumberIsRefusedAndSavesNothing() {
        for (var preference : List.of("wait=soon", "wait=-1", "wait=1.5", "wait")) {
            submit(bank, preference, Reply.JSON, transfer("never")).isProblem(400, "Prefer");
        }

        assertThat(read(bank, "never", "return=minimal").status()).isEqualTo(404);
    }

    private static Caller.Got submit(Caller by, String preference, String type, String body) {
        return by.send(
                "POST",
                "/v1/transfers",
                body.getBytes(UTF_8),
                request -> request.header("Content-Type", type)
                        .header("Accept", type)
                        .header("Prefer", preference));
    }

    private static Caller.Got read(Caller by, String id, String preference) {
        return by.send("GET", "/v1/transfers/" + id, new byte[0], request -> request.header("Prefer", preference));
    }
}
