package ringwatch.tools.cli;

import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.ClusterFolder;
import ringwatch.client.Call;
import ringwatch.client.CallFailed;
import ringwatch.client.ClientSettings;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.NodeReport;
import tools.jackson.databind.JsonNode;

/** Tells every other node that some are gone for good. Each is told by itself, since the log may be waiting for just that. */
record LossDeclaration(ClusterFolder folder, List<NodeReport> nodes, List<Integer> lost) {
    private static final Duration RETRY_FOR = Duration.ofSeconds(10);

    /** A node takes another to answer for two seconds after its last word, so one that has just died is refused at first. */
    private static final int TRIES_WHILE_HEARD = 8;

    private static final Duration PAUSE = Duration.ofMillis(500);

    /** Fails unless each node was told, or has been declared lost itself. */
    void make(PrintWriter out) {
        lost.forEach(this::requireDown);
        if (nodes.stream().allMatch(node -> node.pid() == null)) {
            throw new Failure("No node answers. Start those that are left first, since each must be told");
        }
        var lostAt = new TreeMap<Integer, Set<Integer>>();
        var untold = new TreeMap<Integer, String>();
        for (var node : nodes) {
            if (node.pid() == null) {
                untold.put(node.id(), String.valueOf(node.problem()));
                continue;
            }
            try {
                lostAt.put(node.id(), tell(node));
            } catch (CompletionException _) {
                untold.put(node.id(), "no answer");
            }
        }
        if (!lostAt.isEmpty()) {
            lost.forEach(id -> out.println("Nodes " + lostAt.keySet() + " no longer wait for node " + id));
            untold.keySet().removeIf(id -> lostAt.values().stream().allMatch(known -> known.contains(id)));
        }
        lost.forEach(untold::remove);
        requireNone(untold);
        awaitEmptySeats(out);
    }

    /** Until then a later start would wait for them again. For the last four seats that stays so. */
    private void awaitEmptySeats(PrintWriter out) {
        var running = nodes.stream()
                .filter(node -> node.pid() != null)
                .map(node -> URI.create(node.url()))
                .toList();
        try (var client =
                new RingwatchClient(ClientSettings.of(folder).withNodes(running).withRetryFor(RETRY_FOR))) {
            for (long end = System.nanoTime() + RETRY_FOR.toNanos();
                    System.nanoTime() - end < 0;
                    LockSupport.parkNanos(PAUSE.toNanos())) {
                var seated = read(client, "/v1/nodes")
                        .path("items")
                        .valueStream()
                        .filter(item -> item.path("seated").asBoolean())
                        .map(item -> item.path("id").asInt())
                        .toList();
                if (seated.stream().noneMatch(lost::contains) || seated.size() <= ClusterConfig.FEWEST_SEATS) {
                    return;
                }
            }
        } catch (CompletionException | CallFailed _) {
            // The declaration stands, though the log is not back yet.
        }
        out.println("The log has yet to empty their seats. `nodes list` shows when it has");
    }

    private static JsonNode read(RingwatchClient client, String path) {
        return client.call(Call.get(path)).join().orThrow().json();
    }

    /** Returns all that the node now holds for lost. One that still hears a lost node refuses, which ends the command. */
    private Set<Integer> tell(NodeReport node) {
        var settings = ClientSettings.of(folder)
                .withNodes(List.of(URI.create(node.url())))
                .withRetryFor(RETRY_FOR);
        var known = new HashSet<Integer>();
        try (var client = new RingwatchClient(settings)) {
            for (int id : lost) {
                var reply = declare(client, id);
                reply.orThrow().json().path("all_lost").forEach(each -> known.add(each.asInt()));
            }
        }
        return known;
    }

    private static Reply declare(RingwatchClient client, int id) {
        for (int tries = 1; ; tries++) {
            var reply = client.call(Call.put("/v1/nodes/" + id + "/lost", Call.JSON, new byte[0]))
                    .join();
            if (reply.status() != HttpURLConnection.HTTP_CONFLICT || tries == TRIES_WHILE_HEARD) {
                return reply;
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    private static void requireNone(Map<Integer, String> untold) {
        if (!untold.isEmpty()) {
            var causes = new ArrayList<String>();
            untold.forEach((id, cause) -> causes.add("Node " + id + " was not told: " + cause + ". "));
            throw new Failure(String.join("", causes)
                    + "Start each and run this again, or declare it lost too if it is gone for good");
        }
    }

    private void requireDown(int id) {
        var report = nodes.stream()
                .filter(node -> node.id() == id)
                .findAny()
                .orElseThrow(() -> new Failure("There is no node " + id));
        if (report.pid() != null) {
            throw new Failure(
                    "Node " + id + " is still running. Only a node that is gone for good can be declared lost");
        }
    }
}
