package ringwatch.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.PromiseNotifier;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the small buffers that are written between two flushes into one. HTTP/2 writes four for each message, and the channel's
 * accounting of a buffer costs far more than copying it. Owned by the channel's thread.
 */
final class JoinedWrites extends ChannelOutboundHandlerAdapter {
    /** The channel does not count these bytes yet when it says whether it is writable. */
    static final int MOST_BYTES = 8 << 10;

    private final List<ChannelPromise> promises = new ArrayList<>();
    private @Nullable ByteBuf joined;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (!(message instanceof ByteBuf piece) || piece.readableBytes() > MOST_BYTES / 2) {
            passOn(context);
            var _ = context.write(message, promise);
            return;
        }
        if (joined == null) {
            joined = context.alloc().ioBuffer(MOST_BYTES / 4);
        }
        joined.writeBytes(piece);
        piece.release();
        promises.add(promise);
        if (joined.readableBytes() > MOST_BYTES / 2) {
            passOn(context);
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        passOn(context);
        context.flush();
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        passOn(context);
        var _ = context.close(promise);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        passOn(context);
    }

    /** The write may fail or fill the channel at once, and whoever hears of that may write again. */
    private void passOn(ChannelHandlerContext context) {
        var whole = joined;
        if (whole != null) {
            var notifier = new PromiseNotifier<>(false, promises.toArray(ChannelPromise[]::new));
            joined = null;
            promises.clear();
            var _ = context.write(whole, context.newPromise().addListener(notifier));
        }
    }
}
