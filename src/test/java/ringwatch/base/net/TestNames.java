package ringwatch.base.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The name server of the names that tests make up. The JVM finds it as a service, and all other names go their usual way. */
public final class TestNames extends InetAddressResolverProvider {
    private static final Map<String, Name> NAMES = new ConcurrentHashMap<>();

    public static final class Name implements AutoCloseable {
        public final String host = "n" + UUID.randomUUID() + ".test";
        public final AtomicInteger questions = new AtomicInteger();
        private volatile CompletableFuture<Optional<InetAddress>> answer = new CompletableFuture<>();

        /** Questions hang, until the test says otherwise. */
        public Name() {
            NAMES.put(host, this);
        }

        public void pointAt(InetAddress address) {
            answerWith(Optional.of(address));
        }

        public void fail() {
            answerWith(Optional.empty());
        }

        private void answerWith(Optional<InetAddress> address) {
            answer.complete(address);
            answer = CompletableFuture.completedFuture(address);
        }

        @Override
        public void close() {
            fail();
        }
    }

    @Override
    public InetAddressResolver get(Configuration configuration) {
        var usual = configuration.builtinResolver();
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                var name = NAMES.get(host);
                if (name == null) {
                    return usual.lookupByName(host, policy);
                }
                var answer = name.answer;
                name.questions.incrementAndGet();
                return Stream.of(answer.join().orElseThrow(() -> new UnknownHostException(host)));
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return usual.lookupByAddress(address);
            }
        };
    }

    @Override
    public String name() {
        return "tests";
    }
}
