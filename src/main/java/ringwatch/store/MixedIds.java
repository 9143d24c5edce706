package ringwatch.store;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Uuids;

/**
 * The facts that lead from a UUID in capitals to the ids that spell it in mixed case. They stand on the shard of the capitals,
 * which is asked about every UETR anyway.
 */
public final class MixedIds {
    /** Enough for the store's filters, and for a match to need no confirming. */
    private static final int DIGEST_BYTES = 16;

    /** The oldest is the one that counts. Others matter only if it was void, and its first transfer is forgotten. */
    private static final int MAX_SPELLINGS = 16;

    private MixedIds() {}

    public static boolean include(Event event) {
        return event instanceof Event.Payment payment
                && Uuids.inCapitalsIfMixed(payment.transfer().id()).isPresent();
    }

    public static Optional<FactStore.Fact> factOf(Keys keys, Saved saved) {
        if (!(saved.event() instanceof Event.Payment payment)) {
            return Optional.empty();
        }
        var id = payment.transfer().id();
        return Uuids.inCapitalsIfMixed(id)
                .map(capitals -> new FactStore.Fact(
                        keys.shard(capitals),
                        Table.MIXED_IDS,
                        FactKey.of(stem(capitals), saved.position()),
                        id.packed()));
    }

    /** The oldest first. */
    public static List<Name> of(Facts facts, int shard, Name capitals, long through) {
        var ids = new LinkedHashSet<Name>();
        facts.scanNumbers(shard, Table.MIXED_IDS, stem(capitals), 0, through, (_, id) -> {
            ids.add(new Name(id));
            return ids.size() < MAX_SPELLINGS;
        });
        return List.copyOf(ids);
    }

    private static byte[] stem(Name capitals) {
        return Arrays.copyOf(Ids.digest(capitals), DIGEST_BYTES);
    }
}
