package ringwatch.audit;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;
import ringwatch.cli.LocalCluster;
import ringwatch.config.Blueprint;

/** The folder of a cluster of five, whose HTTP ports answer as a test says. */
public final class FakeNodes implements AutoCloseable {
    private final Vertx vertx = Vertx.vertx();
    private final LocalCluster ports;

    /** The handler is given each request and the node that it came to. */
    public FakeNodes(Path scratch, ObjIntConsumer<HttpServerRequest> handler) throws IOException {
        ports = new LocalCluster(scratch, 5);
        for (var member :
                ports.folder().create(Blueprint.loopback(5, ports.basePort())).members()) {
            vertx.createHttpServer()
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
