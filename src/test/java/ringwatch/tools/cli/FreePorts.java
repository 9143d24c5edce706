package ringwatch.tools.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import ringwatch.base.config.Blueprint;

/**
 * Ten ports for each node of a cluster, below those that the kernel hands out. It listens on the last of each ten, which
 * no node uses, so that another test cannot take the ports of a node that is down.
 */
public final class FreePorts implements AutoCloseable {
    private static final int EACH = Blueprint.PORTS_PER_NODE;

    private final List<ServerSocket> held = new ArrayList<>();
    private int base;

    public FreePorts(int nodes) throws IOException {
        for (int attempt = 0; attempt < 100; attempt++) {
            base = EACH * ThreadLocalRandom.current().nextInt(1000, 1600);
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
        throw new IOException("Found no free ports for " + nodes + " nodes");
    }

    public int base() {
        return base;
    }

    @Override
    public void close() throws IOException {
        while (!held.isEmpty()) {
            held.removeLast().close();
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
