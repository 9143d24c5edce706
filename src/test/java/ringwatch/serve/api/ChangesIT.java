package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.adminAt;
import static ringwatch.serve.api.Caller.quoted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.tools.cli.LocalCluster;

/** No change undoes one that its sender had not seen. */
class ChangesIT {
    private static LocalCluster cluster;
    private static Caller ana;
    private static Caller ben;

    @BeforeAll
    static void up(@TempDir Path scratch) throws Exception {
        cluster = LocalCluster.up(scratch, 5);
        ana = adminAt(cluster, 0);
        ben = adminAt(cluster, 1);
    }

    @AfterAll
    static void down() {
        cluster.close();
    }

    /** To the node, a proxy is a sender that has just written its request and waits. */
    @Test
    void aChangeThatAProxyHeldUpUndoesNoNewerOne() throws IOException {
        var removal = quoted("{'country':'IR','remove':true}");
        try (var heldUp = Served.open(ana, "POST /v1/high-risk", "Content-Length: " + removal.length() + "\r\n\r\n")) {
            ben.post("/v1/high-risk", "{'country':'IR'}").ok();

            heldUp.getOutputStream().write(removal.getBytes(UTF_8));

            assertThat(Served.replies(heldUp).readLine()).contains("428");
        }
        assertThat(ben.get("/v1/rules").body()).contains("IR");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            /v1/accounts    | {'account':'ONE','country':'DE'} | {'account':'one','country':'FR'}
            /v1/identifiers | {'customer':'c','kind':'device','value':'d'} | {'customer':'c','kind':'device','value':'d','remove':true}
            /v1/flags       | {'subject':'ONE','flag':'mule'} | {'subject':'ONE','flag':'mule','remove':true}
            /v1/flags       | {'subject':'device:d','flag':'exempt'} | {'subject':'device:d','flag':'exempt','remove':true}
            /v1/high-risk   | {'country':'KP'} | {'country':'kp','remove':true}
            /v1/rules       | {'ring_window':'P1D'} | {'ring_window':null}
            /v1/rules       | {'flow_min_legs':3} | {'flow_min_legs':4,'ring_skips_exempt':true}
            """)
    void anotherValueNeedsAPositionThatCoversTheLastOne(String path, String first, String other) {
        var before = ana.get("/v1/rules");
        ana.post(path, first).ok();
        ben.post(path, first).ok();
        ben.postAfter(before, path, first).ok();

        ben.postAfter(before, path, other).isProblem(412, "could undo");
        var refused = ben.post(path, other);
        refused.isProblem(428, "Ringwatch-Position");
        ana.postAfter(refused, path, other).ok();

        ana.post(path, first).isProblem(428, "could undo");
        ana.post(path, other).isProblem(428, "could undo");
        var outdated = ana.postAfter(refused, path, first);
        outdated.isProblem(412, "could undo");
        ben.postAfter(outdated, path, first).ok();
    }

    @Test
    void aThingThatWasRemovedNeedsAPositionEvenIfItWasNeverSet() {
        ana.post("/v1/flags", flag("NEVER", true)).ok();

        ana.post("/v1/flags", flag("NEVER", true)).isProblem(428, "this flag");
        ana.post("/v1/flags", flag("NEVER", false)).isProblem(428, "this flag");
    }

    @Test
    void theRetentionIsOneThingAndOnlyTheSameNeedsNoPosition() {
        var refused = ana.post("/v1/retention", "{'records':'P400D'}");
        refused.isProblem(428, "shorter");
        ana.postAfter(refused, "/v1/retention", "{'records':'P400D'}").ok();
        ben.post("/v1/retention", "{'records':'P400D'}").ok();

        ben.post("/v1/retention", "{'records':null}").isProblem(428, "the retention");
        ben.postAfter(refused, "/v1/retention", "{'edges':'P300D'}").isProblem(412, "the retention");
        ben.post("/v1/retention", "{'records':'P1D','dry_run':true}").ok();
    }

    @Test
    void eachLineIsJudgedAloneAndNeverAgainstItsOwnRequest() {
        var before = ana.get("/v1/rules");
        ben.post("/v1/flags", flag("TAKEN", false)).ok();
        var lines = String.join("\n", flag("OWN", false), flag("TAKEN", true), "{}", flag("OWN", true));

        var first = ana.post("/v1/flags", Reply.NDJSON, quoted(lines));

        assertThat(first.statuses()).containsExactly(200, 428, 400, 200);
        assertThat(ana.get("/v1/accounts/TAKEN").body()).contains("mule");
        assertThat(ana.postAfter(before, "/v1/flags", lines).statuses()).containsExactly(412, 412, 400, 412);
        assertThat(ana.postAfter(first, "/v1/flags", lines).statuses()).containsExactly(200, 200, 400, 200);
    }

    @Test
    void norAreThePartsOfALargeRequestHeldAgainstEachOther() {
        var lines = IntStream.range(0, 6000)
                .mapToObj(i -> "{'customer':'large','kind':'address','value':'%s','remove':%s}"
                        .formatted("long road ".repeat(50) + i % 7, i % 2 == 0))
                .collect(Collectors.joining("\n"));

        assertThat(ana.post("/v1/identifiers", Reply.NDJSON, quoted(lines)).statuses())
                .hasSize(6000)
                .containsOnly(200);
    }

    /** The header of a read must not vouch for a change that came between the read and its answer. */
    @Test
    void manyWhoReadChangeAndWriteOneRowLoseNoUpdate() {
        ana.post("/v1/accounts", "{'account':'COUNTER','bank':'100'}").ok();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, 10)
                    .mapToObj(i ->
                            CompletableFuture.runAsync(() -> count(adminAt(cluster, i % 5), "c" + i, 10), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }

        assertThat(ana.get("/v1/accounts/COUNTER").ok().get("bank").asString()).isEqualTo("200");
    }

    @Test
    void aPositionBeyondTheLogOrNoNumberIsRefused() {
        var body = quoted(flag("BEYOND", false)).getBytes(UTF_8);

        ana.send("POST", "/v1/flags", body, request -> request.header("Ringwatch-Position", "999999999"))
                .isProblem(412, "beyond the end");
        ana.send("POST", "/v1/flags", body, request -> request.header("Ringwatch-Position", "-1"))
                .isProblem(400, "Ringwatch-Position");
    }

    @Test
    void anImportedRowIsAnEarlierValue(@TempDir Path data) throws Exception {
        Files.writeString(data.resolve("flags.csv"), "subject,flag\nIMPORTED,mule\n");
        var before = ana.get("/v1/rules");
        cluster.run("import", data).succeeded();

        ana.post("/v1/flags", flag("IMPORTED", true)).isProblem(428, "this flag");
        ana.postAfter(before, "/v1/flags", flag("IMPORTED", true)).isProblem(412, "this flag");
    }

    @Test
    void theJavaClientReplacesWhatCameBeforeItsCallOrBeforeTheAnswerThatItNames() {
        var client = cluster.client();
        var removal = ringwatch.client.Call.post(
                "/v1/flags", Reply.JSON, quoted(flag("JAVA", true)).getBytes(UTF_8));
        var shown = client.get("/v1/accounts/JAVA").join();
        ben.post("/v1/flags", flag("JAVA", false)).ok();

        assertThat(client.call(removal.after(shown)).join().status()).isEqualTo(412);
        assertThat(client.call(removal).join().status()).isEqualTo(200);
    }

    @Test
    void aRestoredClusterKnowsEarlierValuesAndTrustsNoPositionBeyondItsBackup(@TempDir Path scratch) throws Exception {
        var backup = scratch.resolve("backup");
        ana.post("/v1/flags", flag("KEPT", false)).ok();
        var kept = ana.post("/v1/rules", "{'flow_window':'P9D'}");
        cluster.run("backup", backup).succeeded();
        var lost = fill(ana, 50);

        try (var restored = LocalCluster.up(Files.createDirectory(scratch.resolve("new")), 5, "--restore", backup)) {
            var admin = adminAt(restored, 0);
            var newer = admin.post("/v1/flags", flag("NEWER", false));
            fill(admin, 100);

            admin.postAfter(lost, "/v1/flags", flag("NEWER", true)).isProblem(412, "this flag");
            admin.postAfter(newer, "/v1/flags", flag("NEWER", true)).ok();
            admin.post("/v1/flags", flag("KEPT", true)).isProblem(428, "this flag");
            admin.post("/v1/rules", "{'flow_window':null}").isProblem(428, "flow_window");
            admin.postAfter(kept, "/v1/rules", "{'flow_window':null}").ok();
        }
    }

    private static void count(Caller caller, String signature, int times) {
        for (int done = 0; done < times; ) {
            var read = caller.get("/v1/accounts/COUNTER");
            int next = Integer.parseInt(read.ok().get("bank").asString()) + 1;
            var row = "{'account':'COUNTER','customer':'%s','bank':'%d'}".formatted(signature, next);
            int status = caller.postAfter(read, "/v1/accounts", row).status();
            assertThat(status).isIn(200, 412);
            done += status == 200 ? 1 : 0;
        }
    }

    private static Caller.Got fill(Caller admin, int positions) {
        return admin.post(
                "/v1/accounts", Reply.NDJSON, quoted("{'account':'FILLER1'}\n").repeat(positions));
    }

    private static String flag(String account, boolean remove) {
        return "{'subject':'%s','flag':'mule','remove':%s}".formatted(account, remove);
    }
}
