package ringwatch.store;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Collections;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ObjLongConsumer;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.wire.Codec;

/** The facts that say which transfer has an id, and what it is. Both stand on the id's shard. */
public final class Transfers {
    private static final Codec<StoredPayment> PAYMENT = Codec.of(StoredPayment.class);

    /** An import can lie between two wanted transfers, so a scan passes only so many for each. */
    private static final int MOST_SCANNED_FOR_EACH = 4;

    private Transfers() {}

    /** Only for the first transfer with its id. The cutoff is the one in force at its position. */
    public static List<FactStore.Fact> factsOf(int shard, long position, Event.Payment payment, Cutoff cutoff) {
        return factsOf(
                shard, position, payment, cutoff, Ids.digest(payment.transfer().id()));
    }

    /** For a caller that has the id's {@linkplain Ids#digest digest} already. */
    public static List<FactStore.Fact> factsOf(
            int shard, long position, Event.Payment payment, Cutoff cutoff, byte[] digest) {
        return List.of(
                new FactStore.Fact(shard, Table.IDS, Ids.key(cutoff, digest, position), FactKey.NONE),
                new FactStore.Fact(
                        shard, Table.TRANSFERS, FactKey.of(position), PAYMENT.encode(StoredPayment.of(payment))));
    }

    /** Where nothing is forgotten. */
    public static List<FactStore.Fact> factsOf(int shard, long position, Event.Payment payment) {
        return factsOf(shard, position, payment, Cutoff.NONE);
    }

    public static OptionalLong positionOf(Facts facts, int shard, Name id) {
        return Ids.positionBelow(facts, shard, facts.cutoff(), id, Ids.digest(id), Long.MAX_VALUE);
    }

    /**
     * The transfer at a position that an edge or an id leads to. If there is none, that is no sign of {@link Damaged}
     * files: the position may be wrong, and then it is wrong at every copy.
     */
    public static Event.Payment at(Facts facts, int shard, long position) {
        return paymentIn(valueAt(facts, shard, position));
    }

    static byte[] valueAt(Facts facts, int shard, long position) {
        return Optional.ofNullable(facts.get(shard, Table.TRANSFERS, FactKey.of(position)))
                .orElseThrow(() ->
                        new NoSuchElementException("Shard " + shard + " lacks the transfer at position " + position));
    }

    /** Empty if the position has another kind of event, a void transfer, or a transfer of another shard. */
    public static Optional<Event.Payment> ifAt(Facts facts, int shard, long position) {
        return Optional.ofNullable(facts.get(shard, Table.TRANSFERS, FactKey.of(position)))
                .map(Transfers::paymentIn);
    }

    /** As {@link #ifAt}, in any order. Positions that lie close together share blocks, which are then unpacked only once. */
    public static void eachAt(Facts facts, int shard, List<Long> positions, ObjLongConsumer<Event.Payment> each) {
        if (positions.isEmpty()) {
            return;
        }
        var left = new LongLinkedOpenHashSet(positions);
        int[] steps = {MOST_SCANNED_FOR_EACH * positions.size()};
        facts.scanNumbers(
                shard,
                Table.TRANSFERS,
                FactKey.NONE,
                Collections.min(positions) - 1,
                Collections.max(positions),
                (key, value) -> {
                    long position = FactKey.number(key);
                    if (left.remove(position)) {
                        each.accept(paymentIn(value), position);
                    }
                    return --steps[0] > 0;
                });
        left.forEach(
                (long position) -> ifAt(facts, shard, position).ifPresent(payment -> each.accept(payment, position)));
    }

    /** Takes the value of a fact of {@link Table#TRANSFERS}. */
    public static Event.Payment paymentIn(byte[] value) {
        return PAYMENT.decode(value).payment();
    }

    /** The position that a fact of {@link Table#IDS} leads to. */
    public static long positionIn(FactStore.Fact id) {
        return FactKey.number(id.key());
    }
}
