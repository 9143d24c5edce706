package ringwatch.tools.audit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import ringwatch.base.input.RuleValues;
import ringwatch.base.model.Name;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.client.CallFailed;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Judges the newest rows again, in two ways. The oracle shares no code with the nodes' search, but knows only those rows' transfers.
 * A backtest knows all that was saved, history and flags too, but searches as the nodes do.
 */
final class SecondJudgement {
    private static final int STEP_POSITIONS = 200;

    private record Judged(Name id, long position, long rulesVersion, int reasons) {}

    /** A row with the reasons of its alerts too, and the settings that it was judged by. */
    private record Subject(Name id, long position, int found, ObjectNode settings) {}

    private final Effort effort;
    private final Deque<Judged> newest = new ArrayDeque<>();
    private long rows;

    SecondJudgement(Effort effort) {
        this.effort = effort;
    }

    void onRow(Name id, int reasons, JsonNode row) {
        rows++;
        newest.addFirst(new Judged(
                id,
                row.required("position").asLong(),
                row.required("rules_version").asLong(),
                reasons));
        if (newest.size() > effort.items()) {
            newest.removeLast();
        }
    }

    /** Unless all is {@code settled}, a row that timed out may still get alerts. */
    Stream<Finding> findings(List<Records> nodes, PastRules rules, ToIntFunction<Name> alerted, boolean settled) {
        var subjects = newest.stream()
                .filter(row -> settled || !Reasons.has(row.reasons, Reason.TIMEOUT))
                .flatMap(row -> rules.settingsOf(row.rulesVersion, row.position).stream()
                        .map(settings ->
                                new Subject(row.id, row.position, row.reasons | alerted.applyAsInt(row.id), settings)))
                .toList();
        return Stream.of(searchRings(nodes.getFirst(), subjects), backtest(nodes, subjects));
    }

    private Finding searchRings(Records records, List<Subject> subjects) {
        var fetched = new ConcurrentLinkedQueue<Saved>();
        effort.sum(newest, Effort.LOOKUPS_AT_ONCE, row -> {
            records.transfer(row.id)
                    .filter(saved -> saved.position() == row.position)
                    .ifPresent(fetched::add);
            return 1;
        });
        long forgotten = records.edgesForgottenThrough();
        var legs =
                fetched.stream().filter(saved -> saved.position() > forgotten).toList();
        var positions = legs.stream().map(Saved::position).collect(Collectors.toSet());
        // The API does not show who was exempt at the time.
        var byWindow = subjects.stream()
                .filter(row -> positions.contains(row.position)
                        && !row.settings
                                .path(Rules.Field.RING_SKIPS_EXEMPT.label())
                                .asBoolean())
                .collect(Collectors.groupingBy(row -> row.settings.path(Rules.Field.RING_WINDOW.label())));
        var share = new Effort(effort.items(), effort.time().dividedBy(Math.max(1, byWindow.size())));
        var missed = new Faults();
        int searched = 0;
        for (var group : byWindow.entrySet()) {
            long window =
                    RuleValues.parse(Rules.Field.RING_WINDOW, group.getKey().stringValue(null), records.currency());
            var excerpt = new Excerpt(Rules.DEFAULT.with(Rules.Field.RING_WINDOW, window), List.of(), legs);
            searched += share.sum(group.getValue(), Runtime.getRuntime().availableProcessors(), row -> {
                missed.unless(
                        Reasons.has(row.found, Reason.RING)
                                || !excerpt.reasons(row.position).contains(Reason.RING),
                        () -> "transfer " + row.id + " completes a ring, and has no alert for it");
                return 1;
            });
        }
        return Finding.ofSome("No ring of live transfers was missed", searched, rows, "rows", missed);
    }

    private Finding backtest(List<Records> nodes, List<Subject> subjects) {
        var steps = subjects.stream()
                .collect(Collectors.groupingBy(Subject::settings, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(alike -> alike.stream().gather(Gatherers.windowFixed(STEP_POSITIONS)))
                .toList();
        var differing = new Faults();
        // A node refuses a third step at once, and steps that go round in turn pile up on the slowest.
        var idle = new ConcurrentLinkedQueue<>(nodes);
        int judged = effort.sum(steps, nodes.size(), step -> {
            var node = idle.remove();
            try {
                return backtest(node, step, differing);
            } finally {
                idle.add(node);
            }
        });
        return Finding.ofSome("A backtest finds the same reasons", judged, rows, "rows", differing);
    }

    /** Gives how many were judged to the end. A node may have no memory to spare for that. */
    private static int backtest(Records node, List<Subject> step, Faults differing) {
        Map<Long, Subject> byPosition =
                step.stream().collect(Collectors.toMap(Subject::position, row -> row, (first, _) -> first));
        var items = new ArrayList<JsonNode>();
        try {
            for (var left = List.copyOf(byPosition.keySet()); !left.isEmpty(); ) {
                var body = step.getFirst().settings.deepCopy();
                left.forEach(body.putArray("positions")::add);
                var answer = node.ask("/v1/backtest", body);
                answer.required("items").forEach(items::add);
                left = answer.required("left")
                        .valueStream()
                        .map(JsonNode::asLong)
                        .toList();
            }
            boolean hasAllEdges = node.edgesForgottenThrough() == 0;
            items.forEach(item -> compare(
                    requireNonNull(byPosition.get(item.required("position").asLong())),
                    item.required("tried"),
                    hasAllEdges,
                    differing));
        } catch (CompletionException | CallFailed _) {
            return 0;
        }
        return (int) items.stream()
                .filter(item -> item.at("/tried/finished").asBoolean())
                .count();
    }

    private static void compare(Subject row, JsonNode outcome, boolean hasAllEdges, Faults differing) {
        var holding = outcome.required("findings")
                .valueStream()
                .map(finding -> ShownAlert.reason(finding.required("kind")))
                .toList();
        holding.forEach(reason -> differing.unless(
                Reasons.has(row.found, reason),
                () -> "transfer " + row.id + " has no alert for " + reason.label() + ", which holds"));
        if (hasAllEdges && outcome.required("finished").asBoolean()) {
            Reasons.list(row.found)
                    .forEach(reason -> differing.unless(
                            reason == Reason.TIMEOUT || holding.contains(reason),
                            () -> "transfer " + row.id + " has an alert for " + reason.label()
                                    + ", which does not hold"));
        }
    }
}
