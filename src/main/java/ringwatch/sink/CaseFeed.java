package ringwatch.sink;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import ringwatch.cluster.Reads;
import ringwatch.model.Keys;

/** Gathers one page of the feed of cases, which are in the order of the alerts that opened them. Owned by the query loop. */
final class CaseFeed {
    private static final int CASES_PER_STEP = 512;

    /** A page ends early once its cases list this many alerts. */
    private static final int MAX_ALERT_IDS = 200_000;

    private final Keys keys;
    private final Reads reads;
    private final long through;
    private final int limit;
    private final Consumer<Results.Page<Results.Case>> done;
    private final List<Results.Case> cases = new ArrayList<>();
    private long alertIds;

    CaseFeed(Keys keys, Reads reads, long through, int limit, Consumer<Results.Page<Results.Case>> done) {
        this.keys = keys;
        this.reads = reads;
        this.through = through;
        this.limit = limit;
        this.done = done;
    }

    void gatherAfter(long after) {
        if (after == through || cases.size() == limit || alertIds >= MAX_ALERT_IDS) {
            done.accept(new Results.Page<>(cases, after));
            return;
        }
        int wanted = Math.min(CASES_PER_STEP, limit - cases.size());
        var opened = new AlertSink.Opened(after, through, 2 * wanted / keys.shards() + 4);
        reads.askEveryShard(keys.shards(), opened, shards -> {
            long complete = shards.stream()
                    .mapToLong(AlertSink.Openings::completeThrough)
                    .min()
                    .orElseThrow();
            var next = shards.stream()
                    .flatMap(shard -> shard.cases().stream())
                    .filter(opening -> opening.number() <= complete)
                    .sorted(Comparator.comparingLong(AlertSink.Opening::number))
                    .limit(wanted)
                    .toList();
            fetch(next, next.size() == wanted ? next.getLast().number() : complete);
        });
    }

    private void fetch(List<AlertSink.Opening> openings, long cursor) {
        reads.<AlertSink.Opening, AlertSink.Found>askAll(
                openings,
                opening -> AlertSink.shardOf(keys, opening.caseId()),
                opening -> new AlertSink.Contents(opening.caseId(), 0, through),
                answers -> {
                    for (var answer : answers) {
                        cases.add(Objects.requireNonNull(answer.found()));
                        alertIds += cases.getLast().alerts().size();
                    }
                    gatherAfter(cursor);
                });
    }
}
