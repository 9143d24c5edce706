package ringwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Stream;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GatheredWritesTest {
    @Test
    void aStreamHearsOfABrokenConnectionOnlyAFewTimesHoweverManyWritesFail() {
        try (var node = new FakeNode(call -> call.request().response().writeHead())) {
            var url = FakeNode.settings(node).nodes().getFirst();
            var http = gatheringClient(node);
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void streamsWithUnsentBodiesEndOneAfterAnotherAndNotOneInsideAnother(boolean failsInAWrite)
            throws InterruptedException {
        try (var node = new FakeNode(call -> call.answer(200, "{}"))) {
            var url = FakeNode.settings(node).nodes().getFirst();
            var http = gatheringClient(node);
            var requests = Stream.generate(() -> http.request(HttpMethod.POST, url.getPort(), url.getHost(), "/v1")
                            .await()
                            .exceptionHandler(_ -> {}))
                    .limit(100)
                    .toList();
            var connection = (ConnectionBase) requests.getFirst().connection();
            var codec =
                    (Http2ConnectionHandler) connection.channelHandlerContext().handler();
            var depths = new CopyOnWriteArrayList<Long>();
            var closed = new CountDownLatch(requests.size());
            var channel = (DuplexChannel) connection.channel();
            channel.eventLoop().execute(() -> {
                codec.connection().addListener(new Http2ConnectionAdapter() {
                    @Override
                    public void onStreamClosed(Http2Stream stream) {
                        depths.add(StackWalker.getInstance().walk(Stream::count));
                        closed.countDown();
                    }
                });
                // The node's word that it has room for more is never read.
                channel.config().setAutoRead(false);
                requests.forEach(request -> request.send(Buffer.buffer(new byte[100_000])));
                if (failsInAWrite) {
                    var _ = channel.shutdownOutput();
                }
                node.vertx.setTimer(200, _ -> {
                    var _ = channel.pipeline().firstContext().close();
                });
            });

            closed.await();
            assertThat(Collections.max(depths)).isLessThan(300);
        }
    }

    private static HttpClient gatheringClient(FakeNode node) {
        return node.vertx
                .httpClientBuilder()
                .with(new HttpClientOptions()
                        .setProtocolVersion(HttpVersion.HTTP_2)
                        .setHttp2ClearTextUpgrade(false))
                .withConnectHandler(connection -> GatheredWrites.enable(connection.exceptionHandler(_ -> {})))
                .build();
    }
}
