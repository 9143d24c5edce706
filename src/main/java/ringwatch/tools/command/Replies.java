package ringwatch.tools.command;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import tools.jackson.databind.JsonNode;

/** Waits for the cluster's answers. Each method throws if the call has failed. */
public final class Replies {
    private static final int PAGE = 1000;

    private Replies() {}

    public static JsonNode jsonOf(CompletableFuture<Reply> reply) {
        return reply.join().orThrow().json();
    }

    /** From the feed's first item, until a page is empty. */
    public static void forEachItem(RingwatchClient client, String feed, Consumer<JsonNode> action) {
        var page = jsonOf(client.page(feed, null, PAGE));
        while (!page.required("items").isEmpty()) {
            page.required("items").forEach(action);
            page = jsonOf(client.page(feed, page.required("next").asString(), PAGE));
        }
    }
}
