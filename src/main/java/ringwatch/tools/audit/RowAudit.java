package ringwatch.tools.audit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import tools.jackson.databind.JsonNode;

/** Takes every row of the feed of decisions, and remembers each transfer's reasons. */
final class RowAudit {
    private static final List<String> FIELDS = List.of("position", "decision", "reasons", "weak_reasons", "decided_at");

    /** About 80 bytes for each row: the one part of an audit that grows with the cluster's age. */
    final Object2IntMap<Name> reasons = new Object2IntOpenHashMap<>();

    private final LongSet positions = new LongOpenHashSet();
    private final Faults repeated = new Faults();
    private final Faults malformed = new Faults();
    private final Sample<JsonNode> sample;
    private final Effort effort;
    private final PastRules rules;
    private long rows;

    RowAudit(Effort effort, PastRules rules) {
        this.rules = rules;
        this.effort = effort;
        sample = new Sample<>(effort.items());
    }

    void onRow(JsonNode row) {
        var id = Name.of(row.required("id").asString());
        long position = row.required("position").asLong();
        repeated.unless(!reasons.containsKey(id), () -> "transfer " + id + " has two rows");
        repeated.unless(positions.add(position), () -> "position " + position + " has two rows");
        int bits = Reasons.of(row);
        var judgedBy = rules.of(row.path("rules_version").asLong(0));
        var due = Row.under(
                judgedBy, id, position, Reasons.list(Reasons.strong(bits)), Reasons.list(Reasons.weak(bits)), 0);
        malformed.unless(isWellFormed(row, due, judgedBy), () -> "the row " + row + " contradicts itself or its rules");
        reasons.put(id, bits);
        sample.offer(row);
        rows++;
    }

    Stream<Finding> findings(Records records) {
        var differing = new Faults();
        int compared = effort.sum(sample.items(), Effort.LOOKUPS_AT_ONCE, row -> {
            var found = records.lookUp(Name.of(row.required("id").asString()));
            differing.unless(
                    found.isPresent()
                            && Reasons.of(row) == Reasons.of(found.get())
                            && FIELDS.stream()
                                    .allMatch(field ->
                                            row.path(field).equals(found.get().path(field))),
                    () -> "the feed has " + row + ", but a lookup gives "
                            + found.map(JsonNode::toString).orElse("nothing"));
            return 1;
        });
        return Stream.of(
                new Finding("Each id and each position has one row", rows + " rows", repeated),
                new Finding("Each decision follows from its reasons", rows + " rows", malformed),
                Finding.ofSome("Rows agree with lookups", compared, rows, "rows", differing));
    }

    private static boolean isWellFormed(JsonNode json, Row row, Rules rules) {
        int bits = Reasons.of(json);
        return listed(json, "reasons").equals(row.reasons())
                && listed(json, "weak_reasons").equals(row.weakReasons())
                && json.required("decision").asString().equals(row.decision().label())
                && listed(json, "watched_reasons").equals(row.watchedReasons())
                && row.weakReasons().stream()
                        .allMatch(reason -> reason.isGraded() || rules.floorMinor(reason, row.id()) > 0)
                && !(Reasons.has(bits, Reason.MULE) && Reasons.has(bits, Reason.NEAR_MULE));
    }

    private static List<Reason> listed(JsonNode row, String field) {
        return row.path(field).valueStream().map(ShownAlert::reason).toList();
    }
}
