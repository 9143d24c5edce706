package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.http.HttpMethod;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Invariant;

/**
 * Every call, with who may make it. Filled before the server starts, and only read after. Paths are matched as they
 * were sent and never tidied, because {@code ..} and {@code a//b} are good ids.
 */
final class Routes {
    /** Answers a call. It must not block, and may throw {@link BadInput} or {@link Problem}, at once or later. */
    @FunctionalInterface
    interface Handler {
        CompletionStage<Reply> handle(Call call);
    }

    /** A segment of the template in braces, as in {@code /v1/cases/{id}}, stands for any one segment. */
    record Route(String method, String template, List<String> segments, Access access, Schema schema, Handler handler) {
        boolean matches(String[] path) {
            boolean matches = path.length == segments.size();
            for (int i = 0; matches && i < path.length; i++) {
                matches = segments.get(i).startsWith("{")
                        ? !path[i].isEmpty()
                        : segments.get(i).equals(path[i]);
            }
            return matches;
        }

        String parameter(String name, String path) {
            var segment = split(path)[segments.indexOf("{" + name + "}")];
            try {
                // In a path, unlike a form, a plus is a plus.
                var bytes = URLDecoder.decode(segment.replace("+", "%2B"), ISO_8859_1)
                        .getBytes(ISO_8859_1);
                return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
            } catch (IllegalArgumentException | CharacterCodingException _) {
                throw new BadInput(name, segment, "percent-encoded UTF-8");
            }
        }
    }

    private final List<Route> all = new ArrayList<>();
    private final Map<String, Map<String, Route>> byMethodAndTemplate = new HashMap<>();

    void add(String method, String template, Access access, Handler handler) {
        var schema = Schema.of(method, template);
        Handler checked = call -> {
            requireKnownNames(schema, call);
            return handler.handle(call);
        };
        var route = new Route(method, template, List.of(split(template)), access, schema, checked);
        all.add(route);
        var earlier = byMethodAndTemplate
                .computeIfAbsent(method, _ -> new HashMap<>())
                .put(template, route);
        Invariant.check(earlier == null, "one route for " + method + " " + template);
    }

    /** Puts something around the handlers of routes that are there already. */
    void wrap(String method, List<String> templates, UnaryOperator<Handler> around) {
        var ofMethod = Objects.requireNonNull(byMethodAndTemplate.get(method));
        for (var template : templates) {
            var route = Objects.requireNonNull(ofMethod.remove(template), template);
            all.remove(route);
            add(method, template, route.access(), around.apply(route.handler()));
        }
    }

    /** A handler would pass over a parameter that it does not read, and over all that is in a body if it reads none. */
    private static void requireKnownNames(Schema schema, Call call) {
        schema.query().require(call);
        if (!schema.takesBody() && !call.body().isEmpty()) {
            var _ = call.json();
        }
    }

    List<Route> all() {
        return List.copyOf(all);
    }

    /** HEAD is served as GET, until the reply is written. */
    static boolean isRead(HttpMethod method) {
        return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
    }

    /** Throws the 404 or 405 if there is none. */
    Route find(String method, String path) {
        var exact = byMethodAndTemplate.getOrDefault(method, Map.of()).get(path);
        if (exact != null) {
            return exact;
        }
        var segments = split(path);
        var atPath = all.stream().filter(route -> route.matches(segments)).toList();
        return atPath.stream()
                .filter(route -> route.method().equals(method))
                .findFirst()
                .orElseThrow(() -> noRoute(method, path, atPath));
    }

    private static Problem noRoute(String method, String path, List<Route> atPath) {
        if (atPath.isEmpty()) {
            return new Problem(404, "path: no call at " + BadInput.shown(path) + "; /openapi.json lists them all");
        }
        var allowed = atPath.stream()
                .map(route -> route.method().replace("GET", "GET, HEAD"))
                .collect(Collectors.joining(", "));
        return new Problem(
                405, "method: got " + BadInput.shown(method) + ", expected " + allowed, Map.of("allow", allowed));
    }

    private static String[] split(String path) {
        return path.split("/", -1);
    }
}
