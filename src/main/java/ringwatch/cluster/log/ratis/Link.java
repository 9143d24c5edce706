package ringwatch.cluster.log.ratis;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import ringwatch.base.net.Destination;
import ringwatch.base.net.Dial;
import ringwatch.base.tls.MutualTls;

/**
 * This member's calls to another, on one connection, which is dialled when a call needs it. Every call gets an answer or
 * a refusal. A connection that owes an answer and stays silent is dropped, since after a cut TCP may wait as long again
 * before it tries. Owned by the loop.
 */
final class Link {
    /** Shorter than a leader waits for a majority, so that one stalled connection need not cost it the lead. */
    static final Duration STALL = Settings.ELECTION_MIN;

    private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(500);

    private final LogLoop loop;
    private final Seat seat;
    private final Destination destination;
    private final Message.Hello hello;
    private final Optional<MutualTls> tls;
    private final Supplier<Channel> sockets;
    private @Nullable Connection connection;
    private long calls = Frame.NO_CALL;
    private boolean refused;

    Link(LogLoop loop, Seat seat, Message.Hello hello, Optional<MutualTls> tls) {
        this(loop, seat, hello, tls, Dial::socket);
    }

    Link(LogLoop loop, Seat seat, Message.Hello hello, Optional<MutualTls> tls, Supplier<Channel> sockets) {
        this.sockets = sockets;
        this.loop = loop;
        this.seat = seat;
        this.destination = new Destination(seat.host());
        this.hello = hello;
        this.tls = tls;
    }

    CompletableFuture<Message> call(Message message) {
        return call(message, List.of());
    }

    /** Completes on the loop, with {@link Message.Refused} if the connection fails. */
    CompletableFuture<Message> call(Message message, List<LogEntryProto> entries) {
        var answer = new CompletableFuture<Message>();
        var current = connection == null ? dial() : connection;
        current.owed.put(++calls, answer);
        current.send(new Frame(calls, message, entries));
        return answer;
    }

    /** Sends a message that gets no answer, if there is a connection. */
    void tell(Message message) {
        if (connection != null) {
            connection.send(new Frame(Frame.NO_CALL, message));
        }
    }

    boolean isDialled() {
        return connection != null;
    }

    /** The member's machine turned the last connection away, so its process has ended. */
    boolean isRefused() {
        return refused;
    }

    /** Silence is counted in ticks, so a pause of this process is not held against the other. */
    void tick(Duration stall) {
        if (connection != null && !connection.owed.isEmpty()) {
            var patience = connection.hasAnswered ? stall : Settings.CALL_TIMEOUT;
            if (++connection.silentTicks > patience.dividedBy(LogLoop.TICK)) {
                connection.drop(new IOException("The connection has stalled"));
            }
        }
    }

    private Connection dial() {
        var fresh = new Connection();
        connection = fresh;
        var pipeline = fresh.channel.pipeline();
        tls.ifPresent(mutual -> mutual.secureDialled(fresh.channel, seat.host(), seat.port()));
        pipeline.addLast(new Frame.Decoder(), fresh);
        fresh.channel.config().setOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis());
        var _ = loop.sockets().register(fresh.channel);
        fresh.send(new Frame(Frame.NO_CALL, hello));
        var _ = destination
                .address()
                .thenApply(address -> new InetSocketAddress(address, seat.port()))
                .exceptionally(_ -> InetSocketAddress.createUnresolved(seat.host(), seat.port()))
                .thenAccept(address -> loop.execute(() -> fresh.connect(address)));
        return fresh;
    }

    private final class Connection extends SimpleChannelInboundHandler<Frame> {
        final Channel channel = sockets.get();
        final Map<Long, CompletableFuture<Message>> owed = new HashMap<>();
        int silentTicks;
        boolean hasAnswered;

        void connect(InetSocketAddress address) {
            var attempt = channel.connect(address);
            var _ = attempt.addListener(_ -> {
                var cause = Dial.failureOf(attempt);
                boolean isLastTry = cause != null && !destination.movesOnFrom(address.getAddress());
                refused = isLastTry && cause instanceof ConnectException && !(cause instanceof ConnectTimeoutException);
                if (cause == null) {
                    destination.onReached();
                    channel.flush();
                } else {
                    drop(cause);
                }
            });
        }

        void send(Frame frame) {
            var _ = channel.write(frame.encode(channel.alloc()));
            if (channel.isActive()) {
                channel.flush();
            }
        }

        /** The callers hear of it later, so that none is called back from within its own call. */
        void drop(Throwable cause) {
            if (equals(connection)) {
                connection = null;
                var refusal = new Message.Refused(cause.toString());
                var unanswered = List.copyOf(owed.values());
                owed.clear();
                loop.execute(() -> unanswered.forEach(answer -> answer.complete(refusal)));
                var _ = channel.close();
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            silentTicks = 0;
            hasAnswered = true;
            var answer = owed.remove(frame.call());
            if (answer != null) {
                answer.complete(frame.message());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            drop(new IOException("The connection was closed"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            drop(cause);
        }
    }
}
