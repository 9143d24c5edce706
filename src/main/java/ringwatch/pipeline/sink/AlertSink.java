package ringwatch.pipeline.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/**
 * Strong alerts and the cases that gather them, on the case's shard. Weak alerts have no case and are far more, so they lie in
 * tables of their own, on the shard of the transfer's id.
 */
public final class AlertSink {
    private static final Codec<Alert> ALERT = Codec.of(Alert.class);
    private static final int MAX_LOOKS_PER_QUESTION = 1024;
    private static final int REMEMBERED_CASES = 1 << 16;

    /** Asks for a shard's part of the feed of alerts, above one number and through another. */
    @WireId(212)
    public record Stretch(long after, long through) implements Question.Query<Alerts> {}

    /** In no order. */
    public record Alerts(List<Alert> alerts) {}

    /**
     * Asks for the first cases that a shard's alerts in a range opened.
     *
     * @param anyForgotten then a case stands at its oldest alert that is kept, which the table of openings cannot know
     */
    @WireId(213)
    public record Opened(long after, long through, int limit, boolean anyForgotten)
            implements Question.Query<Openings> {}

    public record Opening(long number, String caseId) {}

    /** All that the shard has in the range, as far as {@code completeThrough}. */
    public record Openings(List<Opening> cases, long completeThrough) {}

    /** Asks for a case, with its alerts in a range. */
    @WireId(214)
    public record Contents(String caseId, long after, long through, int limit) implements Question.Query<Found> {}

    public record Found(@Nullable StoredCase found) {}

    private final Facts facts;

    /** Cases that {@link #factsOf} has lately seen, each in the place that its hash gives. */
    private final @Nullable String[] recentCases = new String[REMEMBERED_CASES];

    public AlertSink(Facts facts) {
        this.facts = facts;
    }

    public static int shardOf(Keys keys, String caseId) {
        return keys.shard(Name.of(caseId));
    }

    /**
     * For one thread, in the order of the alerts. It reads nothing, and so takes an alert for its case's first unless it
     * remembers an earlier one. That is harmless, as the reader of the feed of cases confirms each.
     */
    public List<FactStore.Fact> factsOf(int shard, String caseId, Alert alert) {
        var number = FactKey.of(alert.number());
        var stored = new FactStore.Fact(shard, Table.ALERTS, number, ALERT.encode(alert));
        var listed = new FactStore.Fact(
                shard,
                Table.CASE_ALERTS,
                FactKey.of(prefix(caseId), alert.number()),
                alert.id().getBytes(UTF_8));
        int place = caseId.hashCode() & (REMEMBERED_CASES - 1);
        boolean isKnown = caseId.equals(recentCases[place]);
        recentCases[place] = caseId;
        return isKnown
                ? List.of(stored, listed)
                : List.of(stored, listed, new FactStore.Fact(shard, Table.CASE_FEED, number, caseId.getBytes(UTF_8)));
    }

    public static List<FactStore.Fact> factsOfWeak(int shard, Alert alert) {
        var listed = FactKey.of(FactKey.of(alert.position()), alert.number());
        return List.of(
                new FactStore.Fact(shard, Table.WEAK_ALERTS, FactKey.of(alert.number()), ALERT.encode(alert)),
                new FactStore.Fact(shard, Table.TRANSFER_WEAK_ALERTS, listed, FactKey.NONE));
    }

    /** The weak alerts of the transfer at a position, through a number in the feed. The shard is that of its id. */
    public static List<Alert> weakOf(Facts facts, int shard, long position, long through) {
        var numbers = new ArrayList<Long>();
        facts.scanNumbers(
                shard,
                Table.TRANSFER_WEAK_ALERTS,
                FactKey.of(position),
                0,
                through,
                (key, _) -> numbers.add(FactKey.number(key)));
        return numbers.stream()
                .map(number ->
                        ALERT.decode(Objects.requireNonNull(facts.get(shard, Table.WEAK_ALERTS, FactKey.of(number)))))
                .toList();
    }

    /** What the names in an alert take. */
    public static int bytesOf(Alert alert) {
        var evidence = alert.evidence();
        int bytes = alert.transfer().packed().length + bytesOf(evidence.transfers()) + bytesOf(evidence.accounts());
        for (var link : evidence.links()) {
            bytes += link.length();
        }
        return bytes;
    }

    private static int bytesOf(List<Name> names) {
        int bytes = 0;
        for (var name : names) {
            bytes += name.packed().length;
        }
        return bytes;
    }

    public void serve(Answers answers) {
        answers.serve(Stretch.class, Alerts.class, this::stretch);
        answers.serve(Opened.class, Openings.class, this::opened);
        answers.serve(Contents.class, Found.class, this::contents);
        answers.serve(
                OpenedCases.Between.class,
                OpenedCases.Openings.class,
                (shard, ask) -> OpenedCases.between(facts, shard, ask));
    }

    private Alerts stretch(int shard, Stretch stretch) {
        var alerts = new ArrayList<Alert>();
        for (var table : List.of(Table.ALERTS, Table.WEAK_ALERTS)) {
            facts.scanNumbers(
                    shard,
                    table,
                    FactKey.NONE,
                    stretch.after,
                    stretch.through,
                    (_, value) -> alerts.add(alertIn(value)));
        }
        return new Alerts(alerts);
    }

    private Openings opened(int shard, Opened opened) {
        var cases = new ArrayList<Opening>();
        var firsts = new HashMap<String, Long>();
        long[] completeThrough = {opened.through};
        int[] looks = {0};
        var table = opened.anyForgotten ? Table.ALERTS : Table.CASE_FEED;
        facts.scanNumbers(shard, table, FactKey.NONE, opened.after, opened.through, (key, value) -> {
            var opening = new Opening(
                    FactKey.number(key),
                    opened.anyForgotten ? ALERT.decode(value).caseId() : new String(value, UTF_8));
            if (firsts.computeIfAbsent(opening.caseId, id -> firstAlert(shard, id)) == opening.number) {
                cases.add(opening);
            }
            boolean goesOn = cases.size() < opened.limit && ++looks[0] < MAX_LOOKS_PER_QUESTION;
            completeThrough[0] = goesOn ? opened.through : opening.number;
            return goesOn;
        });
        return new Openings(cases, completeThrough[0]);
    }

    private Found contents(int shard, Contents contents) {
        if (OpenedCases.isId(contents.caseId)) {
            return new Found(OpenedCases.alertOf(facts, shard, contents.caseId)
                    .map(alert -> new StoredCase(
                            contents.caseId,
                            alert,
                            alert.number() > contents.after ? List.of(alert.id()) : List.of(),
                            0))
                    .orElse(null));
        }
        long first = firstAlert(shard, contents.caseId);
        if (first > contents.through) {
            return new Found(null);
        }
        var ids = new ArrayList<String>();
        long[] moreAfter = {0};
        facts.scanNumbers(
                shard, Table.CASE_ALERTS, prefix(contents.caseId), contents.after, contents.through, (key, value) -> {
                    if (ids.size() == contents.limit) {
                        moreAfter[0] = FactKey.number(key) - 1;
                        return false;
                    }
                    return ids.add(new String(value, UTF_8));
                });
        var opener = alertIn(Objects.requireNonNull(facts.get(shard, Table.ALERTS, FactKey.of(first))));
        return new Found(new StoredCase(contents.caseId, opener, ids, moreAfter[0]));
    }

    /** The number of a case's first alert, or the highest long if it has none. */
    private long firstAlert(int shard, String caseId) {
        long[] first = {Long.MAX_VALUE};
        facts.scanNumbers(shard, Table.CASE_ALERTS, prefix(caseId), 0, Long.MAX_VALUE, (key, _) -> {
            first[0] = FactKey.number(key);
            return false;
        });
        return first[0];
    }

    /** The alert in a fact of {@link Table#ALERTS} or {@link Table#WEAK_ALERTS}, without its arrivals. They can be a thousand times the rest. */
    public static Alert alertIn(byte[] value) {
        return alertIn(value, _ -> false);
    }

    /** The same, with the arrivals at some banks. */
    public static Alert alertIn(byte[] value, Predicate<String> isWantedBank) {
        var alert = ALERT.decode(value);
        return alert.arrivals().isEmpty()
                ? alert
                : alert.with(alert.arrivals().stream()
                        .filter(arrival -> isWantedBank.test(arrival.bank()))
                        .toList());
    }

    /** Of the keys of a case's alerts. Ends in a byte that UTF-8 never has, so that no id is taken for the start of another. */
    public static byte[] prefix(String caseId) {
        var text = caseId.getBytes(UTF_8);
        return ByteBuffer.allocate(text.length + 1).put(text).put((byte) -1).array();
    }
}
