package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.Tokens;
import ringwatch.base.model.Event;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Member;
import ringwatch.cluster.mesh.HardChecks;
import ringwatch.cluster.uplink.Outbox;
import ringwatch.pipeline.ingest.Receipt;
import ringwatch.serve.metrics.Meters;
import ringwatch.serve.metrics.PartMetrics;
import ringwatch.serve.query.Read;

class TokensTest {
    @AutoClose
    private final Served served = new Served();

    private final FakeService node = served.node;
    private final Caller admin = served.admin;

    @Test
    void onlyTheHashOfATokenIsSaved() {
        var token = admin.as("bank", "north").token();
        assertThat(node.saved)
                .containsExactly(new Event.TokenGranted(new Grant(Tokens.hash(token), "north", Grant.Role.BANK)));
        admin.post("/v1/tokens", "{'name':'a:b','role':'bank'}").isProblem(400, "name: ");
        admin.post("/v1/tokens", "{'name':'a','role':'root'}").isProblem(400, "role: ");
    }

    @Test
    void aCallNeedsAGoodTokenAndTheRight() {
        admin.with("").submit(transfer("T")).isProblem(401, "missing");
        assertThat(admin.with("guess").get("/v1/status").header("WWW-Authenticate"))
                .isEqualTo("Bearer");
        admin.with(node.know("ann", Grant.Role.ANALYST)).submit(transfer("T")).isProblem(403, "analyst");
        admin.with(node.know("north", Grant.Role.BANK)).get("/v1/alerts").isProblem(403, "bank");
        assertThat(node.saved).isEmpty();
    }

    @Test
    void aBankSeesOnlyItsOwnHardSearchesInTheStatus() {
        node.hardChecks =
                List.of(new HardChecks("north", 1, false, List.of()), new HardChecks("south", 9, true, List.of()));

        var status = admin.with(node.know("north", Grant.Role.BANK)).get("/v1/status");

        assertThat(status.body()).contains("north").doesNotContain("south");
        assertThat(admin.get("/v1/status").body()).contains("north", "south");
    }

    @Test
    void theMetricsNameBanksOnlyToStaffAndGiveOthersTheSums() {
        new PartMetrics(new Meters(served.metrics))
                .showHardChecks(
                        () -> List.of(
                                new HardChecks("north", 1, false, List.of()),
                                new HardChecks("south", 9, true, List.of())),
                        () -> Map.of("north", 2L, "south", 30L));

        for (var token : List.of("", "guess", node.know("north", Grant.Role.BANK))) {
            assertThat(admin.with(token).get("/metrics").body())
                    .doesNotContain("north", "south")
                    .contains("unfinished_hard_checks 10", "sender_over_quota 1", "hard_checks_total 32");
        }
        for (var staff : List.of(admin, admin.with(node.know("ann", Grant.Role.ANALYST)))) {
            assertThat(staff.get("/metrics").body()).contains("hard_checks_total{sender=\"south\"} 30");
        }
    }

    @Test
    void aTokenWorksOnANodeThatHasNotSeenItYet() {
        var north = admin.with(node.know("north", Grant.Role.BANK));
        node.knownHere.clear();
        north.submit(transfer("T")).ok();
        assertThat(north.submitLines((transfer("T") + "\n").repeat(5000)).lines())
                .hasSize(5000);
    }

    @Test
    void aTokenThatWasLookedUpIsCheckedAgainWhenTheBodyHasCome() throws IOException {
        node.knownHere.clear();
        var body = "{\"name\":\"heir\",\"role\":\"admin\"}";
        var head = "Expect: 100-continue\r\nContent-Length: " + body.length() + "\r\n\r\n";
        try (var socket = Served.open(admin, "POST /v1/tokens", head)) {
            var replies = Served.replies(socket);
            assertThat(replies.readLine()).contains("100");
            assertThat(replies.readLine()).isEmpty();

            node.knownHere.clear();
            socket.getOutputStream().write(body.getBytes(UTF_8));

            assertThat(replies.readLine()).contains("401");
        }
        assertThat(node.saved).isEmpty();
    }

    @Test
    void aNodeThatCannotBeSureDoesNotCallATokenBad() {
        node.grants = () -> CompletableFuture.completedFuture(new Read.Unavailable<>("no leader"));
        admin.with("new").get("/v1/status").isProblem(503, "no leader");
        node.problem = "catching up";
        admin.with("new").submit(transfer("T")).isProblem(429, "catching up");
    }

    @Test
    void missesShareOneQueryThatBeganAfterThem() {
        var queries = new ArrayList<CompletableFuture<Read<List<Grant>>>>();
        node.grants = () -> {
            queries.add(new CompletableFuture<>());
            return queries.getLast();
        };
        var authenticator = new Authenticator(node);
        var grant = new Grant("hash", "north", Grant.Role.BANK);
        var early = authenticator.lookUp("hash");
        var late =
                Stream.generate(() -> authenticator.lookUp("hash")).limit(100).toList();

        queries.getFirst().complete(new Read.Found<>(List.of()));
        queries.getLast().complete(new Read.Found<>(List.of(grant)));

        assertThat(queries).hasSize(2);
        assertThat(early).isCompletedWithValue(new Read.Missing<>());
        assertThat(late).allSatisfy(found -> assertThat(found).isCompletedWithValue(new Read.Found<>(grant)));
    }

    @Test
    void aReadIsWithheldIfItShowsTheNodeThatItsTokenWasRevoked() {
        node.grants = () -> {
            node.knownHere.clear();
            return CompletableFuture.completedFuture(new Read.Found<>(List.of()));
        };
        admin.get("/v1/tokens").isProblem(401, "revoked");
    }

    @Test
    void aRevocationAnswersOnlyOnceTheOtherNodesHaveIt() {
        var id = admin.get("/v1/tokens").ok().at("/items/0/id").asString();
        node.members = members(2);
        node.peerAnnouncedThrough = 6;
        node.receipt = () -> {
            CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS).execute(() -> node.peerAnnouncedThrough = 7);
            return new Receipt.Stored(7);
        };
        admin.delete("/v1/tokens/" + id).ok();
        assertThat(node.peerAnnouncedThrough).isEqualTo(7);
        admin.delete("/v1/tokens/none").isProblem(404, "no token");
    }

    @Test
    void aRevocationOutlastsTheTrustOfANodeThatIsNotHeardFrom() {
        var id = admin.get("/v1/tokens").ok().at("/items/0/id").asString();
        node.members = members(3);
        node.peerAnnouncedThrough = Long.MAX_VALUE;

        long beganNanos = System.nanoTime();
        admin.delete("/v1/tokens/" + id).ok();

        assertThat(System.nanoTime() - beganNanos).isGreaterThan(Outbox.IN_TOUCH_NANOS);
    }

    @Test
    void soDoesTheAnswerThatATokenIsRevokedAlready() {
        node.members = members(3);

        long beganNanos = System.nanoTime();
        admin.delete("/v1/tokens/gone").isProblem(404, "revoked already");

        assertThat(System.nanoTime() - beganNanos).isGreaterThan(Outbox.IN_TOUCH_NANOS);
    }

    @Test
    void aNodeThatIsOutOfTouchAsksAboutATokenThatItKnows() {
        var north = admin.with(node.know("north", Grant.Role.BANK));
        node.inTouch = false;
        node.grants = () -> CompletableFuture.completedFuture(new Read.Found<>(List.of()));

        north.submit(transfer("T")).isProblem(401, "revoked");
    }

    private static List<Member> members(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> new Member(id, "fake", id, true))
                .toList();
    }
}
