package ringwatch.tools.export;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Serves the feeds as a node does, from lists that a test fills, forgets and rolls back. */
final class CannedCluster implements AutoCloseable {
    /** In place of a case. */
    static final String WEAK = "none";

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    /** Each transfer has a decision and an alert, in this case. */
    private final List<String> cases = new ArrayList<>();

    private final List<String> ids = new ArrayList<>();
    private final List<String> resolved = new ArrayList<>();
    private final List<Integer> settledAt = new ArrayList<>();
    private int made;
    private int opened;
    private int forgotten;
    private String afterPosition = "";

    CannedCluster() throws IOException {
        server.createContext("/", this::answer);
        server.start();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    synchronized void alert(String caseId, int count) {
        for (int i = 0; i < count; i++) {
            ids.add("T" + ++made);
            cases.add(caseId);
        }
    }

    synchronized void openCases(int count) {
        opened += count;
    }

    /** A restore's mark, or a third part. Cursors whose position is followed by anything else are refused. */
    synchronized void endCursorsOfCasesWith(String text) {
        afterPosition = text;
    }

    synchronized void resolve() {
        resolved.add("R" + ++made);
    }

    synchronized void settle() {
        settledAt.add(++made);
    }

    synchronized void forgetThrough(int count) {
        forgotten = count;
    }

    synchronized void restore(int transfers, int resolutions) {
        ids.subList(transfers, ids.size()).clear();
        cases.subList(transfers, cases.size()).clear();
        resolved.subList(resolutions, resolved.size()).clear();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private synchronized void answer(HttpExchange exchange) throws IOException {
        var query = new HashMap<String, String>();
        Stream.of(Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "")
                        .split("&"))
                .map(pair -> pair.split("="))
                .filter(pair -> pair.length == 2)
                .forEach(pair -> query.put(pair[0], pair[1]));
        var name = exchange.getRequestURI().getPath().substring("/v1/".length());
        var body = switch (name) {
            case "totals" -> Map.of("decisions", ids.size(), "alerts", ids.size());
            case "retention" ->
                Map.of(
                        "decisions_forgotten",
                        forgotten,
                        "alerts_forgotten",
                        forgotten,
                        "records_forgotten_through",
                        forgotten);
            case "outcomes" -> outcomesAfter(Integer.parseInt(query.getOrDefault("after", "0")));
            default -> page(name, query);
        };
        var bytes = JsonMapper.shared().writeValueAsBytes(body);
        exchange.sendResponseHeaders(body.get("status") instanceof Integer status ? status : 200, bytes.length);
        try (exchange) {
            exchange.getResponseBody().write(bytes);
        }
    }

    private Map<String, ?> outcomesAfter(int after) {
        var items = settledAt.stream()
                .filter(position -> position > after)
                .map(position -> Map.of("id", "O" + position, "transfer", "T", "position", position, "at", ""));
        return Map.of("items", items.toList(), "next", Integer.toString(made));
    }

    private Map<String, ?> page(String name, Map<String, String> query) {
        var all = name.equals("resolutions") ? resolved : name.equals("cases") ? cases : ids;
        int gone = name.equals("resolutions") ? 0 : forgotten;
        var both = CaseCursor.parse(query.getOrDefault("after", "0"));
        if (both.opened() > 0 && !both.rest().equals(both.opened() + afterPosition)) {
            return Map.of("status", 400);
        }
        var cursor = both.alerts();
        int after = Integer.parseInt(cursor);
        if (after > all.size() || (after < gone && !cursor.equals("0"))) {
            return Map.of("status", after > all.size() ? 400 : 410);
        }
        int next = Math.max(after, gone);
        int end = query.containsKey("through") ? Integer.parseInt(query.get("through")) : all.size();
        var met = new HashSet<>(all.subList(gone, next));
        var items = new ArrayList<Map<String, ?>>();
        while (next < end && items.size() < Integer.parseInt(query.get("limit"))) {
            var id = all.get(next++);
            if (met.add(id)) {
                items.add(Map.of(
                        "id",
                        id,
                        "strength",
                        all.equals(ids) && cases.get(next - 1).equals(WEAK) ? "weak" : "strong",
                        "position",
                        next,
                        "at",
                        "",
                        "decided_at",
                        "",
                        "made_at",
                        "",
                        "opened_at",
                        ""));
            }
        }
        long lastOpened = both.opened();
        while ("true".equals(query.get("opened"))
                && lastOpened < opened
                && items.size() < Integer.parseInt(query.get("limit"))) {
            items.add(Map.of("id", "weak-" + ++lastOpened, "opened_at", ""));
        }
        var rest = lastOpened == 0 ? "" : lastOpened + afterPosition;
        return Map.of("items", items, "next", new CaseCursor(next == 0 ? "00" : Integer.toString(next), rest).text());
    }
}
