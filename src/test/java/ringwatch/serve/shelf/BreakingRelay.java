package ringwatch.serve.shelf;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes connections on to a port of loopback, and breaks them when it is told to. */
public final class BreakingRelay implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 16;

    /** So many of the next answers are lost, after the server has acted. */
    public final AtomicInteger answersToLose = new AtomicInteger();

    /** So many of the next messages break off, each way, once they have passed a mebibyte. */
    public final AtomicInteger longOnesToBreak = new AtomicInteger();

    /** So many of the next long messages are no longer read, though their connections stay open. */
    public final AtomicInteger longOnesToSilence = new AtomicInteger();

    /** Meanwhile nothing passes. */
    public volatile boolean isDown;

    private final ServerSocket listener = new ServerSocket();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    public BreakingRelay(int serverPort) throws IOException {
        // The kernel would otherwise take megabytes that nobody reads.
        listener.setReceiveBufferSize(BUFFER_BYTES);
        listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    var client = listener.accept();
                    var server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
                    Thread.startVirtualThread(() -> pass(client, server, false));
                    Thread.startVirtualThread(() -> pass(server, client, true));
                }
            } catch (IOException _) {
                // It was closed.
            }
        });
    }

    public int port() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        closed.complete(true);
        listener.close();
    }

    private void pass(Socket from, Socket to, boolean isAnswer) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            var bytes = new byte[BUFFER_BYTES];
            long passed = 0;
            for (int count; (count = from.getInputStream().read(bytes)) > 0; passed += count) {
                if (isDown || (isAnswer && takeOne(answersToLose)) || (passed > 1 << 20 && takeOne(longOnesToBreak))) {
                    return;
                }
                if (passed > 1 << 16 && takeOne(longOnesToSilence)) {
                    closed.join();
                }
                to.getOutputStream().write(bytes, 0, count);
            }
        } catch (IOException _) {
            // The other direction has ended.
        }
    }

    private static boolean takeOne(AtomicInteger left) {
        return left.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
    }
}
