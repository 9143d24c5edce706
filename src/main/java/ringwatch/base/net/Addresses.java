package ringwatch.base.net;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of other nodes' hosts. A name server may be lost with a site, so no caller waits for one: it gets the last known
 * address, while a thread asks for the next call's sake. Any thread may call.
 */
public final class Addresses {
    /** For a {@code Bootstrap}, whose own resolver blocks its loop. */
    public static final AddressResolverGroup<InetSocketAddress> RESOLVER = new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
            return new OnLoop(loop).asAddressResolver();
        }
    };

    /** A dead node is dialled many times a second. */
    private static final long ASK_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final Map<String, Name> NAMES = new ConcurrentHashMap<>();

    private Addresses() {}

    /** Is complete at once, unless the host has never had an address. Only then can it fail. */
    public static CompletableFuture<InetAddress> of(String host) {
        var literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal != null
                ? CompletableFuture.completedFuture(literal)
                : NAMES.computeIfAbsent(host, Name::new).address();
    }

    /** Has at most one question open. */
    private static final class Name {
        private final String host;
        private volatile @Nullable CompletableFuture<InetAddress> known;
        private @Nullable CompletableFuture<InetAddress> asked;
        private long askedNanos;

        Name(String host) {
            this.host = host;
        }

        synchronized CompletableFuture<InetAddress> address() {
            if (asked == null || (asked.isDone() && System.nanoTime() - askedNanos >= ASK_AGAIN_NANOS)) {
                var answer = new CompletableFuture<InetAddress>();
                // Not a virtual thread, which would keep its carrier while the C library waits.
                Thread.ofPlatform().name("look-up").daemon().start(() -> lookUp(answer));
                asked = answer;
                askedNanos = System.nanoTime();
            }
            return Objects.requireNonNullElse(known, asked);
        }

        private void lookUp(CompletableFuture<InetAddress> answer) {
            try {
                var address = InetAddress.getAllByName(host)[0];
                known = CompletableFuture.completedFuture(address);
                answer.complete(address);
            } catch (UnknownHostException e) {
                answer.completeExceptionally(e);
            }
        }
    }

    private static final class OnLoop extends InetNameResolver {
        OnLoop(EventExecutor loop) {
            super(loop);
        }

        @Override
        protected void doResolve(String host, Promise<InetAddress> promise) {
            pass(of(host), promise);
        }

        @Override
        protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
            pass(of(host).thenApply(List::of), promise);
        }

        private static <T> void pass(CompletableFuture<T> answer, Promise<T> promise) {
            var _ = answer.handle(
                    (value, failure) -> failure == null ? promise.trySuccess(value) : promise.tryFailure(failure));
        }
    }
}
