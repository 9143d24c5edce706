package ringwatch.client;

import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.HostAndPort;
import io.vertx.core.net.SocketAddress;
import java.net.InetAddress;
import java.net.URI;
import java.util.concurrent.Future.State;
import org.jspecify.annotations.Nullable;
import ringwatch.base.net.Destination;

/** Opens requests to one node at its last known addresses, which it tries in turn. Its certificate is still checked against its name. Owned by one event loop. */
final class NodeUrl {
    private final HttpClient http;
    private final HostAndPort name;
    private final Destination destination;
    private @Nullable Future<InetAddress> address;

    NodeUrl(HttpClient http, URI url) {
        this.http = http;
        name = ClientSettings.addressOf(url);
        destination = new Destination(name.host());
    }

    /** It never throws. Those that wait for the first address go on in their order. */
    Future<HttpClientRequest> request(RequestOptions options) {
        if (address == null || address.isComplete()) {
            var found = destination.address();
            address = found.state() == State.SUCCESS
                    ? Future.succeededFuture(found.resultNow())
                    : Future.fromCompletionStage(found, Vertx.currentContext());
        }
        return address.compose(known -> http.request(options.setHost(name.host())
                        .setPort(name.port())
                        .setServer(SocketAddress.inetSocketAddress(name.port(), known.getHostAddress())))
                .transform(opened -> {
                    if (opened.succeeded()) {
                        destination.onReached();
                        return Future.succeededFuture(opened.result());
                    }
                    return destination.movesOnFrom(known) ? request(options) : Future.failedFuture(opened.cause());
                }));
    }
}
