package ringwatch.tools.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import ringwatch.client.Call;
import ringwatch.tools.command.OnCluster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "retention",
        description = "Shows how long edges and records are kept, or changes it. What is forgotten never returns.")
final class RetentionCommand extends OnCluster implements Runnable {
    private static final String PATH = "/v1/retention";
    private static final String FOREVER = "forever";

    @Option(
            names = "--edges",
            paramLabel = "TIME",
            description = "How long a transfer stays in the graph: forever, or an ISO 8601 duration such as P30D.")
    private @Nullable String edges;

    @Option(
            names = "--records",
            paramLabel = "TIME",
            description = "How long its id, row and alerts are kept. It also limits --edges.")
    private @Nullable String records;

    @Option(
            names = "--shortest-edges",
            paramLabel = "TIME",
            description = "Lets a nearly full cluster forget edges down to this age before it refuses. Default: off.")
    private @Nullable String shortestEdges;

    @Option(
            names = "--history-by-time",
            arity = "1",
            paramLabel = "true|false",
            description = "Lets imported transfers leave the graph by their own times. Default: false.")
    private @Nullable Boolean historyByTime;

    @Option(names = "--confirm", description = "Needed for a change that forgets something at once.")
    private boolean confirm;

    @Override
    public void run() {
        var change = JsonMapper.shared().createObjectNode();
        put(change, "edges", edges);
        put(change, "records", records);
        put(change, "shortest_edges", "off".equals(shortestEdges) ? FOREVER : shortestEdges);
        if (historyByTime != null) {
            change.put("history_by_time", historyByTime);
        }
        try (var client = dir.connect()) {
            var shown = client.get(PATH).join().orThrow();
            if (!change.isEmpty()) {
                var body = JsonMapper.shared().writeValueAsBytes(change.put("confirm", confirm));
                shown = client.call(Call.post(PATH, Call.JSON, body).after(shown))
                        .join()
                        .orThrow();
            }
            if (shown.json().has("approval")) {
                out().println("Nothing is changed yet: it waits for a second approval, as "
                        + shown.json().required("id").asString());
                return;
            }
            print(shown.json(), "edges");
            print(shown.json(), "records");
            printFloor(shown.json());
            if (shown.json().path("history_by_time").asBoolean(false)) {
                out().println("Imported transfers leave the graph by their own times");
            }
        }
    }

    private void printFloor(JsonNode shown) {
        var floor = shown.path("shortest_edges").stringValue("");
        long through = shown.path("edges_forgotten_early_through").asLong(0);
        if (!floor.isEmpty()) {
            out().println("When it is nearly full, the cluster forgets edges down to " + floor);
        }
        if (through > 0) {
            out().println("For want of room, edges were forgotten early through position " + through);
        }
    }

    private static void put(ObjectNode change, String field, @Nullable String time) {
        if (time != null) {
            change.put(field, time.equals(FOREVER) ? null : time);
        }
    }

    private void print(JsonNode shown, String what) {
        long through = shown.required(what + "_forgotten_through").asLong();
        out().printf(
                        "%-8s %s; %s%n",
                        what + ":",
                        shown.required(what).stringValue(FOREVER),
                        through == 0 ? "none forgotten" : "forgotten through position " + through);
    }
}
