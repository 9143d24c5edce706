package ringwatch.client;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;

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
        if (errorCode == Http2Error.NO_ERROR.code()) {
            return;
        }
        try {
            connection.forEachActiveStream(stream -> {
                stream.close();
                return true;
            });
        } catch (Http2Exception e) {
            throw new IllegalStateException("Only a visitor throws this", e);
        }
    }
}
