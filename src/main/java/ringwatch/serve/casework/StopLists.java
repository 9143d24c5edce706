package ringwatch.serve.casework;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.Movement;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** Walks the lists of stopped transfers, and jumps over those that are known to wait no longer. Any thread may call. */
final class StopLists {
    private static final int MAX_LISTS = 256;
    private static final int RUNS_OF_A_BANK = 256;

    /** The order is that of {@link Waiting}'s cursors. */
    enum Source {
        /** By the numbers of their rows. */
        TIMEOUTS,
        /** With a strong alert, by position. */
        ALERTED,
        /** All since format 6, by the numbers of their rows. Only this has a list for each bank. */
        STOPPED
    }

    /** The bank is empty for all. */
    record Wanted(Source source, String bank, long through) {}

    private final Archive archive;

    /** The end of a wait is final, as is forgetting, and a list grows only at its end. So they stay true. */
    private final ShardMemory<Map<Wanted, Runs<Long>>> resolved;

    StopLists(Archive archive, Supplier<Object> holdings) {
        this.archive = archive;
        this.resolved = new ShardMemory<>(holdings, _ -> new ConcurrentHashMap<>());
    }

    /**
     * Gives the scan those that wait, and seeks again after each run that it can jump over. An entry stays for as long as its transfer,
     * which a slow check keeps longer than its row is in the feed.
     */
    <T> void scan(
            int shard,
            Wanted wanted,
            Rank from,
            BoundedScan<T> scan,
            BiFunction<Rank, TransferFile, Optional<T>> item) {
        var bank = wanted.source == Source.STOPPED ? wanted.bank : "";
        var runs = runsOf(shard, wanted.source, bank);
        var prefix = wanted.source == Source.STOPPED ? new Indexes.Worklist.Stopped(bank).prefix() : FactKey.NONE;
        var table = switch (wanted.source) {
            case TIMEOUTS -> Table.TIMEOUTS;
            case ALERTED -> Table.TRANSFER_ALERTS;
            case STOPPED -> Table.WORKLISTS;
        };
        long[] after = {runs.skip(Math.max(0, from.major() - 1))};
        for (boolean[] jumped = {true}; jumped[0]; ) {
            jumped[0] = false;
            archive.facts.stored().scan(shard, table, prefix, FactKey.of(prefix, after[0] + 1), (key, value) -> {
                long number = ByteBuffer.wrap(key).getLong(prefix.length);
                if (number <= after[0] || number > wanted.through) {
                    return number <= wanted.through;
                }
                boolean looked = scan.step(Rank.of(number), () -> {
                    var file = ifWaiting(shard, wanted.source == Source.ALERTED ? number : FactKey.number(value));
                    runs.add(after[0], file.isEmpty() ? number : number - 1);
                    return file.filter(it -> wanted.bank.isEmpty()
                                    || wanted.bank.equals(
                                            Indexes.bankOf(it.transfer().id())))
                            .flatMap(it -> item.apply(Rank.of(number), it));
                });
                after[0] = runs.skip(number);
                jumped[0] = looked && after[0] > number;
                return looked && !jumped[0];
            });
        }
    }

    private Optional<TransferFile> ifWaiting(int shard, long position) {
        return position <= archive.facts.cutoff().records()
                ? Optional.empty()
                : Optional.of(archive.transfer(shard, position)).filter(file -> file.movement() == Movement.WAITING);
    }

    private Runs<Long> runsOf(int shard, Source source, String bank) {
        var lists = resolved.of(shard);
        if (lists.size() > MAX_LISTS) {
            lists.keySet().removeIf(list -> !list.bank.isEmpty());
        }
        return lists.computeIfAbsent(
                new Wanted(source, bank, 0), _ -> bank.isEmpty() ? new Runs<>() : new Runs<>(RUNS_OF_A_BANK));
    }
}
