package ringwatch.tools.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.HdrHistogram.Histogram;
import ringwatch.base.model.Reason;
import ringwatch.client.CallFailed;
import ringwatch.tools.audit.Faults;
import ringwatch.tools.audit.Feed;
import ringwatch.tools.audit.Records;
import ringwatch.tools.audit.Sample;
import ringwatch.tools.audit.ShownAlert;
import tools.jackson.databind.JsonNode;

/**
 * Follows the feed of alerts during a run, on a thread of its own. An alert's delay runs from when its transfer was due
 * to be sent until it was read here, which is a little more than the promise counts. A transfer that was refused is not
 * saved yet, so its delay runs from the first attempt that may have saved it, or from when its position shows that it
 * was saved at the earliest, if that is later.
 */
final class AlertFollower {
    /** Each has a sample of its own, since strong alerts and those of plants would be lost among the accidents. */
    private record Stratum(Reason kind, boolean weak, boolean planted) {}

    /** An alert was read so long after its transfer was due. */
    private record Sighting(int turn, long millis) {}

    /** From one page's start to the next's. Each asks every shard, however few alerts it finds. */
    private static final Duration POLL = Duration.ofMillis(250);

    private static final int SAMPLE_OF_EACH_KIND = 250;

    private final Feed feed;
    private final Answers answers;
    private final long startNanos;
    private final Faults wrong;
    private final Histogram delayMillis = new Histogram(3);

    private final Map<Stratum, Sample<ShownAlert>> samples = new LinkedHashMap<>();

    /** Of transfers that have no answer yet. The sender bounds those. */
    private final List<Sighting> early = new ArrayList<>();

    /** Of transfers that were refused. They are timed at the end, when all positions are known. */
    private final List<Sighting> ofRefused = new ArrayList<>();

    private long read;
    private volatile long readThrough = Long.MAX_VALUE;

    AlertFollower(Records records, Answers answers, long alertsBefore, long startNanos, Faults wrong) {
        this.feed = new Feed(records.client(), "alerts").skip(alertsBefore);
        this.read = alertsBefore;
        this.answers = answers;
        this.startNanos = startNanos;
        this.wrong = wrong;
    }

    /** Returns once it has been told where to stop, and has read that far or to the feed's end. */
    void run() {
        boolean ended = false;
        while (!ended) {
            long through = readThrough;
            long askedNanos = System.nanoTime();
            var items = nextPage(through != Long.MAX_VALUE);
            long nowNanos = System.nanoTime();
            items.forEach(item -> onAlert(item, nowNanos));
            read += items.size();
            early.removeIf(this::timesIfAnswered);
            ended = through != Long.MAX_VALUE && (read >= through || items.isEmpty());
            if (!ended && items.size() < Feed.PAGE) {
                Sender.parkUntil(askedNanos + POLL.toNanos());
            }
        }
        early.forEach(sighting -> delayMillis.recordValue(sighting.millis));
        timeThoseOfRefused();
    }

    private void timeThoseOfRefused() {
        long[] positions = ofRefused.stream()
                .mapToLong(sighting -> answers.position(sighting.turn))
                .sorted()
                .distinct()
                .toArray();
        long[] notBefore = answers.notSavedBeforeMillis(positions);
        for (var sighting : ofRefused) {
            long byPosition = notBefore[Arrays.binarySearch(positions, answers.position(sighting.turn))];
            long unsavedMillis =
                    Math.max(answers.refusedMillis(sighting.turn), byPosition - answers.dueMillis(sighting.turn));
            delayMillis.recordValue(Math.max(0, sighting.millis - unsavedMillis));
        }
    }

    private boolean timesIfAnswered(Sighting sighting) {
        int refusedMillis = answers.refusedMillis(sighting.turn);
        if (refusedMillis == 0) {
            delayMillis.recordValue(sighting.millis);
        } else if (refusedMillis > 0) {
            ofRefused.add(sighting);
        }
        return refusedMillis >= 0;
    }

    /** A feed that cannot be read during the run shows as late alerts. Only at the end is it a failure. */
    private List<JsonNode> nextPage(boolean mustAnswer) {
        try {
            return feed.next();
        } catch (CallFailed | CompletionException unread) {
            if (mustAnswer) {
                throw unread;
            }
            return List.of();
        }
    }

    void stopAfter(long alerts) {
        readThrough = alerts;
    }

    Histogram delayMillis() {
        return delayMillis;
    }

    List<ShownAlert> sample() {
        var sample = new ArrayList<ShownAlert>();
        samples.values().forEach(kind -> sample.addAll(kind.items()));
        return sample;
    }

    private void onAlert(JsonNode item, long nowNanos) {
        var index = answers.meridian.liveIndexOf(
                Banks.idAsSent(item.required("transfer").asString()));
        int turn = index.isPresent() ? answers.schedule.turn(index.getAsLong()) : -1;
        if (turn >= 0 && ShownAlert.of(item).kind() != Reason.REPORT) {
            var alert = ShownAlert.of(item);
            wrong.unless(
                    answers.onAlert(turn, alert.kind(), alert.weak()),
                    () -> "alert " + alert.id() + " was raised twice");
            long delayNanos = Math.max(0, nowNanos - startNanos - answers.schedule.dueNanos(turn));
            early.add(new Sighting(turn, delayNanos / 1_000_000));
            var stratum = new Stratum(alert.kind(), alert.weak(), answers.meridian.isPlanted(index.getAsLong()));
            samples.computeIfAbsent(stratum, _ -> new Sample<>(SAMPLE_OF_EACH_KIND))
                    .offer(alert);
        }
    }
}
