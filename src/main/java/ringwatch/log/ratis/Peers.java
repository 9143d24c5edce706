package ringwatch.log.ratis;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;
import ringwatch.wire.Codec;

/**
 * Calls to other members that are outside the stream of entries: the guard's questions, and all that an election
 * takes. A connection that fails is dropped, because gRPC would back off for minutes and elections would be lost meanwhile.
 */
final class Peers implements AutoCloseable {
    /** Ratis's copy of gRPC writes to standard error through this. The field keeps its level from being collected. */
    private static final java.util.logging.Logger GRPC_LOG =
            java.util.logging.Logger.getLogger("org.apache.ratis.thirdparty");

    static {
        GRPC_LOG.setLevel(java.util.logging.Level.SEVERE);
    }

    private final Context context;
    private final MethodDescriptor<Question, Report> ask;
    private final MethodDescriptor<Hail, Answer> hail;
    private final MethodDescriptor<Bid, Answer> bid;
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final @Nullable SslContext tls;
    private volatile boolean closed;

    /** Asks for a report, from a member that has first moved to the term {@code fence} if it counts. */
    record Question(int from, long fence) {}

    /** Asks a member whether it leads, and can commit. */
    record Hail(int from) {}

    /** Asks a member to back the sender, whose log ends at an entry of the term that it would end. */
    record Bid(int from, Place last) {}

    record Answer(boolean yes) {}

    enum Hailed {
        LEADS_WELL,
        DOES_NOT,
        GONE
    }

    private record Wire<T>(Codec<T> codec) implements MethodDescriptor.Marshaller<T> {
        @Override
        public InputStream stream(T value) {
            return new ByteArrayInputStream(codec.encode(value));
        }

        @Override
        public T parse(InputStream in) {
            try {
                return codec.decode(in.readAllBytes());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    Peers(Context context) {
        this.context = context;
        tls = context.tls().map(GrpcUtil::buildSslContextForClient).orElse(null);
        ask = method("Ask", Question.class, Report.class);
        hail = method("Hail", Hail.class, Answer.class);
        bid = method("Bid", Bid.class, Answer.class);
    }

    /** With the cluster's id in the name, a node of another cluster on the same port cannot answer. */
    private <Q extends Record, A extends Record> MethodDescriptor<Q, A> method(
            String name, Class<Q> question, Class<A> answer) {
        return MethodDescriptor.newBuilder(new Wire<>(Codec.of(question)), new Wire<>(Codec.of(answer)))
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName("ringwatch.Guard1." + context.config().id() + "/" + name)
                .build();
    }

    ServerServiceDefinition answeredBy(Inbox inbox) {
        return ServerServiceDefinition.builder(ask.getServiceName())
                .addMethod(ask, handler(inbox::answer))
                .addMethod(hail, handler(question -> new Answer(inbox.leadsWell(question))))
                .addMethod(bid, handler(question -> new Answer(inbox.backs(question))))
                .build();
    }

    private static <Q, A> ServerCallHandler<Q, A> handler(CheckedFunction<Q, A, IOException> member) {
        return ServerCalls.asyncUnaryCall((question, reply) -> {
            try {
                reply.onNext(member.apply(question));
                reply.onCompleted();
            } catch (IOException | IllegalStateException e) {
                reply.onError(Status.UNAVAILABLE.withCause(e).asException());
            }
        });
    }

    Hailed hail(Seat seat) throws IOException {
        try {
            return call(seat.address(), hail, new Hail(context.node())).yes() ? Hailed.LEADS_WELL : Hailed.DOES_NOT;
        } catch (IOException e) {
            if (Throwables.getRootCause(e) instanceof ConnectException) {
                return Hailed.GONE;
            }
            throw e;
        }
    }

    boolean bid(Seat seat, Place last) throws IOException {
        return call(seat.address(), bid, new Bid(context.node(), last)).yes();
    }

    /** Completes with nothing if the member does not answer in time. */
    CompletableFuture<Optional<Report>> ask(Seat seat, long fence) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return Optional.of(call(seat.address(), ask, new Question(context.node(), fence)))
                                .filter(report -> report.node() == seat.node());
                    } catch (IOException silent) {
                        return Optional.empty();
                    }
                },
                task -> Thread.ofVirtual().start(task));
    }

    RequestVoteReplyProto requestVote(String address, RequestVoteRequestProto request) throws IOException {
        return call(address, RaftServerProtocolServiceGrpc.getRequestVoteMethod(), request);
    }

    private <Q, A> A call(String address, MethodDescriptor<Q, A> method, Q request) throws IOException {
        var channel = channels.computeIfAbsent(address, this::connect);
        try {
            var options =
                    CallOptions.DEFAULT.withDeadlineAfter(Settings.CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            return ClientCalls.blockingUnaryCall(channel, method, options, request);
        } catch (StatusRuntimeException e) {
            var code = e.getStatus().getCode();
            if (code == Status.Code.UNAVAILABLE || code == Status.Code.DEADLINE_EXCEEDED) {
                channels.remove(address, channel);
                channel.shutdownNow();
            }
            throw new IOException("No answer from " + address, e);
        } finally {
            if (closed) {
                close();
            }
        }
    }

    private ManagedChannel connect(String address) {
        var channel = NettyChannelBuilder.forTarget("dns:///" + address)
                .proxyDetector(_ -> null)
                .disableRetry();
        return (tls == null ? channel.usePlaintext() : channel.sslContext(tls)).build();
    }

    @Override
    public void close() {
        closed = true;
        channels.values().forEach(ManagedChannel::shutdownNow);
    }
}
