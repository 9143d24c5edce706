package ringwatch.serve.api;

import java.util.Objects;
import java.util.concurrent.CompletionStage;
import ringwatch.base.config.Blueprint;
import ringwatch.base.config.Sites;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Member;
import ringwatch.base.model.Operation;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.placement.Resize;
import ringwatch.serve.Service;

/** What the {@code nodes} command speaks. */
record MemberRoutes(Service service) {

    void addTo(Routes routes) {
        routes.add(
                "GET",
                "/v1/nodes",
                Access.ADMIN,
                call -> call.read(service.controls().placement(), this::view));
        routes.add("PUT", "/v1/nodes/{id}", Access.ADMIN, call -> resize(call, new Resize.Add(member(call))));
        routes.add("DELETE", "/v1/nodes/{id}", Access.ADMIN, call -> resize(call, new Resize.Remove(id(call))));
        routes.add(
                "PUT",
                "/v1/nodes/{id}/site",
                Access.ADMIN,
                call -> resize(
                        call, new Resize.Locate(id(call), site(Objects.requireNonNullElse(call.query("name"), "")))));
        routes.add("PUT", "/v1/nodes/{id}/lost", Access.ADMIN, this::declareLost);
    }

    private CompletionStage<Reply> declareLost(Call call) {
        int node = id(call);
        if (!service.controls().declareLost(node)) {
            throw new Problem(409, "id: node " + node + " still answers");
        }
        service.controls()
                .noteLoss(
                        new Operation.Loss(node, service.nowMicros()),
                        call.caller().tokenHash());
        var all = service.controls().declaredLost().stream()
                .mapToInt(Integer::intValue)
                .filter(each -> !service.controls().logMayWaitFor(each))
                .sorted()
                .toArray();
        return Reply.ok(json -> {
                    json.writeNumberProperty("lost", node);
                    json.writeName("all_lost").writeArray(all, 0, all.length);
                })
                .now();
    }

    private CompletionStage<Reply> resize(Call call, Resize resize) {
        return call.read(service.controls().resize(resize, call.caller().tokenHash()), placement -> {
            if (resize.isMetBy(placement)) {
                return view(placement);
            }
            throw resize.objection(placement, service.controls().declaredLost())
                    .map(cause -> new Problem(409, "id: " + cause))
                    .orElseGet(() -> Problem.unavailable("another change came first"));
        });
    }

    private Reply view(Placement placement) {
        var lost = service.controls().declaredLost();
        var seated = service.controls().seated();
        if (seated.isEmpty()) {
            throw Problem.unavailable("no member of the log has said yet who holds its seats");
        }
        return Reply.ok(json -> {
            Json.objects(json, "items", placement.members(), member -> item -> {
                item.writeNumberProperty("id", member.id());
                item.writeStringProperty("host", member.host());
                item.writeNumberProperty("port", member.port());
                item.writeStringProperty("site", member.site());
                item.writeBooleanProperty("holds_graph", member.holdsGraph());
                if (member.mirrorOf() != null) {
                    item.writeNumberProperty("mirror_of", member.mirrorOf());
                }
                item.writeBooleanProperty("seated", seated.contains(member.id()));
                item.writeBooleanProperty("leaving", placement.retired().contains(member.id()));
                item.writeBooleanProperty("lost", lost.contains(member.id()));
                item.writeNumberProperty(
                        "shards", placement.shardsOf(member.id()).cardinality());
            });
            json.writeNumberProperty("next_id", placement.nextId());
            json.writeNumberProperty("moving", placement.moving());
        });
    }

    private static Member member(Call call) {
        var host = Objects.requireNonNullElse(call.query("host"), "");
        var port = Objects.requireNonNullElse(call.query("port"), "");
        if (!Blueprint.isHost(host)) {
            throw new BadInput("host", host, Blueprint.HOST_RULE);
        } else if (!port.matches("[1-9][0-9]{0,4}") || Integer.parseInt(port) > Blueprint.LAST_FIRST_PORT) {
            throw new BadInput("port", port, "a number from 1 to " + Blueprint.LAST_FIRST_PORT);
        }
        var site = call.query("site");
        var original = call.query("mirror_of");
        return new Member(
                id(call),
                host,
                Integer.parseInt(port),
                true,
                site == null ? null : site(site),
                original == null ? null : id("mirror_of", original));
    }

    private static String site(String text) {
        return Sites.name(text).orElseThrow(() -> new BadInput("site", text, Sites.NAME_RULE));
    }

    private static int id(Call call) {
        return id("id", call.parameter("id"));
    }

    private static int id(String field, String text) {
        if (!text.matches("[0-9]{1,4}")) {
            throw new BadInput(field, text, "a node's number");
        }
        return Integer.parseInt(text);
    }
}
