package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
        long oldNanos = System.nanoTime();
        // The cutoff moves on for as long as the retention below is set, and must not reach the new rows.
        cluster.await("the old rows' age", () -> wouldForget("PT20S") >= oldThrough);
        var folder = history("NEW", ROWS, row -> row);

        long stopAt = position() + 10 + random.nextInt(ROWS / 2);
        var first = cluster.spawn("import", folder);
        cluster.await("some chunks", () -> position() > stopAt);
        first.process().destroyForcibly().waitFor();
        forget("PT" + (System.nanoTime() - oldNanos) / 1_000_000_000 + "S", oldThrough);
        var runs = List.of(cluster.spawn("import", folder), cluster.spawn("import", folder));

        for (var run : runs) {
            var result = run.finish();
            var lost = taken.stream()
                    .filter(row -> admin.get("/v1/transfers/T" + row).status() == 404)
                    .toList();
            assertThat(lost)
                    .isNotEmpty()
                    .allMatch(row -> result.err().contains("history.csv:" + (row + 2) + ": this is not stored"));
            assertThat(result.status()).isEqualTo(1);
        }

        forget("PT1S", position());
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

    private static long position() {
        return admin.get("/v1/imports").ok().get("position").asLong();
    }

    private static long wouldForget(String age) {
        return admin.post("/v1/retention", "{'records':'" + age + "','dry_run':true}")
                .ok()
                .get("records_forgotten_through")
                .asLong();
    }

    private static void forget(String age, long through) throws InterruptedException {
        admin.overwrite("/v1/retention", "{'records':'" + age + "','confirm':true}")
                .ok();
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
