package ringwatch.api;

import java.util.concurrent.CompletionStage;
import ringwatch.input.BadInput;
import ringwatch.node.Service;

/** What the {@code nodes} command speaks. */
final class MemberRoutes {
    private final Service service;

    MemberRoutes(Service service) {
        this.service = service;
    }

    void addTo(Routes routes) {
        routes.add("PUT", "/v1/nodes/{id}/lost", Access.ADMIN, this::declareLost);
    }

    private CompletionStage<Reply> declareLost(Call call) {
        int node = id(call);
        if (!service.controls().declareLost(node)) {
            throw new Problem(409, "id: node " + node + " still answers");
        }
        return Reply.ok(json -> json.writeNumberProperty("lost", node)).now();
    }

    private static int id(Call call) {
        var text = call.parameter("id");
        if (!text.matches("[0-9]{1,4}")) {
            throw new BadInput("id", text, "a node's number");
        }
        return Integer.parseInt(text);
    }
}
