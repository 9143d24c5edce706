package ringwatch.base.net;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Which of a host's {@link Addresses} one caller dials. It keeps to one until that fails, and then tries each other. Any thread may call. */
public final class Destination {
    private final String host;

    /** In this round. A name server may give another order each time. */
    private final Set<InetAddress> failed = new HashSet<>();

    private List<InetAddress> all = List.of();
    private @Nullable InetAddress chosen;

    public Destination(String host) {
        this.host = host;
    }

    /** Is complete at once, unless the host has never had an address. Only then can it fail. */
    public CompletableFuture<InetAddress> address() {
        return Addresses.of(host).thenApply(this::choose);
    }

    /** Notes that an address could not be reached. False once all have failed, after which it begins again. */
    public synchronized boolean movesOnFrom(@Nullable InetAddress unreached) {
        if (unreached != null) {
            failed.add(unreached);
        }
        boolean hasAnother = !failed.containsAll(all);
        if (!hasAnother) {
            failed.clear();
        }
        return hasAnother;
    }

    /** The same for the one that it gave last. */
    public synchronized boolean movesOn() {
        return movesOnFrom(chosen);
    }

    /** The others get a new chance when this one fails. */
    public synchronized void onReached() {
        failed.clear();
    }

    /** For a {@code Bootstrap}, whose own resolver blocks its loop. */
    public AddressResolverGroup<InetSocketAddress> resolver() {
        return new AddressResolverGroup<>() {
            @Override
            protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
                return new OnLoop(loop).asAddressResolver();
            }
        };
    }

    private synchronized InetAddress choose(List<InetAddress> addresses) {
        all = addresses;
        if (chosen == null || failed.contains(chosen) || !all.contains(chosen)) {
            chosen = all.stream()
                    .filter(address -> !failed.contains(address))
                    .findFirst()
                    .orElse(all.getFirst());
        }
        return chosen;
    }

    private final class OnLoop extends InetNameResolver {
        OnLoop(EventExecutor loop) {
            super(loop);
        }

        @Override
        protected void doResolve(String name, Promise<InetAddress> promise) {
            pass(address(), promise);
        }

        @Override
        protected void doResolveAll(String name, Promise<List<InetAddress>> promise) {
            pass(address().thenApply(List::of), promise);
        }

        private static <T> void pass(CompletableFuture<T> answer, Promise<T> promise) {
            var _ = answer.handle(
                    (value, failure) -> failure == null ? promise.trySuccess(value) : promise.tryFailure(failure));
        }
    }
}
