package ringwatch.tools.demo;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.ClusterFolder;
import ringwatch.tools.cli.LocalNodes;
import ringwatch.tools.command.Failure;

/** Five nodes in a temporary folder. Both go when this is closed, or when the process is told to end. */
final class PassingCluster implements AutoCloseable {
    private static final Duration START_PATIENCE = Duration.ofMinutes(3);
    private static final long REMIND_SECONDS = 5;

    private static final int PORTS = ClusterConfig.LOG_SEATS * Blueprint.PORTS_PER_NODE;

    /** Clear of the default ports, which a cluster of the user's own may be about to take. */
    private static final int FIRST_PORT = 17_400;

    private static final int PORT_RANGES = 100;

    private final ClusterFolder folder;
    private final PrintWriter out;
    private final Thread starter = Thread.currentThread();
    private volatile boolean interrupted;

    PassingCluster(PrintWriter out) throws IOException {
        this.out = out;
        folder = new ClusterFolder(Files.createTempDirectory("ringwatch-demo-"));
        Runtime.getRuntime().addShutdownHook(new Thread(this::onInterrupt));
    }

    /** Holds the lock, so that no node starts while the folder is being removed. */
    synchronized ClusterFolder start() throws IOException, InterruptedException {
        if (interrupted) {
            throw new InterruptedException();
        }
        folder.create(Blueprint.loopback(ClusterConfig.LOG_SEATS, freeBasePort()));
        long startNanos = System.nanoTime();
        try (var clock = Executors.newSingleThreadScheduledExecutor()) {
            var _ = clock.scheduleAtFixedRate(
                    () -> out.printf(
                            "  starting and warming up, %d s%n", NANOSECONDS.toSeconds(System.nanoTime() - startNanos)),
                    REMIND_SECONDS,
                    REMIND_SECONDS,
                    SECONDS);
            // Each node's state is of interest only if the start fails, and the failure then gives it.
            new LocalNodes(folder, new PrintWriter(Writer.nullWriter())).up(START_PATIENCE);
        }
        return folder;
    }

    @Override
    public void close() {
        remove();
        // After Ctrl-C, whatever failed did so because the nodes were stopped, and is not worth a word.
        while (interrupted) {
            LockSupport.park();
        }
    }

    private void onInterrupt() {
        interrupted = true;
        starter.interrupt();
        remove();
    }

    private synchronized void remove() {
        if (Files.exists(folder.dir())) {

            var nodes = nodes();
            nodes.forEach(ProcessHandle::destroyForcibly);
            nodes.forEach(node -> node.onExit().join());
            delete(folder.dir());

            out.printf("%nThe nodes are stopped and their data is deleted.%n");
        }
    }

    /** The demo starts no other process. A node that has only just started is not yet on record in the folder. */
    private static List<ProcessHandle> nodes() {
        return ProcessHandle.current().children().toList();
    }

    private static void delete(Path dir) {
        try {
            FileUtils.deleteFully(dir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int freeBasePort() {
        return IntStream.iterate(FIRST_PORT, base -> base + PORTS)
                .limit(PORT_RANGES)
                .filter(base -> IntStream.range(base, base + PORTS).allMatch(PassingCluster::isFree))
                .findFirst()
                .orElseThrow(() -> new Failure("There are no " + PORTS + " free ports in a row from " + FIRST_PORT));
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(Blueprint.LOOPBACK))) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
