package ringwatch.pipeline.check.trail;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Transfer;
import ringwatch.store.Direction;
import ringwatch.store.Disk;
import ringwatch.store.Edge;
import ringwatch.store.EdgeMemory;
import ringwatch.store.EdgeStore;
import ringwatch.store.Edges;
import ringwatch.store.FactKey;
import ringwatch.store.Facts;
import ringwatch.store.LargeLists;
import ringwatch.store.Ref;
import ringwatch.store.Selection;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.store.edges.RunEdgeStore;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Part;

/**
 * The {@code meridian} history in real edge stores, kept in a folder between runs. Transfers are worked out from their
 * position instead of being stored, and there is no reference data.
 */
final class MeridianGraph implements Edges, Facts, LargeLists {
    private static final int STORES = Integer.getInteger("stores", Meter.NODES);
    private static final int BATCH = 1 << 22;
    private static final int BATCHES_IN_A_RUN = 8;
    private static final String MANIFEST = "manifest";
    private static final String AGE = "age";
    private static final int LIVE_IN_A_RUN = 200_000;

    /** The largest provider takes the live traffic of the next two, which gives it 11% of all. */
    private static final boolean HOT_HUB = Boolean.getBoolean("hotHub");

    final Meridian meridian;
    final Keys keys;
    private final long history;
    private final List<Disk> disks;
    private final List<? extends EdgeStore> stores;
    private long nextLive;

    MeridianGraph(Meridian meridian, Path folder) {
        this.meridian = meridian;
        keys = new Keys(meridian.seed(), Keys.MAX_SHARDS);
        history = meridian.size(Part.HISTORY);
        var own = folder.resolve(meridian.seed() + "-" + meridian.scale());
        disks = IntStream.range(0, STORES)
                .<Disk>mapToObj(store -> new MappedDisk(own.resolve("store" + store)))
                .toList();
        stores = disks.stream()
                .map(disk -> RunEdgeStore.open(disk, keys, disk.read(MANIFEST).orElse(new byte[0])))
                .toList();
        if (stores.getFirst().size() == 0) {
            loadHistory();
        }
        nextLive = disks.getFirst().read(AGE).map(FactKey::number).orElse(0L);
        age(Long.getLong("aged", 0));
        if (memory().getFirst().coldBytes() == 0) {
            touchAllBlocks();
        }
    }

    /** Saves and announces the next live transfers, without the resends. */
    List<Saved> saveLive(int count) {
        var saved = LongStream.range(nextLive, nextLive += count)
                .parallel()
                .filter(index -> meridian.firstSending(index) == index)
                .mapToObj(index -> new Saved(history + 1 + index, new Event.Live(live(index))))
                .toList();
        for (var event : saved) {
            var transfer = ((Event.Live) event.event()).transfer();
            long payer = keys.key(transfer.payer());
            long payee = keys.key(transfer.payee());
            long ref = Ref.of(event.position(), keys.shard(transfer.id()));
            storeOf(payer).add(payer, Direction.OUT, payee, transfer.amountMinor(), transfer.timeMicros(), ref);
            storeOf(payee).add(payee, Direction.IN, payer, transfer.amountMinor(), transfer.timeMicros(), ref);
        }
        stores.forEach(store -> store.announce(announced(), new long[0]));
        return saved;
    }

    boolean paysIntoHighRisk(Saved live) {
        return meridian.isHighRisk(
                meridian.liveLeg(live.position() - history - 1).payee());
    }

    List<EdgeMemory> memory() {
        return stores.stream().map(EdgeStore::memory).toList();
    }

    long diskReads() {
        return memory().stream().mapToLong(EdgeMemory::diskReads).sum();
    }

    long announced() {
        return history + nextLive;
    }

    @Override
    public Slice slice(Band band, int limit, long position) {
        return storeOf(band.account()).slice(band, limit, position);
    }

    @Override
    public void prefetch(List<Band> bands) {
        storeOf(bands.getFirst().account()).prefetch(bands);
    }

    @Override
    public List<Edge> select(Selection selection, long position) {
        return storeOf(selection.band().account()).select(selection, position);
    }

    @Override
    public boolean scan(long account, Direction direction, long position, Edges.Visitor visitor) {
        return storeOf(account).scan(account, direction, position, visitor);
    }

    @Override
    public long degree(long account, Direction direction) {
        return storeOf(account).degree(account, direction);
    }

    @Override
    public long[] largestAccounts(int shard) {
        return stores.get(shard % STORES).largestAccounts(shard);
    }

    @Override
    public EdgeStore.Page pageOfList(long account, Direction direction, long position, byte[] from, int maxEdges) {
        return storeOf(account).pageOfList(account, direction, position, from, maxEdges);
    }

    @Override
    public byte[] get(int shard, Table table, byte[] key) {
        long position = FactKey.number(key);
        Transfer transfer = position <= history ? meridian.history(position - 1) : live(position - history - 1);
        return Transfers.factsOf(shard, position, new Event.History(transfer))
                .getLast()
                .value();
    }

    @Override
    public void scan(int shard, Table table, byte[] prefix, byte[] from, Facts.Visitor visitor) {
        // Only reference data is scanned.
    }

    private Transfer live(long index) {
        var transfer = meridian.live(index);
        var leg = meridian.liveLeg(index);
        return !HOT_HUB
                ? transfer
                : new Transfer(
                        transfer.id(),
                        afterMerger(leg.payer()),
                        afterMerger(leg.payee()),
                        leg.amountMinor(),
                        leg.timeMicros(),
                        false,
                        null);
    }

    private Name afterMerger(long account) {
        return meridian.account(account == 2 || account == 3 ? 1 : account);
    }

    private EdgeStore storeOf(long account) {
        return stores.get(keys.shard(account) % STORES);
    }

    /** A block is mapped and verified when first read. A node that has run for a minute has paid for that. */
    private void touchAllBlocks() {
        long accounts = meridian.size(Part.ACCOUNTS);
        LongStream.range(0, accounts)
                .parallel()
                .filter(account -> account % 32 == 0 || account < accounts / 50)
                .map(account -> keys.key(meridian.account(account)))
                .forEach(key -> {
                    scan(key, Direction.OUT, history, (_, _, _, _) -> true);
                    scan(key, Direction.IN, history, (_, _, _, _) -> true);
                });
    }

    private void loadHistory() {
        var keyOf = new long[(int) meridian.size(Part.ACCOUNTS)];
        Arrays.parallelSetAll(keyOf, account -> keys.key(meridian.account(account)));
        for (long first = 0; first < history; first += BATCH) {
            long start = first;
            var legs = new Leg[(int) Math.min(BATCH, history - start)];
            Arrays.parallelSetAll(legs, i -> {
                var leg = meridian.historyLeg(start + i);
                return new Leg(keyOf[(int) leg.payer()], keyOf[(int) leg.payee()], leg.amountMinor(), leg.timeMicros());
            });
            boolean seal = start + legs.length == history || (start / BATCH + 1) % BATCHES_IN_A_RUN == 0;
            IntStream.range(0, STORES).parallel().forEach(store -> load(store, start, legs, seal));
        }
    }

    private void load(int number, long start, Leg[] keyedLegs, boolean seal) {
        var store = stores.get(number);
        for (int i = 0; i < keyedLegs.length; i++) {
            var leg = keyedLegs[i];
            long ref = Ref.of(start + i + 1, 0);
            if (keys.shard(leg.payer()) % STORES == number) {
                store.add(leg.payer(), Direction.OUT, leg.payee(), leg.amountMinor(), leg.timeMicros(), ref);
            }
            if (keys.shard(leg.payee()) % STORES == number) {
                store.add(leg.payee(), Direction.IN, leg.payer(), leg.amountMinor(), leg.timeMicros(), ref);
            }
        }
        store.announce(start + keyedLegs.length, new long[0]);
        if (seal) {
            checkpoint(number);
        }
    }

    /**
     * Stores so many live transfers in all. A node merges an import into one run, and live traffic adds a few small ones. Without
     * this a shard has several large runs.
     */
    private void age(long transfers) {
        while (nextLive < transfers) {
            saveLive(LIVE_IN_A_RUN);
            IntStream.range(0, STORES).parallel().forEach(this::checkpoint);
            disks.getFirst().replace(AGE, FactKey.of(nextLive));
        }
    }

    private void checkpoint(int number) {
        var store = stores.get(number);
        do {
            disks.get(number).replace(MANIFEST, store.freeze().get());
            store.onCheckpointed();
        } while (store.compact());
    }
}
