package ringwatch.tools.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.transaction;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.client.Call;
import ringwatch.client.Reply;
import ringwatch.tools.cli.LocalCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A hub that follows the manual pays rightly: its switch, its resends and its SQL meet payments in every state of {@code money}. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RecipesIT {
    /** What happens to a payment of 100, and then its {@code money}, its ISO status and what a switch must do. */
    private record Story(boolean isHeld, List<String> steps, String money, String status, String step) {
        static Story of(String line) {
            var sides = line.split(" -> ", 2);
            var steps = List.of(sides[0].strip().split(" ", -1));
            var ends = sides[1].split(" ", -1);
            return new Story(
                    steps.getFirst().equals("hold"), steps.subList(1, steps.size()), ends[0], ends[1], ends[2]);
        }
    }

    private static final List<Story> STORIES = """
            approve -> paid ACCP pay
            approve settled -> paid ACSC done
            approve rejected -> undone RJCT reject
            approve part -> paid ACSC done
            approve returned -> undone ACSC done
            approve returned return_rejected -> paid ACCP pay
            approve settled returned return_rejected -> paid ACSC done
            hold -> waiting PDNG wait
            hold release -> paid ACCP pay
            hold reject -> undone RJCT reject
            hold settled -> paid ACSC done
            hold rejected -> undone RJCT reject
            hold part -> paid ACSC done
            hold returned -> undone ACSC done
            hold release rejected -> undone RJCT reject
            hold reject settled -> paid ACSC done
            hold returned return_rejected -> waiting PDNG wait
            hold returned return_rejected release -> paid ACCP pay
            hold reject returned return_rejected -> undone RJCT reject""".lines().map(Story::of).toList();

    @TempDir
    static Path scratch;

    private static LocalCluster cluster;
    private static Path token;

    @BeforeAll
    static void playTheStories() throws Exception {
        cluster = LocalCluster.up(scratch, 5);
        post("/v1/tokens", "{'role':'bank','name':'north'}");
        token = Files.writeString(
                scratch.resolve("switch.token"),
                post("/v1/tokens", "{'role':'switch','name':'switch'}")
                        .get("token")
                        .asString());
        for (int i = 0; i < STORIES.size(); i++) {
            var story = STORIES.get(i);
            if (story.isHeld) {
                post("/v1/flags", "{'subject':'BNPAFRPP:%d','flag':'mule'}".formatted(2000 + i));
            }
        }
        submit(Call.XML, message());
        for (int i = 0; i < STORIES.size(); i++) {
            for (var step : STORIES.get(i).steps) {
                take("S" + i, step);
            }
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aResendTellsThePresentStateAsAReadDoes() throws IOException {
        var lines = submit(Call.XML, message())
                .text()
                .lines()
                .map(JsonMapper.shared()::readTree)
                .toList();

        for (int i = 0; i < STORIES.size(); i++) {
            var story = STORIES.get(i);
            var read = asNorth(Call.get("/v1/transfers/S" + i)).json();
            assertThat(read.get("money").asString()).as("%s", story).isEqualTo(story.money);
            for (var field : List.of("decision", "position", "resolution", "outcome")) {
                assertThat(lines.get(i).get(field)).as("%s of %s", field, story).isEqualTo(read.get(field));
            }
            assertThat(lines.get(i).get("money"))
                    .as("%s", story)
                    .isEqualTo(story.steps.isEmpty() ? null : read.get("money"));
        }
    }

    @Test
    void aResendsStatusReportHasThePresentStatus() throws Exception {
        var request = HttpRequest.newBuilder(cluster.folder().urls().getLast().resolve("/v1/transfers"))
                .headers("Authorization", "Bearer " + Files.readString(token), Call.BANK_HEADER, "north")
                .headers("Content-Type", Call.XML, "Accept", Call.XML)
                .POST(HttpRequest.BodyPublishers.ofString(message()));

        try (var client = HttpClient.newHttpClient()) {
            var report = client.send(request.build(), HttpResponse.BodyHandlers.ofString())
                    .body();

            assertThat(Pattern.compile("<TxSts>(....)")
                            .matcher(report)
                            .results()
                            .map(found -> found.group(1)))
                    .containsExactlyElementsOf(
                            STORIES.stream().map(Story::status).toList());
        }
    }

    @Test
    void aSingleTransfersResendAndALongRequestsTellItToo() throws IOException {
        var transfers = IntStream.range(0, 300)
                .mapToObj(i -> "{\"id\":\"J%d\",\"payer\":\"P%d\",\"payee\":\"Q%d\",\"amount\":5}".formatted(i, i, i))
                .toList();
        submit(Call.NDJSON, String.join("\n", transfers));
        take("J250", "rejected");

        assertThat(submit(Call.JSON, transfers.get(250)).json().path("money").asString(""))
                .isEqualTo("undone");
        assertThat(submit(Call.NDJSON, String.join("\n", transfers))
                        .text()
                        .lines()
                        .filter(line -> line.contains("money")))
                .singleElement()
                .asString()
                .contains("J250", "undone");
    }

    @Test
    void theSwitchPaysOnlyWhatMoneyAllows() throws Exception {
        var example = runSwitch(message());
        try (var out = example.inputReader()) {
            assertThat(steps(out, STORIES.size()))
                    .containsExactlyElementsOf(STORIES.stream().map(Story::step).toList());
        } finally {
            example.destroy();
        }
    }

    @Test
    void theSwitchStopsWaitingAtAResolutionOrAnOutcome() throws Exception {
        var ends = List.of("release", "reject", "settled", "rejected", "part", "returned");
        post("/v1/flags", "{'subject':'BNPAFRPP:4711','flag':'mule'}");
        var example = runSwitch(
                document("W", ends.stream().map(end -> transaction(end, "100")).toArray(String[]::new)));
        try (var out = example.inputReader()) {
            assertThat(steps(out, ends.size())).containsOnly("wait");

            for (var end : ends) {
                take(end, end);
            }

            assertThat(out.lines().map(line -> line.replaceAll(" [A-Z].*", "")))
                    .containsExactlyInAnyOrder(
                            "pay north release",
                            "reject north reject",
                            "done north settled",
                            "reject north rejected",
                            "done north part",
                            "done north returned");
            assertThat(example.waitFor()).isZero();
        } finally {
            example.destroy();
        }
    }

    @Test
    void theManualsQueriesRunAndListAsWaitingWhatWaits() throws Exception {
        var block = Pattern.compile("(?s)```sql\n(.*?);\n```").matcher(Files.readString(Path.of("docs/exports.md")));
        var queries = block.results()
                .flatMap(found -> Stream.of(found.group(1).split(";\n", -1)))
                .toList();
        var waiting = new ArrayList<String>();
        try (var postgres = new LocalPostgres(List.of())) {
            cluster.run(
                            "export postgres",
                            "--url",
                            postgres.url(),
                            "--password-file",
                            postgres.passwordFile(),
                            "--once")
                    .succeeded();
            try (var connection = postgres.connect();
                    var statement = connection.createStatement()) {
                for (var query : queries) {
                    try (var rows = statement.executeQuery(query)) {
                        assertThat(rows.next()).as(query).isTrue();
                        for (boolean more = query.contains("still waiting"); more; more = rows.next()) {
                            waiting.add(rows.getString("payee"));
                        }
                    }
                }
            }
        }

        assertThat(waiting)
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, STORIES.size())
                        .filter(i -> STORIES.get(i).money.equals("waiting"))
                        .mapToObj(i -> "BNPAFRPP:" + (2000 + i))
                        .toList());
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void whatTheClusterDoesItselfDoesNotLookLikeTheFoldersToken() throws InterruptedException {
        post("/v1/rules", "{'hold_for':'PT1S','on_expiry':'reject'}");
        Supplier<List<String>> ofExpiry = () -> cluster.feed("changes").stream()
                .filter(change -> change.get("who").asString().equals("expiry"))
                .map(change -> change.get("token_id").asString(""))
                .toList();

        cluster.await("both holds that wait have expired", () -> ofExpiry.get().size() == 2);

        assertThat(ofExpiry.get()).containsOnly("cluster");
    }

    /** Each payment has accounts of its own. */
    private static String message() {
        return document(
                "M",
                IntStream.range(0, STORIES.size())
                        .mapToObj(i -> transaction("S" + i, "100")
                                .replace("4711", "" + (2000 + i))
                                .replace("DE89370400440532013000", "BNPAFRPP:" + (1000 + i)))
                        .toArray(String[]::new));
    }

    private static void take(String id, String step) {
        var path = "/v1/transfers/north:" + id;
        switch (step) {
            case "release", "reject" ->
                post(
                        path + "/actions",
                        "{'action':'%s','why':'We asked','seen':%s}"
                                .formatted(
                                        step,
                                        cluster.client()
                                                .get(path + "/file")
                                                .join()
                                                .orThrow()
                                                .json()
                                                .get("seen")));
            case "part" -> post(path + "/outcome", "{'outcome':'returned','id':'R','amount':1}");
            case "settled", "rejected" -> post(path + "/outcome", "{'outcome':'%s'}".formatted(step));
            default -> post(path + "/outcome", "{'outcome':'%s','id':'R'}".formatted(step));
        }
    }

    private static Process runSwitch(String message) throws IOException {
        var file = Files.writeString(Files.createTempFile(scratch, "message", ".xml"), message);
        return new ProcessBuilder(
                        "examples/switch.py",
                        cluster.folder().urls().getFirst().toString(),
                        token.toString(),
                        "north=" + file)
                .redirectErrorStream(true)
                .start();
    }

    private static List<String> steps(BufferedReader out, int count) {
        return out.lines().limit(count).map(line -> line.split(" ", 2)[0]).toList();
    }

    private static Reply submit(String type, String body) throws IOException {
        return asNorth(Call.transfers(type, body.getBytes(UTF_8)));
    }

    private static Reply asNorth(Call call) throws IOException {
        return cluster.client()
                .call(call.as(Files.readString(token)).forBank("north"))
                .join()
                .orThrow();
    }

    private static JsonNode post(String path, String singleQuoted) {
        return cluster.client()
                .post(path, singleQuoted.replace('\'', '"'))
                .join()
                .orThrow()
                .json();
    }
}
