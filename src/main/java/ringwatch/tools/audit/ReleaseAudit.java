package ringwatch.tools.audit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToIntFunction;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Signature;
import tools.jackson.databind.JsonNode;

/** Holds the releases under the name {@code late_check} to the rows and alerts of their transfers. */
final class ReleaseAudit {
    private ReleaseAudit() {}

    /** @param alerted the reasons of a transfer's alerts, as far as they were read */
    static Finding finding(Records records, PastRules rules, ToIntFunction<Name> alerted, Effort effort) {
        var faults = new Faults();
        var resolved = new LongOpenHashSet();
        var sample = new Sample<JsonNode>(effort.items());
        long[] releases = {0};
        new Feed(records.client(), "resolutions").read(Long.MAX_VALUE, each -> {
            boolean isFirst = resolved.add(each.path("transfer_position").asLong(0));
            if (each.path("by").asString("").equals(Signature.LATE_CHECK)) {
                faults.unless(isFirst, () -> "transfer " + idOf(each) + " was resolved twice");
                sample.offer(each);
                releases[0]++;
            }
        });
        var rows = new ConcurrentLinkedQueue<JsonNode>();
        effort.sum(sample.items(), Effort.LOOKUPS_AT_ONCE, release -> {
            records.lookUp(idOf(release))
                    .filter(row -> row.required("position").equals(release.required("transfer_position")))
                    .ifPresent(rows::add);
            return 1;
        });
        var judged = rows.stream().toList();
        for (var row : judged) {
            var id = idOf(row);
            var then = rules.of(row.required("rules_version").asLong());
            faults.unless(
                    Reasons.has(Reasons.of(row), Reason.TIMEOUT),
                    () -> "transfer " + id + " was released, and is no timeout");
            Reasons.list(Reasons.strong(alerted.applyAsInt(id))).stream()
                    .filter(reason -> reason.isFoundByCheck() && !then.watches(reason, id))
                    .forEach(reason ->
                            faults.add("transfer " + id + " was released despite its alert for " + reason.label()));
        }
        return Finding.ofSome(
                "A late check released only timeouts that no finding stops",
                judged.size(),
                releases[0],
                "releases",
                faults);
    }

    private static Name idOf(JsonNode item) {
        return Name.of(item.required("id").asString());
    }
}
