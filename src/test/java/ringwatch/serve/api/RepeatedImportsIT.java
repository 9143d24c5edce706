package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.tools.cli.ChunkGate;
import ringwatch.tools.dataset.ChunkLoader;

/** Whatever became of earlier runs, each row of a file is stored, or is named with exit status 1. */
class RepeatedImportsIT extends CaseworkStory {
    private static final int ROWS = 9000;

    private final Random random = new Random(1);

    @TempDir
    Path scratch;

    @Test
    void rowsThatLostTheirIdsAreNamedThoughTheRetentionHasFreedThose() throws Exception {
        var taken = random.ints(0, ROWS).distinct().limit(30).boxed().toList();
        cluster.run("import", history("OLD", taken.size(), taken::get)).succeeded();
        long oldThrough = position();
        var folder = history("NEW", ROWS, row -> row);

        ChunkGate.importAndKill(
                cluster, folder, Set.of(3, 4), () -> position() >= oldThrough + 3 * ChunkLoader.CHUNK_EVENTS);
        forget(oldThrough);
        // The cutoff may have reached the first chunks too. With one saved after it, the file is not all forgotten.
        long forgotten = position();
        ChunkGate.importAndKill(cluster, folder, Set.of(4), () -> position() >= forgotten + ChunkLoader.CHUNK_EVENTS);
        var runs = List.of(cluster.spawn("import", folder), cluster.spawn("import", folder));

        for (var run : runs) {
            var result = run.finish();
            for (int row : taken) {
                boolean hadLostItsId = row < 3 * ChunkLoader.CHUNK_EVENTS;
                assertThat(admin.get("/v1/transfers/T" + row).status()).isEqualTo(hadLostItsId ? 404 : 200);
                assertThat(result.err().contains("history.csv:" + (row + 2) + ": this is not stored"))
                        .isEqualTo(hadLostItsId);
            }
            assertThat(result.status()).isEqualTo(1);
        }

        forget(position());
        cluster.run("import", folder).succeeded();
        assertThat(admin.get("/v1/transfers/T0").status()).isEqualTo(404);
    }

    @Test
    void rowsThatNeededASecondApprovalAreSavedOnceTheyNeedNone() throws Exception {
        var ada = admin.as("admin", "ada");
        var flags = random.ints(ROWS, 0, 300)
                .mapToObj(n -> n == 0 ? "exempt" : "mule")
                .toList();
        var folder = dataSet("flags.csv", "subject,flag", ROWS, row -> "F" + row + "," + flags.get(row));
        admin.overwrite("/v1/rules", "{'second_approval_from':1000}").ok();
        assertThat(cluster.run("import", folder).status()).isEqualTo(1);
        var lifting =
                admin.overwrite("/v1/rules", "{'second_approval_from':null}").json();
        ada.post("/v1/approvals/" + lifting.get("id").asString(), "{'approve':true}")
                .ok();

        for (var run : List.of(cluster.spawn("import", folder), cluster.spawn("import", folder))) {
            run.finish().succeeded();
        }

        assertThat(IntStream.range(0, ROWS).filter(row -> flags.get(row).equals("exempt")))
                .isNotEmpty()
                .allMatch(row -> admin.get("/v1/accounts/F" + row).body().contains("exempt"));
    }

    @Test
    void goingBackToTheFirstDialectNamesTheRowsThatAnotherHasReplaced() throws Exception {
        var folder = dataSet("accounts.csv", "account,customer,contract", 1, _ -> "BACK,right,wrong");
        cluster.run("import", folder, "--ignore-other-columns").succeeded();
        cluster.run("import", folder, "--column", "customer=contract").succeeded();

        var result = cluster.run("import", folder, "--new-dialect", "--ignore-other-columns");

        assertThat(result.status()).isOne();
        assertThat(result.err()).contains("accounts.csv:2: ", "--overwrite");
        cluster.run("import", folder, "--new-dialect", "--ignore-other-columns", "--overwrite")
                .succeeded();
        assertThat(admin.get("/v1/accounts/BACK").body()).contains("right");
    }

    @Test
    void aRowThatItsBankHasSentIsLeftOutAndOneWithItsBankTakesTheId() throws Exception {
        var north = admin.as("bank", "north");
        north.submit(timed("EARLY", "OA", "OB", "5", "10:00")).ok();
        north.submit(timed("EARLY2", "OA", "OB", "5", "10:00")).ok();
        var ids = List.of("EARLY", "LATE", "OTHER", "EARLY2", "LATE2");
        IntFunction<String> line = row -> ids.get(row) + ",OA,OB,5,2027-01-04T10:00:00Z";

        cluster.run("import", dataSet("history.csv", "id,payer,payee,amount,time", 3, line))
                .succeeded();
        cluster.run(
                        "import",
                        dataSet(
                                "history.csv",
                                "id,payer,payee,amount,time,bank",
                                2,
                                row -> line.apply(row + 3) + ",north"))
                .succeeded();

        north.submit(timed("LATE2", "OA", "OB", "5", "10:00")).isProblem(409, "imported history");
        north.submit(timed("EARLY", "OA", "OB", "5", "10:00")).ok();
        north.submit(timed("OTHER", "OA", "OB", "6", "10:00")).ok();
        north.post("/v1/transfers/LATE2/report", "{'why':'a scam'}").ok();
        assertThat(Stream.of("EARLY", "EARLY2", "LATE2"))
                .allMatch(id -> admin.get("/v1/transfers/" + id).status() == 404);
    }

    @Test
    void aPaymentThatIsStoredInTwoIdSpacesMovesItsMoneyOnce() throws Exception {
        var south = admin.as("bank", "south");
        var rows = List.of(
                "IN,TA,TB,1000,2027-01-04T10:00:00Z",
                "TIMED,TB,TC,100,2027-01-04T10:01:00Z",
                "UNTIMED,TB,TD,100,2027-01-04T10:02:00Z",
                "SMALLER,TB,TE,100,2027-01-04T10:03:00Z",
                "LATER,TB,TF,100,2027-01-04T10:04:00Z");
        var daysAgo = LocalDate.now(ZoneOffset.UTC).minusDays(2).toString();
        IntFunction<String> line = row -> rows.get(row).replace("2027-01-04", daysAgo);
        cluster.run("import", dataSet("history.csv", "id,payer,payee,amount,time", rows.size(), line))
                .succeeded();

        Stream.of(
                        timed("TIMED", "TB", "TC", "100", "10:01"),
                        Caller.transfer("UNTIMED", "TB", "TD", "100"),
                        timed("SMALLER", "TB", "TE", "99", "10:03"),
                        timed("LATER", "TB", "TF", "100", "10:05"))
                .forEach(payment ->
                        south.submit(payment.replace("2027-01-04", daysAgo)).ok());

        assertThat(admin.get("/v1/transfers/IN/trace").ok().get("legs").findValuesAsString("id"))
                .containsExactly("TIMED", "UNTIMED", "SMALLER", "south:SMALLER", "LATER", "south:LATER");
    }

    private static long position() {
        return admin.get("/v1/imports").ok().get("position").asLong();
    }

    private static void forget(long through) throws InterruptedException {
        admin.overwrite("/v1/retention", "{'records':'PT1S','confirm':true}").ok();
        cluster.await(
                "the cutoff",
                () -> admin.get("/v1/retention")
                                .ok()
                                .get("records_forgotten_through")
                                .asLong()
                        >= through);
        admin.overwrite("/v1/retention", "{'records':null}").ok();
    }

    private Path history(String payer, int rows, IntFunction<Integer> id) throws IOException {
        return dataSet(
                "history.csv",
                "id,payer,payee,amount,time",
                rows,
                row -> "T%d,%s%d,B%d,5,2026-01-15T10:00:00Z".formatted(id.apply(row), payer, row, row));
    }

    private Path dataSet(String file, String header, int rows, IntFunction<String> line) throws IOException {
        var folder = Files.createTempDirectory(scratch, "set");
        Files.write(
                folder.resolve(file),
                Stream.concat(Stream.of(header), IntStream.range(0, rows).mapToObj(line))
                        .toList());
        return folder;
    }
}
