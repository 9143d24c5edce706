package ringwatch.serve.signin;

import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.Trust;

/**
 * Carries requests to the provider, all within one deadline. The library's own sender bounds neither an answer's size nor
 * the time of one that trickles. It follows no redirect.
 */
public final class ProviderLink implements AutoCloseable {
    private static final int PATIENCE_SECONDS = 8;
    private static final int MAX_ANSWER_BYTES = 512 << 10;
    private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.\\d{1,3}){3}|\\[::1]");

    private final long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    private final HttpClient client;

    ProviderLink(@Nullable String authority) throws GeneralSecurityException {
        var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (authority != null) {
            var tls = SSLContext.getInstance("TLS");
            tls.init(null, new TrustManager[] {Trust.of(authority).manager()}, null);
            builder.sslContext(tls);
        }
        client = builder.build();
    }

    /** Whether nobody on the way can read or change what is sent there. */
    public static boolean isSafe(URI address) {
        var host = address.getHost();
        return host != null
                && ("https".equals(address.getScheme())
                        || ("http".equals(address.getScheme())
                                && LOOPBACK.matcher(host).matches()));
    }

    static URI safe(@Nullable URI address) throws IOException {
        if (address == null || !isSafe(address)) {
            throw new IOException("it names the address " + address + ", where one with https is needed");
        }
        return address;
    }

    String get(@Nullable URI address) throws IOException {
        var answer = send(new HTTPRequest(HTTPRequest.Method.GET, safe(address)));
        if (!answer.indicatesSuccess()) {
            throw new IOException(address + " answers " + answer.getStatusCode());
        }
        return answer.getBody();
    }

    HTTPResponse send(HTTPRequest request) throws IOException {
        var body = request.getBody() == null ? BodyPublishers.noBody() : BodyPublishers.ofString(request.getBody());
        var builder = HttpRequest.newBuilder(safe(request.getURI()))
                .method(request.getMethod().name(), body);
        request.getHeaderMap().forEach((name, values) -> values.forEach(value -> builder.header(name, value)));
        try {
            var answer = client.sendAsync(
                            builder.build(), BodyHandlers.limiting(BodyHandlers.ofString(), MAX_ANSWER_BYTES))
                    .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            var response = new HTTPResponse(answer.statusCode());
            answer.headers().map().forEach((name, values) -> response.setHeader(name, values.toArray(String[]::new)));
            response.setBody(answer.body());
            return response;
        } catch (ExecutionException e) {
            var cause = Objects.requireNonNullElse(e.getCause(), e);
            throw new IOException(Objects.requireNonNullElse(cause.getMessage(), "it takes no connection"), e);
        } catch (TimeoutException | InterruptedException e) {
            throw new IOException("it has not answered in " + PATIENCE_SECONDS + " s", e);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
