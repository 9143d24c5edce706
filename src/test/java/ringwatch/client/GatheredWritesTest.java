package ringwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.DuplexChannel;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatheredWritesTest {
    @Test
    void aStreamHearsOfABrokenConnectionOnlyAFewTimesHoweverManyWritesFail() {
        try (var node = new FakeNode(call -> call.request().response().writeHead())) {
            var url = FakeNode.settings(node).nodes().getFirst();
            var http = node.vertx
                    .httpClientBuilder()
                    .with(new HttpClientOptions()
                            .setProtocolVersion(HttpVersion.HTTP_2)
                            .setHttp2ClearTextUpgrade(false))
                    .withConnectHandler(connection -> GatheredWrites.enable(connection.exceptionHandler(_ -> {})))
                    .build();
            var requests = Stream.generate(() -> http.request(HttpMethod.GET, url.getPort(), url.getHost(), "/v1")
                            .await())
                    .limit(200)
                    .toList();
            var heard = new AtomicInteger();
            requests.getFirst().send().await().exceptionHandler(_ -> heard.incrementAndGet());
            var connection = requests.getFirst().connection();
            var closed = new CompletableFuture<Boolean>();
            connection.closeHandler(_ -> closed.complete(true));

            var channel = (DuplexChannel) ((ConnectionBase) connection).channel();
            channel.eventLoop().execute(() -> {
                requests.stream().skip(1).forEach(HttpClientRequest::send);
                var _ = channel.shutdownOutput();
            });

            closed.join();
            assertThat(requests).map(HttpClientRequest::response).allMatch(Future::isComplete);
            assertThat(heard).hasValueBetween(1, 3);
        }
    }
}
