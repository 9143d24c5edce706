package ringwatch.serve.query;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import ringwatch.base.model.Keys;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.OpenedCases;
import ringwatch.pipeline.sink.StoredCase;
import ringwatch.serve.query.Results.OpenedPage;

/** Gathers one page of the cases that analysts opened from weak alerts, in the order of their openings. */
record OpenedCaseFeed(Keys keys, long after, int limit) {
    /** Each comes with its alert, which can name some kilobytes. */
    private static final int MAX_CASES = 1000;

    CompletableFuture<Read<OpenedPage>> read(Inquiries inquiries) {
        return inquiries.<OpenedPage>ofShards((moment, reads, done) -> {
            if (after > moment.lastPosition()) {
                done.accept(new Read.Missing<>());
            } else {
                gather(reads, moment.lastPosition(), page -> done.accept(new Read.Found<>(page)));
            }
        });
    }

    private void gather(Reads reads, long through, Consumer<OpenedPage> done) {
        int wanted = Math.min(limit, MAX_CASES);
        reads.askEveryShard(keys.shards(), new OpenedCases.Between(after, through, wanted), shards -> {
            var openings = OpenedCases.first(wanted, shards.stream().flatMap(shard -> shard.items().stream()));
            reads.<OpenedCases.Opening, AlertSink.Found>askAll(
                    openings,
                    opening -> AlertSink.shardOf(keys, opening.caseId()),
                    opening -> new AlertSink.Contents(opening.caseId(), 0, Long.MAX_VALUE, 1),
                    answers -> done.accept(pageOf(shards, openings, answers)));
        });
    }

    /** A case may have been forgotten between the two questions. */
    private OpenedPage pageOf(
            List<OpenedCases.Openings> shards, List<OpenedCases.Opening> openings, List<AlertSink.Found> answers) {
        long forgotten =
                shards.stream().mapToLong(OpenedCases.Openings::forgotten).max().orElse(0);
        var cases = new ArrayList<StoredCase>();
        for (int i = 0; i < openings.size(); i++) {
            var found = answers.get(i).found();
            if (found == null) {
                forgotten = Math.max(forgotten, openings.get(i).alert());
            } else {
                cases.add(found);
            }
        }
        return new OpenedPage(
                cases, openings.isEmpty() ? after : openings.getLast().position(), forgotten);
    }
}
