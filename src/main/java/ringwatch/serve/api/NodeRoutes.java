package ringwatch.serve.api;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Grant;
import ringwatch.cluster.mesh.NodeStatus;
import ringwatch.serve.Service;
import tools.jackson.core.JsonGenerator;

/** What one node says of itself. All of it is answered from the node alone, so it works while the cluster does not. */
record NodeRoutes(Service service, ClusterConfig config, Scrapes scrapes) {
    static final String METRICS = "/metrics";

    void addTo(Routes routes) {
        var alive = Reply.ok(json -> json.writeBooleanProperty("alive", true));
        var description = Reply.ok(Reply.JSON, resource("openapi.json"));
        routes.add("GET", "/healthz", Access.ANYONE, _ -> alive.now());
        routes.add("GET", "/readyz", Access.ANYONE, call -> readiness(call).now());
        routes.add("GET", METRICS, Access.ANYONE, scrapes);
        routes.add("GET", "/openapi.json", Access.ANYONE, _ -> description.now());
        routes.add(
                "GET",
                "/v1/status",
                Access.ANY_TOKEN,
                call -> status(call.caller()).now());
    }

    /** A full cluster serves no bank, but a load balancer must still lead people to it. */
    private Reply readiness(Call call) {
        var own = service.statusForClients();
        var status = service.fullness()
                .filter(_ -> own.ready() && !"reads".equals(call.query("for")))
                .map(own::withProblem)
                .orElse(own);
        return status.ready()
                ? Reply.ok(json -> json.writeBooleanProperty("ready", true))
                : Problem.unavailable(status.problem()).reply();
    }

    private Reply status(Grant caller) {
        return Reply.ok(json -> {
            var status = service.statusForClients();
            view(status, caller).write(json);
            var toFetch = service.placement().shardsOf(status.id());
            Arrays.stream(status.wholeShards()).forEach(toFetch::clear);
            json.writeNumberProperty("shards_to_fetch", toFetch.cardinality());
            json.writeBooleanProperty("leaving", service.placement().retired().contains(status.id()));
            service.placement().members().stream()
                    .filter(member -> member.id() == status.id())
                    .forEach(member -> json.writeStringProperty("site", member.site()));
            json.writeNumberProperty("pid", ProcessHandle.current().pid());
            json.writeStringProperty("currency", config.currency().getCurrencyCode());
            json.writeStringProperty("zone", config.zone().getId());
            var outlook = service.outlook();
            json.writeNumberProperty("free_memory_bytes", outlook.freeMemoryBytes());
            hours(json, "disk_hours_left", outlook.hoursToFullDisk());
            hours(json, "memory_hours_left", outlook.hoursToFullMemory());
            hours(json, "memory_hours_until_cold", outlook.hoursToColdEdges());
            if (caller.role() == Grant.Role.ADMIN) {
                Json.strings(json, "notes", service.notes(), note -> note);
            }
            Json.objects(json, "peers", service.peers(), peer -> view(peer, caller));
        });
    }

    private static void hours(JsonGenerator json, String name, double hours) {
        if (Double.isFinite(hours)) {
            json.writeNumberProperty(name, Math.rint(10 * hours) / 10);
        }
    }

    private static Json.Members view(NodeStatus status, Grant caller) {
        var hardChecks = status.hardChecks().stream()
                .filter(hard ->
                        caller.role() != Grant.Role.BANK || hard.sender().equals(caller.name()))
                .toList();
        return json -> {
            json.writeNumberProperty("id", status.id());
            json.writeStringProperty("version", status.version());
            json.writeBooleanProperty("ready", status.ready());
            json.writeStringProperty("problem", status.problem());
            json.writeNumberProperty("term", status.term());
            json.writeNumberProperty("leader", status.leader());
            json.writeBooleanProperty("seated", status.seated());
            json.writeNumberProperty("edges", status.edges());
            json.writeNumberProperty("announced_through", status.announcedThrough());
            json.writeNumberProperty("written_index", status.writtenIndex());
            json.writeNumberProperty("writer_lag_nanos", status.writerLagNanos());
            json.writeNumberProperty("checkpoint_index", status.checkpointIndex());
            Json.numbers(json, "whole_shards", status.wholeShards());
            Json.numbers(json, "durable_shards", status.durableShards());
            json.writeNumberProperty("free_disk_bytes", status.freeDiskBytes());
            Json.objects(json, "hard_checks", hardChecks, hard -> row -> {
                row.writeStringProperty("sender", hard.sender());
                row.writeNumberProperty("count", hard.count());
                row.writeBooleanProperty("over_quota", hard.overQuota());
            });
        };
    }

    private static byte[] resource(String name) {
        try (var in = Objects.requireNonNull(NodeRoutes.class.getResourceAsStream(name), name)) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
