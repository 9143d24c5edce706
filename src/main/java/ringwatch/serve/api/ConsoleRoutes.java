package ringwatch.serve.api;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Member;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.serve.Service;
import ringwatch.serve.casework.Pulse;

/** The console's files, which hold no data and need no token, and the two calls that its frame makes. */
final class ConsoleRoutes {
    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(js|css|svg)");
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml");
    private static final Map<String, String> LIBRARIES = Map.of(
            "cytoscape.js", "/META-INF/resources/webjars/cytoscape/3.33.1/dist/cytoscape.esm.min.mjs",
            "uplot.js", "/META-INF/resources/webjars/uplot/1.6.30/dist/uPlot.esm.js",
            "uplot.css", "/META-INF/resources/webjars/uplot/1.6.30/dist/uPlot.min.css");

    /** With trusted types required and no policy allowed, the browser refuses to turn any string into markup. */
    private static final Map<String, String> HEADERS = Map.of(
            "content-security-policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
                    + " require-trusted-types-for 'script'; trusted-types 'none'",
            "x-content-type-options",
            "nosniff",
            "referrer-policy",
            "no-referrer",
            "cache-control",
            "no-cache");

    private final Service service;
    private final ClusterConfig config;
    private final Map<String, Reply> files = new ConcurrentHashMap<>();

    ConsoleRoutes(Service service, ClusterConfig config) {
        this.service = service;
        this.config = config;
    }

    void addTo(Routes routes) {
        routes.add("GET", "/", Access.ANYONE, _ -> file("index.html").now());
        routes.add("GET", "/console/{name}", Access.ANYONE, call -> {
            var name = call.parameter("name");
            if (!FILE_NAME.matcher(name).matches()) {
                throw noFile(name);
            }
            return file(name).now();
        });
        routes.add("GET", "/v1/me", Access.ANY_TOKEN, this::me);
        routes.add("GET", "/v1/overview", Access.ANALYST_AS_LAST_KNOWN, this::overview);
    }

    private Reply file(String name) {
        return files.computeIfAbsent(name, _ -> {
            var path = LIBRARIES.getOrDefault(name, "/ringwatch/console/" + name);
            try (var in = ConsoleRoutes.class.getResourceAsStream(path)) {
                if (in == null) {
                    throw noFile(name);
                }
                var type = Objects.requireNonNull(TYPES.get(name.substring(name.indexOf('.') + 1)));
                return Reply.ok(type, in.readAllBytes()).with(HEADERS);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private CompletionStage<Reply> me(Call call) {
        return Reply.ok(json -> {
                    json.writeStringProperty("name", call.caller().name());
                    json.writeStringProperty("role", Choices.label(call.caller().role()));
                    json.writeStringProperty("currency", config.currency().getCurrencyCode());
                    json.writeStringProperty("cluster", config.id().toString());
                })
                .now();
    }

    /** A node that is out of touch cannot rule out that a token is revoked. It then tells only which nodes are not ready. */
    private CompletionStage<Reply> overview(Call call) {
        var statuses = new HashMap<Integer, NodeStatus>();
        service.peers().forEach(peer -> statuses.put(peer.id(), peer));
        var own = service.status();
        statuses.put(own.id(), own);
        long nowMicros = service.nowMicros();
        boolean isKnown = call.token() != null;
        return call.after(
                service.casework().overview(nowMicros),
                overview -> Reply.ok(json -> {
                    Json.objects(json, "nodes", overview.members(), member -> _ -> {
                        var status = statuses.get(member.id());
                        json.writeNumberProperty("id", member.id());
                        json.writeStringProperty("problem", status == null ? "not heard from" : status.problem());
                        if (isKnown) {
                            details(member, status, own).write(json);
                        }
                    });
                    json.writeNumberProperty("end_second", Pulse.endSecond(nowMicros));
                    Json.objects(json, "seconds", isKnown ? overview.seconds() : List.of(), ConsoleRoutes::second);
                    if (isKnown) {
                        json.writeNumberProperty("owed_checks", overview.owedChecks());
                    }
                }));
    }

    private static Json.Members details(Member member, @Nullable NodeStatus status, NodeStatus own) {
        return json -> {
            json.writeStringProperty("address", member.host() + ":" + member.port());
            json.writeBooleanProperty("leader", own.leader() == member.id());
            if (status != null) {
                json.writeNumberProperty("writer_lag_nanos", status.writerLagNanos());
                json.writeNumberProperty("edges", status.edges());
                json.writeNumberProperty("free_disk_bytes", status.freeDiskBytes());
            }
        };
    }

    private static Json.Members second(Pulse.Second second) {
        return json -> {
            json.writeNumberProperty("epoch_second", second.epochSecond());
            json.writeNumberProperty("approve", second.approve());
            json.writeNumberProperty("review", second.review());
            json.writeNumberProperty("hold", second.hold());
            json.writeNumberProperty("timeouts", second.timeouts());
            json.writeNumberProperty("p50_micros", second.p50Micros());
            json.writeNumberProperty("p99_micros", second.p99Micros());
        };
    }

    private static Problem noFile(String name) {
        return new Problem(404, "name: the console has no file " + BadInput.shown(name));
    }
}
