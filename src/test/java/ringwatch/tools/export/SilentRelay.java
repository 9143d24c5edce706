package ringwatch.tools.export;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Passes one connection on to a local port, and after so many bytes falls silent, with both ends left open. */
final class SilentRelay implements AutoCloseable {
    private final ServerSocket door = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();

    SilentRelay(int port, int bytes) throws IOException {
        var far = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(far);
        Thread.ofVirtual().start(() -> {
            try {
                var near = door.accept();
                sockets.add(near);
                Thread.ofVirtual().start(() -> copy(far, near, Integer.MAX_VALUE));
                copy(near, far, bytes);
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

    private static void copy(Socket from, Socket to, int bytes) {
        var buffer = new byte[8192];
        try {
            for (int left = bytes, read;
                    left > 0 && (read = from.getInputStream().read(buffer)) > 0;
                    left -= read) {
                to.getOutputStream().write(buffer, 0, read);
            }
        } catch (IOException _) {
            // One end has gone, of which the other hears nothing.
        }
    }
}
