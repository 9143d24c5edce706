package ringwatch.tools.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import ringwatch.client.Call;
import tools.jackson.databind.JsonNode;

/** Works out from the alerts what the cases must be, and compares the feed of cases with that. */
final class CaseAudit {
    private final Map<String, List<String>> alertsOfCase = new HashMap<>();
    private final Set<String> seen = ConcurrentHashMap.newKeySet();
    private final Faults faults = new Faults();

    void onAlert(ShownAlert alert) {
        faults.unless(alert.isKeyedRightly(), () -> "alert " + alert.id() + " has the wrong id or case");
        if (alert.caseId() != null) {
            alertsOfCase
                    .computeIfAbsent(alert.caseId(), _ -> new ArrayList<>(1))
                    .add(alert.id());
        }
    }

    /** How many cases the alerts so far have opened. */
    long count() {
        return alertsOfCase.size();
    }

    /** A case may have grown since the alerts were read. {@code newerAlerts} counts those raised since. */
    void onCase(JsonNode found, Records records, LongSupplier newerAlerts) {
        var id = found.required("id").asString();
        faults.unless(seen.add(id), () -> "case " + id + " was opened twice");
        var expected = alertsOfCase.getOrDefault(id, List.of());
        var listed = alerts(found, records);
        int surplus = listed.size() - expected.size();
        faults.unless(
                !expected.isEmpty()
                        && surplus >= 0
                        && listed.subList(0, expected.size()).equals(expected)
                        && (surplus == 0 || surplus <= newerAlerts.getAsLong()),
                () -> "case " + id + " lists " + listed.size() + " alerts, which are not the " + expected.size()
                        + " that name it");
    }

    /** The feed of cases shifts while alerts are forgotten, so then some cases are looked up in its place. */
    void lookUp(int howMany, long alertsAfter, Records records, LongSupplier newerAlerts) {
        Records.checkEach(
                alertsOfCase.keySet().stream().limit(howMany).toList(),
                id -> onCase(
                        records.get("/v1/cases/" + Call.encode(id) + "?after=" + alertsAfter), records, newerAlerts));
    }

    Finding finding(boolean sawAll) {
        alertsOfCase
                .keySet()
                .forEach(id -> faults.unless(!sawAll || seen.contains(id), () -> "case " + id + " is missing"));
        return new Finding("Each case holds exactly the alerts of its key", seen.size() + " cases", faults);
    }

    private static List<String> alerts(JsonNode found, Records records) {
        var alerts = new ArrayList<String>();
        var page = found;
        while (true) {
            page.required("alerts").forEach(alert -> alerts.add(alert.asString()));
            if (!page.has("alerts_next")) {
                return alerts;
            }
            page = records.get("/v1/cases/" + Call.encode(found.required("id").asString()) + "?after="
                    + Call.encode(page.required("alerts_next").asString()));
        }
    }
}
