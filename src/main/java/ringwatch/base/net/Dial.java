package ringwatch.base.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.ConnectException;
import org.jspecify.annotations.Nullable;

/** One node's attempt to connect to another. */
public final class Dial {
    private Dial() {}

    /** It may draw the port of a stopped node on this machine. That node can then listen only if both allow it. */
    public static Channel socket() {
        var socket = new EpollSocketChannel();
        socket.config().setReuseAddress(true);
        return socket;
    }

    /**
     * Null if the finished attempt has reached a listener. Otherwise the caller must close the channel.
     *
     * <p>A socket that dials a closed port on its own machine may draw that very port, and TCP then connects it to itself. It would
     * take its own messages for the other node's, and keep that from listening again. It must not linger either.
     */
    public static @Nullable Throwable failureOf(ChannelFuture attempt) {
        var channel = attempt.channel();
        if (!attempt.isSuccess()
                || !channel.isActive()
                || !channel.localAddress().equals(channel.remoteAddress())) {
            return attempt.cause();
        }
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        return new ConnectException("Nobody listens on " + channel.remoteAddress());
    }
}
