package ringwatch.machine;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.api.ApiServer;
import ringwatch.config.ClusterConfig;
import ringwatch.config.Credentials;
import ringwatch.graph.Damaged;
import ringwatch.log.ReplicatedLog;
import ringwatch.log.ratis.Founding;
import ringwatch.log.ratis.RatisLog;
import ringwatch.model.Member;
import ringwatch.node.Node;
import ringwatch.write.Checkpoint;

/**
 * Runs one node until the process ends. If its copies turn out damaged or too old, it throws them away and starts again
 * from the other nodes. Any other failure ends the process at once, and the next start recovers.
 */
public final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    private NodeProcess() {}

    public static void run(ClusterConfig config, int id, Path data, Optional<Credentials> tls, Path foundingMarker) {
        var self = config.members().stream()
                .filter(member -> member.id() == id)
                .findFirst()
                .orElseThrow();
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(failure));
        try (var lock = FileChannel.open(
                Files.createDirectories(data).resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new IOException("Another node is using " + data);
            }
            if (tls.isEmpty() && !InetAddress.getByName(self.host()).isLoopbackAddress()) {
                throw new IOException(
                        "A node listens on " + self.host() + " only with the credentials that `ringwatch init` makes");
            }
            var log = RatisLog.open(
                    config,
                    id,
                    data.resolve("log").toAbsolutePath(),
                    tls,
                    Founding.marker(foundingMarker),
                    NodeProcess::halt);
            var graph = data.resolve("graph");
            while (true) {
                var damage = serve(config, self, graph, tls, log);
                LOG.warn("Dropping this node's copies, to fetch them from the other nodes: {}", damage.getMessage());
                // Without its checkpoint the rest is never read, so a crash in between is safe.
                Files.deleteIfExists(graph.resolve("edges").resolve(Checkpoint.FILE));
                FileUtils.deleteFully(graph);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Damaged serve(
            ClusterConfig config, Member self, Path graph, Optional<Credentials> tls, ReplicatedLog log) {
        var damage = new CompletableFuture<Damaged>();
        Consumer<Throwable> onFailure = failure -> {
            if (failure instanceof Damaged damaged) {
                damage.complete(damaged);
            } else if (!damage.isDone()) {
                halt(failure);
            }
        };
        try (var machine = new RealMachine(config, self, graph, tls, log, onFailure)) {
            var node = new Node(config, self.id(), machine);
            try (var _ = ApiServer.start(config, self, tls, node, new PrometheusRegistry())) {
                node.start();
                return damage.join();
            }
        } catch (Damaged damaged) {
            return damaged;
        }
    }

    private static void halt(Throwable failure) {
        LOG.error("Stopping at once. Nothing saved is lost; start the node again once the cause is gone.", failure);
        Runtime.getRuntime().halt(1);
    }
}
