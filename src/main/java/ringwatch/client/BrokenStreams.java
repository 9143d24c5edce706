package ringwatch.client;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.function.Consumer;

/**
 * Closes a connection's streams at its first error. Vert.x tells every open stream of every write that fails, and with
 * thousands of each that holds the thread for many seconds.
 */
final class BrokenStreams extends Http2ConnectionAdapter {
    private final Http2Connection connection;

    BrokenStreams(Http2Connection connection) {
        this.connection = connection;
    }

    @Override
    public void onGoAwaySent(int lastStreamId, long errorCode, ByteBuf debugData) {
        if (errorCode != Http2Error.NO_ERROR.code()) {
            sendNoResets();
            forEachStream(Http2Stream::close);
        }
    }

    /**
     * Netty resets a stream that closes with its body unsent, unless it has done so already. That write would fail too, and handling
     * it would close the next stream, one level deeper in the stack.
     */
    void sendNoResets() {
        forEachStream(Http2Stream::resetSent);
    }

    private void forEachStream(Consumer<Http2Stream> action) {
        try {
            connection.forEachActiveStream(stream -> {
                action.accept(stream);
                return true;
            });
        } catch (Http2Exception e) {
            throw new IllegalStateException("Only a visitor throws this", e);
        }
    }
}
