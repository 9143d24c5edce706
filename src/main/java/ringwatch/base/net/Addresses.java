package ringwatch.base.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of hosts. A name server may be lost with a site, so no caller waits for one: it gets the last known
 * addresses, while a thread asks for the next call's sake. Any thread may call.
 */
public final class Addresses {
    /** A dead node is dialled many times a second. The JVM keeps each answer for a second more. */
    private static final long ASK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final Map<String, Name> NAMES = new ConcurrentHashMap<>();

    private Addresses() {}

    /** Is complete at once, unless the host has never had an address. Only then can it fail. */
    static CompletableFuture<List<InetAddress>> of(String host) {
        var literal = NetUtil.createInetAddressFromIpAddressString(host);
        return literal != null
                ? CompletableFuture.completedFuture(List.of(literal))
                : NAMES.computeIfAbsent(host, Name::new).addresses();
    }

    /** The one to listen on: the first that this machine has, or else the first. This does wait for the name server. */
    public static InetAddress own(String host) {
        try {
            var all = InetAddress.getAllByName(host);
            for (var address : all) {
                if (isOfThisMachine(address)) {
                    return address;
                }
            }
            return all[0];
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot resolve this node's host, " + host, e);
        }
    }

    public static boolean isOfThisMachine(InetAddress address) throws IOException {
        return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    }

    /** Has at most one question open. */
    private static final class Name {
        private final String host;
        private volatile @Nullable CompletableFuture<List<InetAddress>> known;
        private @Nullable CompletableFuture<List<InetAddress>> asked;
        private long askedNanos;

        Name(String host) {
            this.host = host;
        }

        synchronized CompletableFuture<List<InetAddress>> addresses() {
            if (asked == null || (asked.isDone() && System.nanoTime() - askedNanos >= ASK_AGAIN_NANOS)) {
                var answer = new CompletableFuture<List<InetAddress>>();
                // Not a virtual thread, which would keep its carrier while the C library waits.
                Thread.ofPlatform().name("look-up").daemon().start(() -> lookUp(answer));
                asked = answer;
                askedNanos = System.nanoTime();
            }
            return Objects.requireNonNullElse(known, asked);
        }

        private void lookUp(CompletableFuture<List<InetAddress>> answer) {
            try {
                var addresses = List.of(InetAddress.getAllByName(host));
                known = CompletableFuture.completedFuture(addresses);
                answer.complete(addresses);
            } catch (UnknownHostException e) {
                answer.completeExceptionally(e);
            }
        }
    }
}
