package ringwatch.cluster.ledger;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.model.Uuids;

/**
 * Gives the copies of a UETR that are under way together the letter case of the first in the log, so that one shard rules on them
 * all. An older spelling is found by the look-up that comes before the log, and the two must {@linkplain #knowsAllAfter meet}.
 * The hashes and the bounds are part of the format.
 */
public final class RecentUuids {
    /** Longer than a node goes on offering a transfer after it has looked its id up. */
    static final long KEPT_MICROS = 10_000_000;

    static final int KEPT_IDS = 1 << 19;

    /** In a spelling, above the bits of its {@linkplain Uuids#capitals capitals}. */
    private static final long CAME_AS_UETR = 1L << 40;

    /** The ids that one proposal brought, in pairs: the hash of the id in small letters, and its spelling. */
    public record Batch(long firstPosition, long[] ids) {}

    private final ArrayDeque<Batch> batches;
    private final Long2LongOpenHashMap spellings = new Long2LongOpenHashMap();

    /** The first position of the last batch that it forgot. */
    private long forgottenThrough;

    RecentUuids(List<Batch> state, long forgottenThrough) {
        this.forgottenThrough = forgottenThrough;
        batches = new ArrayDeque<>(state);
        for (var batch : state) {
            for (int i = 0; i < batch.ids.length; i += 2) {
                spellings.put(batch.ids[i], batch.ids[i + 1]);
            }
        }
    }

    /** Takes the transfers that are saved from a position on, and gives them under the ids that count. */
    Events.Live inFirstSpellings(Events.Live transfers, long firstPosition) {
        var candidates = LiveBatches.taggedOr(Name::hasRoomForOddUuid, transfers.packed(), transfers.offsets());
        if (candidates.isEmpty()) {
            return transfers;
        }
        var newIds = new LongArrayList();
        var respelt = new Int2ObjectLinkedOpenHashMap<Transfer>();
        candidates.stream().forEach(index -> {
            var transfer = LiveBatches.unpack(transfers.packed(), transfers.offsets()[index]);
            firstSpelling(transfer, newIds)
                    .ifPresent(id -> respelt.put(index, transfer.under(id).respelt()));
        });
        if (!newIds.isEmpty()) {
            batches.add(new Batch(firstPosition, newIds.toLongArray()));
        }
        while (spellings.size() > KEPT_IDS) {
            forgetOldest();
        }
        return respelt.isEmpty() ? transfers : LiveBatches.replace(transfers, respelt);
    }

    void forgetThrough(LongSupplier position) {
        while (!batches.isEmpty() && batches.getFirst().firstPosition <= position.getAsLong()) {
            forgetOldest();
        }
    }

    boolean knowsAllAfter(long lookedUpAt) {
        return forgottenThrough <= lookedUpAt;
    }

    long forgottenThrough() {
        return forgottenThrough;
    }

    List<Batch> state() {
        return List.copyOf(batches);
    }

    /** Empty if its own id stands. Ids compare exactly, unless one of them came as a UETR. */
    private Optional<Name> firstSpelling(Transfer transfer, LongArrayList newIds) {
        long asUetr = transfer.print().isOfUetr() ? CAME_AS_UETR : 0;
        var respelt = Uuids.inSmallLettersIfNot(transfer.id());
        if (respelt.isEmpty() && asUetr == 0) {
            return Optional.empty();
        }
        var small = respelt.orElse(transfer.id());
        long capitals = respelt.isEmpty() ? 0 : Uuids.capitals(transfer.id());
        long hash = Hashing.komihash5_0().hashBytesToLong(small.packed());
        long first = spellings.putIfAbsent(hash, capitals | asUetr);
        if (first == 0) {
            newIds.add(hash);
            newIds.add(capitals | asUetr);
            return Optional.empty();
        }
        long firstCapitals = first & ~CAME_AS_UETR;
        return firstCapitals != capitals && ((first | asUetr) & CAME_AS_UETR) != 0
                ? Optional.of(Uuids.withCapitals(small, firstCapitals))
                : Optional.empty();
    }

    private void forgetOldest() {
        forgottenThrough = batches.element().firstPosition;
        long[] ids = batches.remove().ids;
        for (int i = 0; i < ids.length; i += 2) {
            spellings.remove(ids[i]);
        }
    }
}
