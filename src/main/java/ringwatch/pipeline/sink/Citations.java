package ringwatch.pipeline.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Codec;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/**
 * The index from a transfer to the cases whose alerts have it among their evidence. It stands on the case's shard, beside
 * the alert that it follows from, so a reader asks every shard. A strong alert's own transfer is left out, since that has a
 * {@link Indexes.Finding}.
 */
public record Citations(Keys keys, Facts facts) {
    /** A transfer. Its position tells it from an earlier one with its id. */
    public record Cited(Name id, long position) {}

    /**
     * The first alert of a case that cites a transfer.
     *
     * @param watched all that do are watched. Otherwise {@code announcedThrough} is that of the first that is not
     */
    public record Citation(
            Cited transfer,
            String caseId,
            long number,
            long announcedThrough,
            @Since(6) boolean watched) {}

    /** The key comes first because the store's filters look only at the start of a prefix. */
    private record Id(long key, Name name) {}

    /** Of the alert. */
    private record Positions(long position, long announcedThrough) {}

    private static final Codec<Id> ID = Codec.of(Id.class);
    private static final Codec<Positions> POSITIONS = Codec.of(Positions.class);

    /** Ends a case's id in the keys of watched alerts, which so stand together just before its others. UTF-8 never has it. */
    private static final byte WATCHED = -2;

    public static List<FactStore.Fact> factsOf(Keys keys, int shard, String caseId, Alert alert) {
        var value = POSITIONS.encode(new Positions(alert.position(), alert.announcedThrough()));
        return alert.cited().stream()
                .filter(id -> alert.evidence().weak() || !id.equals(alert.transfer()))
                .map(id -> new FactStore.Fact(
                        shard,
                        Table.CITATIONS,
                        FactKey.of(prefix(keys, id, caseId, alert.watched()), alert.number()),
                        value))
                .toList();
    }

    /** The position of the alert's own transfer. Those that it cites are no later. */
    public static long positionIn(byte[] value) {
        return POSITIONS.decode(value).position;
    }

    /** One for each of a shard's cases that cites the transfer by an alert through a number, and {@code limit} at most. */
    public List<Citation> of(int shard, Cited transfer, long through, int limit) {
        var prefix = prefix(keys, transfer.id);
        var found = new ArrayList<Citation>();
        for (var from = prefix; found.size() < limit; ) {
            var next = first(shard, transfer, through, prefix, from);
            if (next.isEmpty()) {
                break;
            }
            var one = next.get();
            if (!found.isEmpty() && found.getLast().caseId.equals(one.caseId)) {
                long first = Math.min(found.removeLast().number, one.number);
                one = new Citation(transfer, one.caseId, first, one.announcedThrough, false);
            }
            found.add(one);
            // A step towards a mule may be cited by all of its case's alerts.
            from = FactKey.of(prefix(keys, transfer.id, one.caseId, one.watched), Long.MAX_VALUE);
        }
        return found;
    }

    /** On the case's shard. */
    public boolean isInCase(int shard, Cited transfer, String caseId) {
        return Stream.of(false, true)
                .map(watched -> prefix(keys, transfer.id, caseId, watched))
                .anyMatch(prefix ->
                        first(shard, transfer, Long.MAX_VALUE, prefix, prefix).isPresent());
    }

    /** An alert below a transfer's position meant an earlier transfer with that id. */
    private Optional<Citation> first(int shard, Cited transfer, long through, byte[] prefix, byte[] from) {
        var found = new ArrayList<Citation>(1);
        facts.scan(shard, Table.CITATIONS, prefix, from, (key, value) -> {
            var alert = POSITIONS.decode(value);
            if (alert.position >= transfer.position && FactKey.number(key) <= through) {
                int start = prefix(keys, transfer.id).length;
                int end = key.length - 1 - Long.BYTES;
                var caseId = new String(key, start, end - start, UTF_8);
                found.add(new Citation(
                        transfer, caseId, FactKey.number(key), alert.announcedThrough, key[end] == WATCHED));
            }
            return found.isEmpty();
        });
        return found.stream().findFirst();
    }

    private static byte[] prefix(Keys keys, Name id) {
        return ID.encode(new Id(keys.key(id), id));
    }

    private static byte[] prefix(Keys keys, Name id, String caseId, boolean watched) {
        var start = prefix(keys, id);
        var end = AlertSink.prefix(caseId);
        if (watched) {
            end[end.length - 1] = WATCHED;
        }
        return ByteBuffer.allocate(start.length + end.length)
                .put(start)
                .put(end)
                .array();
    }
}
