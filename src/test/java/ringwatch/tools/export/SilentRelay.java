package ringwatch.tools.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** Passes one connection on to a local port, and at some point falls silent, with both ends left open. */
final class SilentRelay implements AutoCloseable {
    private final ServerSocket door = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();

    /** Falls silent after so many bytes. */
    SilentRelay(int port, int bytes) throws IOException {
        this(port, bytes, _ -> false);
    }

    /** Falls silent before the last byte of the write that holds this text. */
    SilentRelay(int port, String text) throws IOException {
        this(port, Integer.MAX_VALUE, written -> written.contains(text));
    }

    private SilentRelay(int port, int bytes, Predicate<String> isCut) throws IOException {
        var far = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(far);
        Thread.ofVirtual().start(() -> {
            try {
                var near = door.accept();
                sockets.add(near);
                Thread.ofVirtual().start(() -> copy(far, near, Integer.MAX_VALUE, _ -> false));
                copy(near, far, bytes, isCut);
            } catch (IOException _) {
                // The test has ended.
            }
        });
    }

    int port() {
        return door.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        door.close();
        for (var socket : sockets) {
            socket.close();
        }
    }

    private static void copy(Socket from, Socket to, int bytes, Predicate<String> isCut) {
        var buffer = new byte[8192];
        try {
            for (int left = bytes, read;
                    left > 0 && (read = from.getInputStream().read(buffer)) > 0;
                    left -= read) {
                if (isCut.test(new String(buffer, 0, read, ISO_8859_1))) {
                    to.getOutputStream().write(buffer, 0, read - 1);
                    return;
                }
                to.getOutputStream().write(buffer, 0, read);
            }
        } catch (IOException _) {
            // One end has gone, of which the other hears nothing.
        }
    }
}
