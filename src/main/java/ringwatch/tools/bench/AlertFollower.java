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
 * Follows the feed of alerts during a run, on a thread of its own. An alert's delay runs from when the attempt that saved
 * its transfer was sent until it was read here, which is a little more than the promise counts. Of several attempts, that is the first
 * that may have saved it, unless its position shows that it cannot have been saved until later.
 */
final class AlertFollower {
    /** Each has a sample of its own, since strong alerts and those of plants would be lost among the accidents. */
    private record Stratum(Reason kind, boolean weak, boolean planted) {}

    /** An alert was read in this millisecond of the run. */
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

    /** Of transfers that were sent again. They are timed at the end, when all positions are known. */
    private final List<Sighting> ofResent = new ArrayList<>();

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
        early.forEach(sighting -> time(sighting, answers.dueMillis(sighting.turn)));
        timeThoseOfResent();
    }

    private void timeThoseOfResent() {
        long[] positions = ofResent.stream()
                .mapToLong(sighting -> answers.position(sighting.turn))
                .sorted()
                .distinct()
                .toArray();
        long[] notBefore = answers.notSavedBeforeMillis(positions);
        for (var sighting : ofResent) {
            long byPosition = notBefore[Arrays.binarySearch(positions, answers.position(sighting.turn))];
            time(sighting, Math.max(answers.sentMillis(sighting.turn), byPosition));
        }
    }

    private boolean timesIfAnswered(Sighting sighting) {
        int sentMillis = answers.sentMillis(sighting.turn);
        if (sentMillis < 0) {
            return false;
        } else if (answers.wasResent(sighting.turn)) {
            ofResent.add(sighting);
        } else {
            time(sighting, sentMillis);
        }
        return true;
    }

    private void time(Sighting sighting, long sinceMillis) {
        delayMillis.recordValue(Math.max(0, sighting.millis - sinceMillis));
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
            early.add(new Sighting(turn, (nowNanos - startNanos) / 1_000_000));
            var stratum = new Stratum(alert.kind(), alert.weak(), answers.meridian.isPlanted(index.getAsLong()));
            samples.computeIfAbsent(stratum, _ -> new Sample<>(SAMPLE_OF_EACH_KIND))
                    .offer(alert);
        }
    }
}
