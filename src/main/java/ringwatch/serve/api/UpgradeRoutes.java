package ringwatch.serve.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Rules;
import ringwatch.base.model.SenderView;
import ringwatch.cluster.mesh.Releases;
import ringwatch.serve.ChangeRequest;
import ringwatch.serve.Service;

/** What the {@code upgrade} command speaks. */
record UpgradeRoutes(Service service) {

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
                })
                .thenCompose(reply -> saveFieldNames(call).thenApply(_ -> reply));
    }

    /** Every node goes on by its own file until this is saved, so it may come late, and may be tried again. */
    private CompletionStage<?> saveFieldNames(Call call) {
        var names = service.fieldNames();
        if (names.position() > 0 || !names.fromFile()) {
            return CompletableFuture.completedFuture(true);
        }
        var change = new Event.RulesChanged(Rules.DEFAULT.with(List.of(names)), List.of());
        return ChangeRequest.save(
                        service, List.of(change), call.author(), Precondition.NONE, SenderView.NONE, call.executor())
                .thenAccept(result -> {
                    if (result.fates().getFirst() instanceof ChangeRequest.Fate.Failed(var receipt)) {
                        throw OutcomeViews.failure(receipt);
                    }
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
