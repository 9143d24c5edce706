package ringwatch.tools.dataset;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.input.BadInput;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.client.RingwatchClient;

/**
 * Keeps a history from saving a payment that the cluster has in another id space: {@code T1} as a bank's {@code NAME:T1}, or
 * the reverse, or a statement's credit as the paying bank's. Such a <i>twin</i> has the same accounts, amount and time. Safe on any thread.
 *
 * <p>A row with no bank may be any bank's, so a long history has too many twins to ask for. Past a bound, it asks for those of each
 * chunk's newest and oldest rows, which is where two exports overlap, and for all of a chunk in which it finds one.
 */
final class IdSpaces {
    static final int MAX_UNPROMPTED_LOOKUPS = 50_000;
    private static final int NEWEST_ROWS = 3;
    private static final int NAMED_BANKS = 5;

    private final StoredRows stored;
    private final boolean hasBankColumn;
    private final boolean isStatement;
    private final Set<String> banks = new TreeSet<>();

    /** Whether a row can have a twin at all. */
    private final boolean mayHaveTwins;

    private final Set<String> tokenless = ConcurrentHashMap.newKeySet();
    private final AtomicLong twins = new AtomicLong();

    /** The size of each chunk that was only sampled, by its place. */
    private final Map<Long, Integer> sampled = new ConcurrentHashMap<>();

    IdSpaces(RingwatchClient client, Table table) {
        stored = new StoredRows(client);
        hasBankColumn = !table.header().sourceOf(FileKind.BANK).equals(Source.NONE);
        var directions = table.dialect().stated().meanings().directions();
        isStatement = directions.goBySign() || !directions.credits().isEmpty();
        client.get("/v1/tokens")
                .join()
                .orThrow()
                .json()
                .required("items")
                .valueStream()
                .filter(token -> token.required("role").asString().equals("bank"))
                .forEach(token -> banks.add(token.required("name").asString()));
        mayHaveTwins = hasBankColumn || (!banks.isEmpty() && hasLiveTransfers(client));
    }

    /** Gives a chunk's rows that have no twin. */
    Parsed withoutTwins(Parsed chunk, int number) {
        var rows = hasBankColumn ? withoutMisspeltBanks(chunk) : chunk;
        if (!mayHaveTwins) {
            return rows;
        }
        long before = (long) number * ChunkLoader.CHUNK_EVENTS;
        rows = without(rows, before, hasBankColumn ? 1 : banks.size(), this::twinsOf);
        // A long history of the paying banks' own rows would take many times as long, and only a statement has another
        // bank's.
        return hasBankColumn && (isStatement || before * banks.size() < MAX_UNPROMPTED_LOOKUPS)
                ? without(rows, before, banks.size() - 1, this::inOtherBanks)
                : rows;
    }

    private Parsed without(
            Parsed rows, long rowsBefore, int twinsOfEach, Function<Transfer, Stream<Transfer>> twinsOf) {
        var transfers = rows.events().stream().map(IdSpaces::transferOf).toList();
        if (transfers.isEmpty()) {
            return rows;
        } else if ((rowsBefore + transfers.size()) * twinsOfEach > MAX_UNPROMPTED_LOOKUPS
                && haveTwins(ends(transfers), twinsOf).isEmpty()) {
            sampled.put(rowsBefore, transfers.size());
            return rows;
        }
        var doubled = haveTwins(transfers, twinsOf);
        twins.addAndGet(doubled.size());
        var lines = new HashSet<>(rows.lines());
        doubled.forEach(index -> lines.remove(rows.lines().get(index)));
        return rows.only(lines);
    }

    /** Once all chunks are through. */
    Stream<String> notes() {
        var notes = new ArrayList<String>();
        if (twins.get() > 0) {
            notes.add(twins + " rows are not saved again, since the cluster has them "
                    + (hasBankColumn ? "in another id space" : "in their banks' id spaces"));
        }
        if (!hasBankColumn && !banks.isEmpty()) {
            notes.add("it has no column bank, so no bank can read or report its transfers");
        }
        if (!sampled.isEmpty()) {
            long unasked = sampled.values().stream().mapToLong(size -> size).sum();
            notes.add("of " + unasked + " rows, only the newest and oldest in each " + ChunkLoader.CHUNK_EVENTS
                    + " were looked for in " + (hasBankColumn ? "other id spaces" : "the banks' id spaces"));
        }
        if (!tokenless.isEmpty()) {
            notes.add("no bank's token is named " + String.join(" or ", new TreeSet<>(tokenless))
                    + " yet. If the column bank has other names than the tokens, give --ignore-column bank");
        }
        return notes.stream();
    }

    /** Names compare exactly, so {@code NORTH}'s history would never meet the transfers of {@code north}. */
    private Parsed withoutMisspeltBanks(Parsed chunk) {
        var sound = new Parsed(chunk.problems());
        for (int i = 0; i < chunk.events().size(); i++) {
            var bank = Subject.senderOf(transferOf(chunk.events().get(i)).id());
            boolean isUnknown = !bank.equals(Subject.HUB) && !banks.contains(bank);
            var meant =
                    isUnknown ? banks.stream().filter(bank::equalsIgnoreCase).findFirst() : Optional.<String>empty();
            if (meant.isPresent()) {
                chunk.problems()
                        .put(
                                chunk.lines().get(i),
                                new BadInput("bank", bank, meant.get() + ", as its token is named").getMessage());
                continue;
            } else if (isUnknown && tokenless.size() < NAMED_BANKS) {
                tokenless.add(BadInput.shown(bank));
            }
            sound.add(chunk.events().get(i), chunk.lines().get(i));
        }
        return sound;
    }

    /** The indexes of those that have one. */
    private List<Integer> haveTwins(List<Transfer> transfers, Function<Transfer, Stream<Transfer>> twinsOf) {
        var found = stored.samePayments(transfers.stream().flatMap(twinsOf).toList()).stream()
                .map(Entry::of)
                .collect(Collectors.toCollection(HashSet::new));
        var doubled = new ArrayList<Integer>();
        // Of twins in one chunk, a bank's stays. A statement of two accounts has both entries of a payment between
        // them.
        for (boolean ofBanks : List.of(true, false)) {
            for (int i = 0; i < transfers.size(); i++) {
                var row = transfers.get(i);
                if (isOfBank(row) == ofBanks
                        && (twinsOf.apply(row).map(Entry::of).anyMatch(found::contains)
                                || (!found.add(Entry.of(row)) && isStatement))) {
                    doubled.add(i);
                }
            }
        }
        return doubled;
    }

    /** Without the payee's country, which a credit lacks. */
    private record Entry(Name id, Name payer, Name payee, long amountMinor, long timeMicros) {
        static Entry of(Transfer row) {
            return new Entry(row.id(), row.payer(), row.payee(), row.amountMinor(), row.timeMicros());
        }
    }

    private Stream<Transfer> inOtherBanks(Transfer row) {
        return Subject.inHubsSpace(row.id()).filter(_ -> isOfBank(row)).stream()
                .flatMap(id -> banks.stream().map(bank -> row.under(Name.of(bank + ":" + id))))
                .filter(other -> !other.equals(row));
    }

    private boolean isOfBank(Transfer row) {
        return hasBankColumn && banks.contains(Subject.senderOf(row.id()));
    }

    /** What stands before a colon may be a bank that has no token yet, or a part of the id. */
    private Stream<Transfer> twinsOf(Transfer row) {
        return Stream.concat(
                Subject.inHubsSpace(row.id()).filter(_ -> hasBankColumn).map(row::under).stream(),
                isOfBank(row) ? Stream.empty() : banks.stream().map(bank -> row.under(Name.of(bank + ":" + row.id()))));
    }

    private static List<Transfer> ends(List<Transfer> transfers) {
        var byTime = transfers.stream()
                .sorted(Comparator.comparingLong(Transfer::timeMicros))
                .toList();
        return Stream.concat(
                        Stream.of(byTime.getFirst()), byTime.reversed().stream().limit(NEWEST_ROWS))
                .toList();
    }

    private static Transfer transferOf(Event row) {
        return ((Event.History) row).transfer();
    }

    private static boolean hasLiveTransfers(RingwatchClient client) {
        return client.get("/v1/totals")
                        .join()
                        .orThrow()
                        .json()
                        .required("live_transfers")
                        .asLong()
                > 0;
    }
}
