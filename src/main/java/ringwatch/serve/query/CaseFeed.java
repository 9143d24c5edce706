package ringwatch.serve.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.AlertSink;
import ringwatch.pipeline.sink.StoredCase;

/** Gathers one page of the feed of cases, which are in the order of the alerts that opened them. Owned by the query loop. */
final class CaseFeed {
    private static final int CASES_PER_STEP = 256;

    /** A case with more alerts than this is fetched again by itself, so that a step's answers stay small. */
    private static final int ALERTS_AT_FIRST = 256;

    /** After this many steps a page ends as soon as it has a case. */
    private static final int USUAL_STEPS = 64;

    private final Keys keys;
    private final Reads reads;
    private final Inquiries.Moment moment;
    private final long through;
    private final int limit;
    private final BooleanSupplier timeToWrapUp;
    private final Consumer<Results.Page<StoredCase>> done;
    private final List<StoredCase> cases = new ArrayList<>();
    private long bytes;
    private int steps;

    CaseFeed(
            Keys keys,
            Reads reads,
            Inquiries.Moment moment,
            long through,
            int limit,
            BooleanSupplier timeToWrapUp,
            Consumer<Results.Page<StoredCase>> done) {
        this.keys = keys;
        this.reads = reads;
        this.moment = moment;
        this.through = Math.min(through, moment.alerts());
        this.limit = limit;
        this.timeToWrapUp = timeToWrapUp;
        this.done = done;
    }

    void gatherAfter(long after) {
        steps++;
        if (after >= through || cases.size() == limit || isFull() || hasTakenLongEnough()) {
            done.accept(new Results.Page<>(cases, after));
            return;
        }
        int wanted = Math.min(CASES_PER_STEP, limit - cases.size());
        var opened = new AlertSink.Opened(
                after, through, 2 * wanted / keys.shards() + 4, moment.cutoff().alerts() > 0);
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
                opening -> contents(opening, ALERTS_AT_FIRST),
                answers -> takeFrom(0, openings, answers, cursor));
    }

    private void takeFrom(int first, List<AlertSink.Opening> openings, List<AlertSink.Found> answers, long cursor) {
        for (int i = first; i < openings.size(); i++) {
            var opening = openings.get(i);
            var found = answers.get(i).found();
            boolean isCutShort = found != null && found.moreAfter() > 0;
            if (isFull() || (isCutShort && hasTakenLongEnough())) {
                gatherAfter(opening.number() - 1);
                return;
            } else if (isCutShort) {
                int next = i + 1;
                reads.ask(AlertSink.shardOf(keys, opening.caseId()), contents(opening, Results.MAX_PAGE), whole -> {
                    take(whole.found());
                    takeFrom(next, openings, answers, cursor);
                });
                return;
            }
            take(found);
        }
        gatherAfter(cursor);
    }

    /** There is none if it was forgotten a moment ago. */
    private void take(@Nullable StoredCase found) {
        if (found != null) {
            cases.add(found);
            bytes += AlertSink.bytesOf(found.first())
                    + found.alerts().stream().mapToLong(String::length).sum();
        }
    }

    private boolean isFull() {
        return bytes >= Results.FULL_PAGE_BYTES;
    }

    /** An empty page would say that there is no newer case. */
    private boolean hasTakenLongEnough() {
        return !cases.isEmpty() && (steps > USUAL_STEPS || timeToWrapUp.getAsBoolean());
    }

    private AlertSink.Contents contents(AlertSink.Opening opening, int alerts) {
        return new AlertSink.Contents(opening.caseId(), 0, moment.alerts(), alerts);
    }
}
