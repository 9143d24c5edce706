package ringwatch.tools.audit;

import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;
import ringwatch.base.config.Blueprint;
import ringwatch.tools.cli.LocalCluster;

/** The folder of a cluster, usually of five, whose HTTP ports answer as a test says. */
public final class FakeNodes implements AutoCloseable {
    private final Vertx vertx = Vertx.vertx();
    private final LocalCluster ports;

    /** The handler is given each request and the node that it came to. */
    public FakeNodes(Path scratch, ObjIntConsumer<HttpServerRequest> handler) throws IOException {
        this(scratch, 5, handler);
    }

    public FakeNodes(Path scratch, int count, ObjIntConsumer<HttpServerRequest> handler) throws IOException {
        ports = new LocalCluster(scratch, count);
        // As many as a real node allows. On two cores a client has one connection to each node.
        var options = new HttpServerOptions().setInitialSettings(new Http2Settings().setMaxConcurrentStreams(4096));
        for (var member : ports.folder()
                .create(Blueprint.loopback(count, ports.basePort()))
                .members()) {
            vertx.createHttpServer(options)
                    .requestHandler(request -> handler.accept(request, member.id()))
                    .listen(member.port(), member.host())
                    .await();
        }
    }

    public Path dir() {
        return ports.folder().dir();
    }

    @Override
    public void close() {
        vertx.close().await();
        ports.close();
    }
}
