package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.config.Tokens;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.serve.query.Read;

/** Many requests on one HTTP/2 connection, while the node keeps them waiting. */
class StreamsTest {
    private static final long MEMORY_BYTES = 16 << 20;

    private final CompletableFuture<Boolean> stallEnds = new CompletableFuture<>();
    private final CompletableFuture<Read<List<Grant>>> lookUp = new CompletableFuture<>();
    private final Served served = new Served(
            new FakeService() {
                @Override
                public synchronized CompletableFuture<List<Outcome>> submit(
                        String sender, List<Transfer> transfers, long nanos) {
                    return super.submit(sender, transfers, nanos).thenCombine(stallEnds, (outcomes, _) -> outcomes);
                }
            },
            Optional.empty(),
            new Limits(MEMORY_BYTES, 100, Duration.ofMinutes(1), Duration.ofMinutes(1)));
    private final Vertx vertx = Vertx.vertx();
    private final HttpClient client = vertx.createHttpClient(new HttpClientOptions()
            .setProtocolVersion(HttpVersion.HTTP_2)
            .setHttp2ClearTextUpgrade(false)
            .setDefaultHost(served.admin.node().getHost())
            .setDefaultPort(served.admin.node().getPort()));

    @AfterEach
    void close() {
        served.close();
        vertx.close().await();
    }

    @Test
    void aClientThatCancelsAThousandRequestsKeepsItsOthersAndTheirMemoryComesBack() {
        var kept = open("admin");
        var answer = status(kept.send(transfer("kept")));
        var cancelled = Stream.generate(() -> open("admin")).limit(1000).toList();
        cancelled.forEach(request -> request.send(transfer("T")));
        Served.await(() -> served.node.transfers().size() == 1001);

        cancelled.forEach(request -> request.reset().await());
        var later = open("admin");
        var laterAnswer = status(later.send(transfer("later")));
        Served.await(() -> served.node.transfers().size() == 1002 || laterAnswer.isComplete());
        assertThat(served.heldBytes(MEMORY_BYTES)).as("until they are answered").isGreaterThan(1000 * 4096);
        stallEnds.complete(true);

        assertThat(answer.await()).isEqualTo(200);
        assertThat(laterAnswer.await()).isEqualTo(200);
        assertThat(later.connection()).isSameAs(kept.connection());
        Served.await(() -> served.heldBytes(MEMORY_BYTES) == 0);
    }

    @Test
    void bodiesThatComeWhileTheirTokenIsLookedUpCountAgainstTheMemory() {
        served.node.grants = () -> lookUp;
        var body = Buffer.buffer(" ".repeat(900_000));

        var answers = Stream.generate(() -> status(open("unknown").send(body)))
                .limit(14)
                .toList();

        Served.await(() -> answers.stream().anyMatch(Future::isComplete));
        assertThat(served.heldBytes(MEMORY_BYTES)).isLessThanOrEqualTo(MEMORY_BYTES / 2);
        lookUp.complete(new Read.Found<>(List.of()));
        assertThat(answers).extracting(answer -> answer.await()).containsOnly(401, 429);
        Served.await(() -> served.heldBytes(MEMORY_BYTES) == 0);
    }

    @Test
    void aBodyThatEndedWhileItsTokenWasLookedUpIsHandledWhole() {
        served.node.grants = () -> lookUp;
        stallEnds.complete(true);

        var answer = status(open("new").send(" ".repeat(100_000) + transfer("T")));
        Served.await(() -> served.heldBytes(MEMORY_BYTES) > 100_000);
        lookUp.complete(new Read.Found<>(List.of(new Grant(Tokens.hash("new"), "north", Grant.Role.BANK))));

        assertThat(answer.await()).isEqualTo(200);
        assertThat(served.node.transfers())
                .extracting(saved -> saved.id().toString())
                .containsExactly("north:T");
    }

    @Test
    void aSenderThatWouldBeRefusedIsToldSoWithoutItsBodyBeingParsed() {
        served.node.refusal = "overload";

        served.admin.submit("{malformed").isProblem(429, "overload");

        assertThat(served.node.transfers()).isEmpty();
    }

    private HttpClientRequest open(String token) {
        return client.request(HttpMethod.POST, "/v1/transfers")
                .await()
                .exceptionHandler(_ -> {})
                .putHeader("authorization", "Bearer " + token);
    }

    private static Future<Integer> status(Future<HttpClientResponse> response) {
        return response.map(HttpClientResponse::statusCode);
    }
}
