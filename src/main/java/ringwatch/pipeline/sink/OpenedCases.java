package ringwatch.pipeline.sink;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Keys;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/**
 * The cases that analysts open from weak alerts. Each has just its one alert, whose number gives its id, so opening it again
 * makes no second one. It exists once its shard has a copy of that alert. Its other facts follow from the alert alone and
 * have no position, so a restored cluster may hold them without the case.
 */
public final class OpenedCases {
    private static final String PREFIX = "weak-";
    private static final Pattern ID = Pattern.compile(PREFIX + "[1-9][0-9]{0,17}");
    private static final Codec<Alert> ALERT = Codec.of(Alert.class);
    private static final byte[] TRACES = new Indexes.Worklist.Opened().prefix();

    /** Asks for the first cases that were opened on a shard above one position and through another. */
    @WireId(219)
    public record Between(long after, long through, int limit) implements Question.Query<Openings> {}

    public record Opening(long position, long alert) {
        public String caseId() {
            return PREFIX + alert;
        }
    }

    /** {@code forgotten} is the highest number of a forgotten alert whose case was opened in the range, or 0 */
    public record Openings(List<Opening> items, long forgotten) {}

    private OpenedCases() {}

    public static String idOf(Alert weak) {
        return idOf(weak.number());
    }

    public static String idOf(long alert) {
        return PREFIX + alert;
    }

    public static boolean isId(String caseId) {
        return ID.matcher(caseId).matches();
    }

    public static int shardOf(Keys keys, Alert weak) {
        return AlertSink.shardOf(keys, idOf(weak));
    }

    public static List<FactStore.Fact> factsOf(Keys keys, long position, Alert weak) {
        int shard = shardOf(keys, weak);
        var key = FactKey.of(FactKey.of(weak.number()), position);
        var facts = new ArrayList<FactStore.Fact>();
        facts.add(new FactStore.Fact(shard, Table.OPENED_ALERTS, key, ALERT.encode(weak)));
        facts.add(Indexes.byValue(shard, idOf(weak), weak));
        facts.addAll(Citations.factsOf(keys, shard, idOf(weak), weak));
        return facts;
    }

    /** What outlives the case, so that a reader can be told that it has missed one. */
    public static FactStore.Fact traceOf(Keys keys, long position, long alert) {
        var key = FactKey.of(FactKey.of(TRACES, alert), position);
        return new FactStore.Fact(AlertSink.shardOf(keys, PREFIX + alert), Table.WORKLISTS, key, FactKey.NONE);
    }

    /** The traces of all cases that a shard has. */
    public static List<FactStore.Fact> tracesOn(Keys keys, Facts facts, int shard) {
        return openingsIn(facts, shard, Table.OPENED_ALERTS, FactKey.NONE, new Between(0, Long.MAX_VALUE, 0)).stream()
                .map(opening -> traceOf(keys, opening.position, opening.alert))
                .toList();
    }

    static Openings between(Facts facts, int shard, Between ask) {
        var stored = openingsIn(facts, shard, Table.OPENED_ALERTS, FactKey.NONE, ask);
        // Read after the scan, so that it covers all that was erased before.
        long cutoff = facts.cutoff().alerts();
        long forgotten = openingsIn(facts, shard, Table.WORKLISTS, TRACES, ask).stream()
                .mapToLong(Opening::alert)
                .filter(alert -> alert <= cutoff)
                .max()
                .orElse(0);
        return new Openings(first(ask.limit, stored.stream().filter(opening -> opening.alert > cutoff)), forgotten);
    }

    /** It goes through all that the shard has, which are no more than analysts have opened one by one. */
    private static List<Opening> openingsIn(Facts facts, int shard, Table table, byte[] prefix, Between ask) {
        var found = new ArrayList<Opening>();
        long[] last = {0};
        facts.scan(shard, table, prefix, prefix, (key, _) -> {
            long number = ByteBuffer.wrap(key).getLong(prefix.length);
            long position = FactKey.number(key);
            if (number != last[0] && position > ask.after && position <= ask.through) {
                found.add(new Opening(position, number));
            }
            last[0] = number;
            return true;
        });
        return found;
    }

    public static List<Opening> first(int limit, Stream<Opening> openings) {
        return openings.sorted(Comparator.comparingLong(Opening::position))
                .limit(limit)
                .toList();
    }

    /** The alert of the case with such an id, unless it was never opened or is forgotten. */
    public static Optional<Alert> alertOf(Facts facts, int shard, String caseId) {
        long number = Long.parseLong(caseId.substring(PREFIX.length()));
        return firstAbove(facts, shard, number - 1).filter(alert -> alert.number() == number);
    }

    /** The position at which the case of the alert with this number was first opened, or 0. */
    public static long openedAt(Facts facts, int shard, long number) {
        long[] first = {0};
        facts.scanNumbers(shard, Table.OPENED_ALERTS, FactKey.of(number), 0, Long.MAX_VALUE, (key, _) -> {
            first[0] = FactKey.number(key);
            return false;
        });
        return first[0];
    }

    /** A shard's first alert above a number that has such a case, and is not forgotten. */
    public static Optional<Alert> firstAbove(Facts facts, int shard, long number) {
        var found = new ArrayList<Alert>(1);
        var from = FactKey.of(Math.max(number, facts.cutoff().alerts()) + 1);
        facts.scan(shard, Table.OPENED_ALERTS, FactKey.NONE, from, (_, value) -> !found.add(ALERT.decode(value)));
        return found.stream().findFirst();
    }
}
