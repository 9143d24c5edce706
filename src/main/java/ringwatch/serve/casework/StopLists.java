package ringwatch.serve.casework;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.pipeline.sink.Movement;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** Walks the lists of stopped transfers, and jumps over those that are known to wait no longer. Any thread may call. */
final class StopLists {
    private static final int MAX_LISTS = 256;
    private static final int RUNS_OF_A_BANK = 256;

    /** The order is that of {@link Waiting}'s cursors, and part of the format. */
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

    /** They hold only waits that have ended for good. Forgetting is final too, and a list grows only at its end. So they stay true. */
    private final ShardMemory<Map<Wanted, Runs<Long>>> resolved;

    StopLists(Archive archive, Supplier<Object> holdings) {
        this.archive = archive;
        this.resolved = new ShardMemory<>(holdings, _ -> new ConcurrentHashMap<>());
    }

    /** Gives the scan those that wait, without their alerts. */
    <T> void waiting(
            int shard,
            Wanted wanted,
            Rank from,
            BoundedScan<T> scan,
            BiFunction<Rank, TransferFile, Optional<T>> item) {
        BiFunction<Rank, TransferFile, Optional<T>> ifWaiting =
                (rank, file) -> file.movement() == Movement.WAITING ? item.apply(rank, file) : Optional.empty();
        walk(shard, wanted, from, TransferFile::mayYetWait, runsOf(shard, wanted), scan, ifWaiting);
    }

    /** The same for a reader of all three sources, who gets each stopped transfer from only one. */
    <T> void once(
            int shard,
            Wanted wanted,
            boolean onlyWaiting,
            Rank from,
            BoundedScan<T> scan,
            BiFunction<Rank, TransferFile, Optional<T>> item) {
        long lastRow = wanted.source == Source.STOPPED ? Long.MAX_VALUE : firstListedRow(shard) - 1;
        var old = new Wanted(
                wanted.source,
                wanted.bank,
                wanted.source == Source.TIMEOUTS ? Math.min(lastRow, wanted.through) : wanted.through);
        BiFunction<Rank, TransferFile, Optional<T>> ifOwn =
                (rank, file) -> wanted.source != Source.ALERTED || isOnlyAlerted(shard, file, lastRow)
                        ? item.apply(rank, file)
                        : Optional.empty();
        if (onlyWaiting) {
            waiting(shard, old, from, scan, ifOwn);
        } else {
            walk(shard, old, from, _ -> true, new Runs<>(), scan, ifOwn);
        }
    }

    private boolean isOnlyAlerted(int shard, TransferFile file, long lastRow) {
        var row = file.stored().row();
        var number = archive.facts.get(shard, Table.ROWS, FactKey.of(file.position()));
        return row != null
                && file.wasStopped()
                && !row.timedOut()
                && number != null
                && FactKey.number(number) <= lastRow;
    }

    long firstListedRow(int shard) {
        long[] first = {Long.MAX_VALUE};
        var prefix = new Indexes.Worklist.Stopped("").prefix();
        archive.facts.scanNumbers(shard, Table.WORKLISTS, prefix, 0, Long.MAX_VALUE, (key, _) -> {
            first[0] = FactKey.number(key);
            return false;
        });
        return first[0];
    }

    /** Seeks again after each run that it can jump over. An entry stays for as long as its transfer, which a slow check keeps longer than its row is in the feed. */
    private <T> void walk(
            int shard,
            Wanted wanted,
            Rank from,
            Predicate<TransferFile> counts,
            Runs<Long> runs,
            BoundedScan<T> scan,
            BiFunction<Rank, TransferFile, Optional<T>> item) {
        var prefix =
                wanted.source == Source.STOPPED ? new Indexes.Worklist.Stopped(wanted.bank).prefix() : FactKey.NONE;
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
                    var file = wanted.source == Source.ALERTED
                            ? ifKept(number)
                                    .map(at -> archive.withoutAlerts(shard, at))
                                    .filter(counts)
                            : ifKept(FactKey.number(value)).flatMap(at -> ofRow(shard, at, number, counts));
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

    private Optional<Long> ifKept(long position) {
        return Optional.of(position)
                .filter(_ -> position > archive.facts.cutoff().records());
    }

    /** Stops are too sparse to share a block, so each table that it reads costs one. Without its row, an unresolved transfer waits. */
    private Optional<TransferFile> ofRow(int shard, long position, long row, Predicate<TransferFile> counts) {
        return Optional.of(archive.withoutRow(shard, position))
                .filter(counts)
                .map(file -> archive.withRow(shard, file, FactKey.of(row)));
    }

    private Runs<Long> runsOf(int shard, Wanted wanted) {
        var bank = wanted.source == Source.STOPPED ? wanted.bank : "";
        var lists = resolved.of(shard);
        if (lists.size() > MAX_LISTS) {
            lists.keySet().removeIf(list -> !list.bank.isEmpty());
        }
        return lists.computeIfAbsent(
                new Wanted(wanted.source, bank, 0), _ -> bank.isEmpty() ? new Runs<>() : new Runs<>(RUNS_OF_A_BANK));
    }
}
