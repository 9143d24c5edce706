package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.pipeline.ingest.Amendment;
import ringwatch.pipeline.ingest.Author;
import ringwatch.pipeline.ingest.Receipt;

class HangUpTest {
    private final CompletableFuture<Author> author = new CompletableFuture<>();

    @AutoClose
    private final Served served = new Served(
            new FakeService() {
                @Override
                public synchronized CompletableFuture<Receipt> save(Amendment amendment) {
                    author.complete(amendment.author());
                    return new CompletableFuture<Receipt>();
                }
            },
            Optional.empty(),
            Limits.DEFAULT);

    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    @ParameterizedTest
    @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
    void theNodeLearnsThatTheSenderOfAChangeHasGivenUp(HttpVersion version) {
        var node = served.admin.node();
        var client = vertx.createHttpClient(
                new HttpClientOptions().setProtocolVersion(version).setHttp2ClearTextUpgrade(false));
        var request = client.request(HttpMethod.POST, node.getPort(), node.getHost(), "/v1/high-risk")
                .await();
        request.putHeader("Authorization", "Bearer admin").send("{\"country\":\"IR\"}");
        Served.await(author::isDone);
        assertThat(author.join().isWaiting().getAsBoolean()).isTrue();

        request.reset().await();

        Served.await(() -> !author.join().isWaiting().getAsBoolean());
        client.close().await();
    }
}
