package ringwatch.tools.audit;

import io.vertx.core.http.HttpServerRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Evidence;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The sound records of a tiny cluster, open to doctoring: T3 closes a ring, T4 is near a mule and T5 ends a chain. */
final class CannedRecords {
    private static final JsonMapper JSON = JsonMapper.shared();

    final List<ObjectNode> rows = new ArrayList<>();
    final List<ObjectNode> alerts = new ArrayList<>();
    final List<ObjectNode> cases = new ArrayList<>();
    final List<ObjectNode> resolutions = new ArrayList<>();
    final Map<String, ObjectNode> transfers = new HashMap<>();
    final ObjectNode totals =
            JSON.valueToTree(Map.of("live_transfers", 5, "decisions", 5, "alerts", 3, "owed_checks", 0));
    List<ObjectNode> rowsOfLastNode = rows;
    long announcedThrough = 5;
    long forgottenThrough;
    final ObjectNode rules = JSON.createObjectNode().put("version", 0).putNull("ring_window");
    final Map<String, ObjectNode> pastRules = new HashMap<>();

    /** What a backtest finds, by position. */
    final Map<Integer, String> holding = new HashMap<>(Map.of(3, "ring", 4, "near_mule", 5, "high_risk_flow"));

    CannedRecords() {
        transfer(1, "A", "B", "100.00", "approve");
        transfer(2, "B", "C", "90.00", "approve");
        transfer(3, "C", "A", "72.00", "hold", "ring");
        transfer(4, "M", "D", "50.00", "review", "near_mule");
        transfer(5, "D", "K", "45.00", "review", "timeout");
        alerts(List.of("A", "B", "C"));
    }

    void alerts(List<String> ring) {
        alert("T3", Reason.RING, List.of("T1", "T2", "T3"), ring, List.of());
        alert("T4", Reason.NEAR_MULE, List.of("T4"), List.of("D", "M", "X"), List.of("phone:123"));
        alert("T5", Reason.HIGH_RISK_FLOW, List.of("T4", "T5"), List.of("M", "D", "K"), List.of());
    }

    void report(String transfer, List<String> accounts, long announcedThen) {
        alert(transfer, Reason.REPORT, List.of(transfer), accounts, List.of());
        alerts.getLast().put("announced_through", announcedThen);
        totals.put("alerts", alerts.size());
    }

    void answer(HttpServerRequest request, int node) {
        if (request.path().equals("/v1/backtest")) {
            var _ = request.body().onSuccess(step -> request.response().end(backtest(JSON.readTree(step.getBytes()))));
            return;
        }
        Object body = switch (request.path()) {
            case "/v1/rules" -> pastRules.getOrDefault(request.getParam("version", ""), rules);
            case "/readyz", "/healthz" -> "ok";
            case "/v1/totals" -> totals;
            case "/v1/retention" ->
                JSON.createObjectNode()
                        .putNull("records")
                        .put("edges_forgotten_through", forgottenThrough)
                        .put("decisions_forgotten", 0)
                        .put("alerts_forgotten", 0)
                        .put("records_forgotten_through", forgottenThrough);
            case "/v1/committed" -> Map.of("announced_through", announcedThrough);
            case "/v1/decisions" -> page(request, node == 4 ? rowsOfLastNode : rows);
            case "/v1/alerts" -> page(request, alerts);
            case "/v1/resolutions" -> page(request, resolutions);
            case "/v1/cases" -> page(request, cases);
            case String path
            when path.startsWith("/v1/cases/") ->
                cases.stream()
                        .filter(it -> path.endsWith(it.required("id").asString()))
                        .findFirst()
                        .orElse(null);
            default -> transfers.get(request.path().substring("/v1/transfers/".length()));
        };
        request.response().setStatusCode(body == null ? 404 : 200).end(JSON.writeValueAsString(body));
    }

    void releaseLate(int position) {
        resolutions.add(JSON.createObjectNode()
                .put("id", "T" + position)
                .put("transfer_position", position)
                .put("by", "late_check"));
    }

    /** Approved at so many seconds after the others. */
    void approveAt(int second) {
        transfer(rows.size() + 1, "P" + second, "Q" + second, "1.00", "approve");
        Stream.of(rows.getLast(), transfers.get("T" + rows.size())).forEach(row -> row.put("decided_at", at(second)));
        totals.put("live_transfers", rows.size()).put("decisions", rows.size());
    }

    static String at(int second) {
        return Instant.parse("2027-01-05T11:00:00Z").plusSeconds(second).toString();
    }

    /** It has time for two positions of a step. */
    private String backtest(JsonNode step) {
        var positions =
                step.required("positions").valueStream().map(JsonNode::asInt).toList();
        var items = positions.stream().limit(2).map(position -> {
            var findings = Stream.ofNullable(holding.get(position)).map(kind -> Map.of("kind", kind));
            return Map.of("position", position, "tried", Map.of("finished", true, "findings", findings.toList()));
        });
        return JSON.writeValueAsString(Map.of(
                "items", items.toList(), "left", positions.stream().skip(2).toList()));
    }

    /** Pages are short, so that paging is tested too. */
    private static Object page(HttpServerRequest request, List<ObjectNode> feed) {
        int after = Integer.parseInt(request.getParam("after", "0"));
        int next = Math.min(feed.size(), after + Math.min(2, Integer.parseInt(request.getParam("limit"))));
        return Map.of("items", feed.subList(after, next), "next", Integer.toString(next));
    }

    private void transfer(int position, String payer, String payee, String amount, String decision, String... reasons) {
        ObjectNode row = JSON.valueToTree(Map.of(
                "id",
                "T" + position,
                "position",
                position,
                "decision",
                decision,
                "reasons",
                reasons,
                "weak_reasons",
                List.of()));
        rows.add(row.put("decided_at", at(0)).put("rules_version", 0));
        transfers.put(
                "T" + position,
                row.deepCopy()
                        .put("payer", payer)
                        .put("payee", payee)
                        .put("amount", amount)
                        .put("time", at(position - 3600)));
    }

    private void alert(String transfer, Reason kind, List<String> legs, List<String> accounts, List<String> links) {
        var evidence = new Evidence(
                kind,
                legs.stream().map(Name::of).toList(),
                accounts.stream().map(Name::of).toList(),
                links,
                0);
        var alert = new Alert(0, Name.of(transfer), 0, 0, evidence, 5, 0);
        ObjectNode shown = JSON.valueToTree(Map.of("transfers", legs, "accounts", accounts, "links", links));
        alerts.add(shown.put("id", alert.id())
                .put("kind", kind.label())
                .put("transfer", transfer)
                .put("strength", "strong")
                .put("made_at", at(0))
                .put("case", alert.caseId())
                .put("announced_through", 5));
        cases.stream()
                .filter(it -> it.required("id").asString().equals(alert.caseId()))
                .findFirst()
                .ifPresentOrElse(
                        known -> known.withArray("alerts").add(alert.id()),
                        () -> cases.add(JSON.valueToTree(Map.of("id", alert.caseId(), "alerts", List.of(alert.id())))));
    }
}
