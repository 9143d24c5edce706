package ringwatch.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import ringwatch.client.Call;
import ringwatch.client.ClientSettings;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.Printing;
import tools.jackson.databind.JsonNode;

/** The browser brings the provider's answer to a port on loopback, as in RFC 8252. */
@Command(name = "sign-in", description = "Signs you in through your browser, and prints a token for the API.")
final class SignInCommand extends Printing implements Callable<Integer> {
    private static final int PATIENCE_MINUTES = 5;
    private static final Duration RETRY_FOR = Duration.ofSeconds(10);

    @Option(names = "--url", required = true, split = ",", paramLabel = "URL", description = "One node or more.")
    private List<URI> nodes = new ArrayList<>();

    @Option(names = "--authority", paramLabel = "FILE", description = "The cluster's authority.pem.")
    private @Nullable Path authority;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The provider must allow the redirect to http://127.0.0.1:PORT/. Default: 7399.")
    private int port = 7399;

    @Override
    public Integer call() throws IOException {
        var settings = new ClientSettings(nodes, "none", Optional.ofNullable(authority)).withRetryFor(RETRY_FOR);
        var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), 0);
        try (var client = new RingwatchClient(settings)) {
            var redirect = "?redirect_uri="
                    + Call.encode("http://127.0.0.1:" + server.getAddress().getPort() + "/");
            var begun =
                    client.call(post("/v1/sign-in" + redirect)).join().orThrow().json();
            var token = begun.required("token").asString();
            var finish = post("/v1/session" + redirect + "&code=" + Call.encode(codeFor(begun, server)));
            var session = client.call(finish.as(token)).join().orThrow().json();
            err().printf(
                            "Signed in as the %s %s, until %s%n",
                            session.required("role").asString(),
                            session.required("name").asString(),
                            session.required("expires_at").asString());
            out().println(token);
            return 0;
        } finally {
            server.stop(0);
        }
    }

    private String codeFor(JsonNode begun, HttpServer server) {
        var state = List.of(begun.required("state").asString());
        var answer = new CompletableFuture<Map<String, List<String>>>();
        server.createContext("/", exchange -> {
            var query = new QueryStringDecoder(exchange.getRequestURI()).parameters();
            boolean isOurs = state.equals(query.get("state"));
            reply(exchange, isOurs ? "Go back to your terminal." : "This is no answer to the sign-in that waits.");
            if (isOurs) {
                answer.complete(query);
            }
        });
        server.start();
        err().println("Open this in a browser on this machine:\n"
                + begun.required("url").asString());
        var late = Map.of("error", List.of("no answer came in " + PATIENCE_MINUTES + " minutes"));
        var query = answer.completeOnTimeout(late, PATIENCE_MINUTES, TimeUnit.MINUTES)
                .join();
        return query.getOrDefault("code", List.of()).stream()
                .findFirst()
                .orElseThrow(() -> new Failure(
                        "You are not signed in: " + String.join(" ", query.getOrDefault("error", List.of()))));
    }

    /** The page has an icon of its own, or the browser would ask for one after this command has ended. */
    private static void reply(HttpExchange exchange, String text) throws IOException {
        try (exchange) {
            var bytes = ("<!doctype html><title>Ringwatch</title><link rel=icon href=data:,>" + text).getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/html; charset=utf-8");
            exchange.sendResponseHeaders(200, bytes.length);
            exchange.getResponseBody().write(bytes);
        }
    }

    private static Call post(String path) {
        return Call.post(path, Call.JSON, new byte[0]).asRepeatable();
    }
}
