package ringwatch.base.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.List;
import java.util.Map;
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
        private volatile CompletableFuture<List<InetAddress>> answer = new CompletableFuture<>();

        /** Questions hang, until the test says otherwise. */
        public Name() {
            NAMES.put(host, this);
        }

        public void pointAt(InetAddress... addresses) {
            answerWith(List.of(addresses));
        }

        public void fail() {
            answerWith(List.of());
        }

        private void answerWith(List<InetAddress> addresses) {
            answer.complete(addresses);
            answer = CompletableFuture.completedFuture(addresses);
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
                if (answer.join().isEmpty()) {
                    throw new UnknownHostException(host);
                }
                var named = Stream.<InetAddress>builder();
                for (var address : answer.join()) {
                    named.add(InetAddress.getByAddress(host, address.getAddress()));
                }
                return named.build();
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
