package ringwatch.serve.api;

import java.util.concurrent.CompletionStage;
import ringwatch.cluster.mesh.Releases;
import ringwatch.serve.Service;

/** What the {@code upgrade} command speaks. */
final class UpgradeRoutes {
    private final Service service;

    UpgradeRoutes(Service service) {
        this.service = service;
    }

    void addTo(Routes routes) {
        routes.add(
                "GET",
                "/v1/upgrade",
                Access.ADMIN,
                call -> call.read(service.controls().releases(), UpgradeRoutes::view));
        routes.add("POST", "/v1/upgrade/finish", Access.ADMIN, this::finish);
    }

    private CompletionStage<Reply> finish(Call call) {
        return call.read(service.controls().raiseFormat(), releases -> {
            if (releases.format() < releases.newestFormat()) {
                throw releases.objectionTo(releases.newestFormat())
                        .map(objection -> new Problem(409, objection))
                        .orElseGet(Problem::unknown);
            }
            return view(releases);
        });
    }

    private static Reply view(Releases releases) {
        return Reply.ok(json -> {
            json.writeNumberProperty("format", releases.format());
            json.writeNumberProperty("newest_format", releases.newestFormat());
            if (releases.format() < releases.newestFormat()) {
                releases.objectionTo(releases.newestFormat())
                        .ifPresent(objection -> json.writeStringProperty("objection", objection));
            }
            Json.objects(json, "nodes", releases.nodes(), node -> item -> {
                item.writeNumberProperty("id", node.id());
                if (node.version() != null) {
                    item.writeStringProperty("version", node.version());
                    item.writeNumberProperty("newest_format", node.newestFormat());
                }
            });
        });
    }
}
