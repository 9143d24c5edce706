package ringwatch.base.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocketFactory;

/** Lets an {@code HttpsURLConnection}, which dials only a name's first address, reach whichever answers. */
public final class EveryAddress extends SSLSocketFactory {
    private final SSLSocketFactory tls;

    public EveryAddress(SSLSocketFactory tls) {
        this.tls = tls;
    }

    /** A plain one, which the connection then hands back to be secured under the host's name. */
    @Override
    public Socket createSocket() {
        return new Socket() {
            @Override
            public void connect(SocketAddress named, int limitMillis) throws IOException {
                super.connect(firstToAnswer((InetSocketAddress) named, limitMillis), limitMillis);
            }
        };
    }

    private static InetSocketAddress firstToAnswer(InetSocketAddress named, int limitMillis) throws IOException {
        var all = InetAddress.getAllByName(named.getHostString());
        if (all.length == 1) {
            return named;
        }
        var first = new CompletableFuture<InetSocketAddress>();
        var open = new AtomicInteger(all.length);
        for (var address : all) {
            Thread.ofPlatform().daemon().start(() -> {
                var tried = new InetSocketAddress(address, named.getPort());
                try (var probe = new Socket()) {
                    probe.connect(tried, limitMillis);
                    first.complete(tried);
                } catch (IOException _) {
                    if (open.decrementAndGet() == 0) {
                        first.complete(named);
                    }
                }
            });
        }
        return first.join();
    }

    @Override
    public Socket createSocket(Socket plain, String host, int port, boolean closesIt) throws IOException {
        return tls.createSocket(plain, host, port, closesIt);
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return tls.createSocket(host, port);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress from, int fromPort) throws IOException {
        return tls.createSocket(host, port, from, fromPort);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        return tls.createSocket(host, port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort) throws IOException {
        return tls.createSocket(host, port, from, fromPort);
    }

    @Override
    public String[] getDefaultCipherSuites() {
        return tls.getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
        return tls.getSupportedCipherSuites();
    }
}
