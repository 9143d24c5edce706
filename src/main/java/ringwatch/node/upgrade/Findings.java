package ringwatch.node.upgrade;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.OldNames;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Since;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.Sealed;
import ringwatch.pipeline.write.GraphWriter;
import ringwatch.store.Aliases;
import ringwatch.store.Damaged;
import ringwatch.store.Disk;
import ringwatch.store.FactKey;
import ringwatch.store.Table;
import ringwatch.store.Transfers;
import ringwatch.store.legacy.StrayIds;
import ringwatch.store.reference.StoredEvents;

/**
 * The stored events that have old names or {@link Aliases}, shard by shard, and the transfers whose edges this node has lost. They lie
 * in files beside the checkpoint. Owned by one thread.
 */
final class Findings {
    static final String FILE = "old-names";

    private static final int PAGE_EVENTS = 4096;

    private static final String LOST_LEGS = FILE + "-lost-";

    private static final Codec<Action> ACTION = Codec.of(Action.class);

    /** The format rises with each release that spells names anew, so that a node searches again. */
    private static final Sealed<Index> INDEX = new Sealed<>(Index.class, 4);

    private static final Sealed<Index> THIRD_INDEX = new Sealed<>(Index.class, 3);
    private static final Sealed<EarlierIndex> EARLIER_INDEX = new Sealed<>(EarlierIndex.class, 1);
    private static final Sealed<Page> PAGE = new Sealed<>(Page.class, 1);

    /** How far this node's upgrade has come. The order is part of the stored format. */
    enum Stage {
        SEARCHING,
        /** All shards are listed, and the checkpoint is past the last entry that an earlier release wrote. */
        LISTED,
        DONE
    }

    /** One shard's list is whole. When it was made, the log was announced through this position. */
    record Listing(
            int shard,
            int pages,
            long announcedThrough,
            boolean hasStrayIds,
            @Since(4) @Nullable EdgeCounts edges) {}

    /** A backup may be unpacked over the folder of a cluster whose upgrade was done. */
    private record Index(
            String cluster,
            Stage stage,
            List<Listing> listings,
            @Since(4) int lostPages) {}

    private record EarlierListing(int shard, int pages, long announcedThrough) {}

    private record EarlierIndex(Stage stage, List<EarlierListing> listings) {}

    private record Page(List<Saved> events) {}

    private final String cluster;
    private final Disk disk;
    private final TreeMap<Integer, Listing> listings = new TreeMap<>();
    private Stage stage = Stage.SEARCHING;
    private int lostPages;

    Findings(UUID clusterId, Disk disk) {
        this.cluster = clusterId.toString();
        this.disk = disk;
        disk.read(FILE)
                .filter(bytes -> !isOfEarlierUpgrade(bytes))
                .map(bytes -> INDEX.open(bytes).orElseThrow(() -> damaged(FILE)))
                .filter(index -> index.cluster.equals(cluster))
                .ifPresent(index -> {
                    stage = index.stage;
                    lostPages = index.lostPages;
                    index.listings.forEach(listing -> listings.put(listing.shard, listing));
                });
    }

    private static boolean isOfEarlierUpgrade(byte[] bytes) {
        return EARLIER_INDEX.isOf(bytes) || THIRD_INDEX.isOf(bytes);
    }

    /** Empty if the file is not an earlier release's. */
    static Optional<Stage> earlierStage(Disk disk) {
        return disk.read(FILE)
                .filter(Findings::isOfEarlierUpgrade)
                .map(bytes -> (THIRD_INDEX.isOf(bytes)
                                ? THIRD_INDEX.open(bytes).map(Index::stage)
                                : EARLIER_INDEX.open(bytes).map(EarlierIndex::stage))
                        .orElseThrow(() -> damaged(FILE)));
    }

    Stage stage() {
        return stage;
    }

    /** Also makes the listings durable. */
    void reach(Stage next) {
        stage = next;
        disk.replace(FILE, INDEX.seal(new Index(cluster, stage, listings(), lostPages)));
    }

    List<Listing> listings() {
        return List.copyOf(listings.values());
    }

    boolean has(int shard) {
        return listings.containsKey(shard);
    }

    boolean isEmpty() {
        return lostPages == 0
                && listings.values().stream().allMatch(listing -> listing.pages == 0 && !listing.hasStrayIds);
    }

    /** Where the announced position stood until the first node had upgraded. */
    long announcedThrough() {
        return listings.values().stream()
                .mapToLong(Listing::announcedThrough)
                .min()
                .orElse(0);
    }

    /** By shard, once all are listed. */
    List<EdgeCounts> edgeCounts() {
        return listings.values().stream()
                .map(listing -> Objects.requireNonNull(listing.edges))
                .toList();
    }

    void addLostLegs(List<Saved> legs) {
        disk.replace(LOST_LEGS + lostPages++, PAGE.seal(new Page(legs)));
    }

    Stream<Saved> lostLegs() {
        return IntStream.range(0, lostPages).boxed().flatMap(page -> eventsIn(LOST_LEGS + page).stream());
    }

    /** Its pages must be stored already. */
    void add(Listing listing) {
        listings.put(listing.shard, listing);
    }

    /**
     * Lists one of this node's own shards. It counts once it is {@linkplain #add added}. From any thread.
     *
     * @param oldThrough the last position that an earlier release saved
     */
    Listing search(GraphWriter.Stores stores, int shard, long announcedThrough, long oldThrough, StrayIds strays) {
        var keys = stores.keys();
        var edges = new EdgeCounts(stores.cutoffs().latest().edges(), announcedThrough, new int[keys.shards()]);
        var page = new ArrayList<Saved>();
        int[] pages = {0};
        boolean[] hasStrayIds = {false};
        var lastUnderUetr = new TreeMap<Name, Saved>();
        Runnable turn = () -> {
            page.addAll(lastUnderUetr.values());
            store(shard, pages[0]++, PAGE.seal(new Page(page.stream().distinct().toList())));
            page.clear();
            lastUnderUetr.clear();
        };
        for (var table : List.of(Table.TRANSFERS, Table.REFERENCE, Table.ACTIONS)) {
            stores.facts().scan(shard, table, FactKey.NONE, FactKey.NONE, (key, value) -> {
                var found = eventOf(table, key, value);
                if (found.isPresent() && found.get().event() instanceof Event.Payment payment) {
                    hasStrayIds[0] |= strays.include(payment.transfer().id());
                    edges.add(keys, found.get().position(), payment.transfer());
                    Aliases.ofUnknownTxId(payment)
                            .filter(_ -> found.get().position() <= oldThrough)
                            .ifPresent(alias -> lastUnderUetr.put(alias, found.get()));
                }
                found.filter(saved -> saved.position() <= oldThrough)
                        .filter(saved -> !OldNames.respell(saved.event()).equals(saved.event())
                                || Aliases.include(saved.event()))
                        .ifPresent(page::add);
                if (page.size() + lastUnderUetr.size() >= PAGE_EVENTS) {
                    turn.run();
                }
                return true;
            });
        }
        if (!page.isEmpty() || !lastUnderUetr.isEmpty()) {
            turn.run();
        }
        return new Listing(shard, pages[0], announcedThrough, hasStrayIds[0], edges);
    }

    void store(int shard, int page, byte[] sealed) {
        disk.replace(nameOf(shard, page), sealed);
    }

    /** Empty if the shard is not listed here, or its pages are deleted. */
    Optional<byte[]> sealedPage(int shard, int page) {
        return Optional.ofNullable(listings.get(shard))
                .filter(listing -> page < listing.pages)
                .map(_ -> verified(nameOf(shard, page)));
    }

    /** Each is read from the disk whenever it is asked for. */
    List<Supplier<List<Saved>>> pages() {
        return listings.values().stream()
                .flatMap(listing -> IntStream.range(0, listing.pages).mapToObj(page -> nameOf(listing.shard, page)))
                .<Supplier<List<Saved>>>map(name -> () -> eventsIn(name))
                .toList();
    }

    /** For stores that were upgraded before they came here. This node tells others that there is nothing to respell. */
    void findNothing(int shards) {
        var none = new EdgeCounts(0, 0, new int[shards]);
        IntStream.range(0, shards).forEach(shard -> add(new Listing(shard, 0, 0, false, none)));
        reach(Stage.DONE);
    }

    /** From now on this node tells others that there is nothing to respell. */
    void deletePages() {
        listings.replaceAll((shard, listing) -> new Listing(shard, 0, listing.announcedThrough, false, listing.edges));
        reach(Stage.DONE);
        disk.list().stream().filter(name -> name.startsWith(FILE + "-")).forEach(disk::delete);
    }

    private List<Saved> eventsIn(String name) {
        return disk.read(name).flatMap(PAGE::open).orElseThrow(() -> damaged(name)).events;
    }

    private byte[] verified(String name) {
        return disk.read(name).filter(bytes -> PAGE.open(bytes).isPresent()).orElseThrow(() -> damaged(name));
    }

    private static Optional<Saved> eventOf(Table table, byte[] key, byte[] value) {
        return switch (table) {
            case TRANSFERS -> Optional.of(new Saved(FactKey.number(key), Transfers.paymentIn(value)));
            case ACTIONS -> Optional.of(new Saved(FactKey.number(key), new Event.Acted(ACTION.decode(value))));
            default -> StoredEvents.of(key, value);
        };
    }

    private static String nameOf(int shard, int page) {
        return FILE + "-" + shard + "-" + page;
    }

    static Damaged damaged(String name) {
        return new Damaged("The file " + name + " is missing or fails its checksum");
    }
}
