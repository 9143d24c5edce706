package ringwatch.tools.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import ringwatch.base.config.Blueprint;

/**
 * Ten ports for each node of a cluster, below those that the kernel hands out. It listens on the last of each ten, which
 * no node uses, so that another test cannot take the ports of a node that is down.
 */
public final class FreePorts implements AutoCloseable {
    private static final int EACH = Blueprint.PORTS_PER_NODE;
    private static final List<FreePorts> KEPT = new CopyOnWriteArrayList<>();

    private final List<ServerSocket> held = new ArrayList<>();
    private int base;

    public FreePorts(int nodes) {
        for (int attempt = 0; attempt < 100; attempt++) {
            // Above 10080, which browsers refuse.
            base = EACH * ThreadLocalRandom.current().nextInt(1010, 1600);
            try {
                for (int port = base + EACH - 1; port < base + EACH * nodes; port += EACH) {
                    held.add(listen(port));
                    for (int below = 1; below < EACH; below++) {
                        listen(port - below).close();
                    }
                }
                return;
            } catch (IOException _) {
                close();
            }
        }
        throw new IllegalStateException("Found no free ports for " + nodes + " nodes");
    }

    /** A port for some other server, which no test gets again until this process ends. */
    public static int oneForGood() {
        var ports = new FreePorts(1);
        KEPT.add(ports);
        return ports.base;
    }

    public int base() {
        return base;
    }

    @Override
    public void close() {
        while (!held.isEmpty()) {
            try {
                held.removeLast().close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
