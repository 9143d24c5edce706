package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import ringwatch.base.model.Digests;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;

/**
 * The mules that each bank has flagged and nobody has cleared. Every node holds all mules on its heap, so these are bounded, and the
 * bounds are part of the format. Owned by the front loop.
 */
public final class BankMules {
    private static final int MAX_OF_ONE = 50_000;
    private static final int MAX_OF_ALL = 250_000;

    /** The keys of its accounts, in the order of their flags. */
    public record OfBank(String bank, long[] keys) {}

    private final Map<String, LongSet> byBank = new TreeMap<>();

    BankMules(List<OfBank> state) {
        state.forEach(each -> byBank.put(each.bank, new LongLinkedOpenHashSet(each.keys)));
    }

    List<OfBank> state() {
        return byBank.entrySet().stream()
                .map(each -> new OfBank(each.getKey(), each.getValue().toLongArray()))
                .toList();
    }

    /** A flag that it has set before takes no further room. */
    Optional<String> wantOfRoom(String bank, List<Event> events) {
        var own = byBank.getOrDefault(bank, LongSet.of());
        long further =
                keysIn(events).filter(key -> !own.contains(key)).distinct().count();
        if (further == 0) {
            return Optional.empty();
        } else if (own.size() + further > MAX_OF_ONE) {
            return refusal("a bank can have", MAX_OF_ONE);
        }
        return byBank.values().stream().mapToLong(LongSet::size).sum() + further > MAX_OF_ALL
                ? refusal("all banks together can have", MAX_OF_ALL)
                : Optional.empty();
    }

    void onFlagged(String bank, List<Event> events) {
        keysIn(events)
                .forEach(key -> byBank.computeIfAbsent(bank, _ -> new LongLinkedOpenHashSet())
                        .add(key));
    }

    void onCleared(Name account) {
        if (!byBank.isEmpty()) {
            long key = keyOf(account);
            byBank.values().removeIf(keys -> keys.remove(key) && keys.isEmpty());
        }
    }

    private static Optional<String> refusal(String who, int most) {
        return Optional.of(String.format(
                Locale.ROOT,
                "%s at most %,d mules flagged. Ask the hub's staff to flag these, or to clear others",
                who,
                most));
    }

    private static LongStream keysIn(List<Event> events) {
        return events.stream()
                .flatMapToLong(event -> event instanceof Event.Flagged row && row.flag() == Flag.MULE && !row.remove()
                        ? LongStream.of(keyOf(row.subject()))
                        : LongStream.empty());
    }

    /** No bank can make many names with one key. */
    private static long keyOf(Name account) {
        return ByteBuffer.wrap(Digests.sha256(account.packed())).getLong();
    }
}
