package ringwatch.cluster.log.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Passes plain connections on to members, and can stall some for good, as TCP does for a while after a cut. */
final class Switchboard implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
    private final List<Line> lines = new CopyOnWriteArrayList<>();

    private volatile Duration delay = Duration.ZERO;

    private final class Line {
        final Socket caller;
        final Socket member;
        private final StringBuilder carried = new StringBuilder();
        volatile boolean stalled;

        Line(Socket caller, Socket member) {
            this.caller = caller;
            this.member = member;
        }

        synchronized void note(String text) {
            carried.append(text);
        }

        synchronized boolean hasCarried(String text) {
            return carried.indexOf(text) >= 0;
        }

        void pump(Socket from, Socket to) {
            var buffer = new byte[1 << 16];
            try (from;
                    to) {
                to.setTcpNoDelay(true);
                for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
                    if (!stalled) {
                        Members.pause(delay);
                        note(new String(buffer, 0, count, ISO_8859_1));
                        to.getOutputStream().write(buffer, 0, count);
                    }
                }
            } catch (IOException hungUp) {
                // Both ends are closed.
            }
        }
    }

    /** Takes the calls to a port, and returns the port on which the member must listen for them. */
    int divert(int port) throws IOException {
        var listener = new ServerSocket(port, 50, LOOPBACK);
        listeners.add(listener);
        int hidden = Members.freePort();
        Thread.ofVirtual().start(() -> {
            while (!listener.isClosed()) {
                connect(listener, hidden);
            }
        });
        return hidden;
    }

    private void connect(ServerSocket listener, int port) {
        try {
            var caller = listener.accept();
            try {
                var line = new Line(caller, new Socket(LOOPBACK, port));
                lines.add(line);
                Thread.ofVirtual().start(() -> line.pump(line.caller, line.member));
                Thread.ofVirtual().start(() -> line.pump(line.member, line.caller));
            } catch (IOException memberIsDown) {
                caller.close();
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }

    void delayEachWay(Duration by) {
        delay = by;
    }

    /** Returns how many connections have carried the text. */
    long stallThoseThatCarried(String text) {
        var found = lines.stream().filter(line -> line.hasCarried(text)).toList();
        found.forEach(line -> line.stalled = true);
        return found.size();
    }

    /** Ends every connection, with whatever answers it still owes. */
    void hangUp() throws IOException {
        for (var line : lines) {
            line.caller.close();
            line.member.close();
        }
    }

    @Override
    public void close() throws IOException {
        for (var listener : listeners) {
            listener.close();
        }
    }
}
