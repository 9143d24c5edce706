package ringwatch.node.upgrade;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;
import ringwatch.node.upgrade.Findings.Listing;
import ringwatch.node.upgrade.Findings.Stage;
import ringwatch.pipeline.write.GraphWriter;
import ringwatch.store.Disk;
import ringwatch.store.legacy.StrayIds;

/**
 * Gathers every shard's events with old names: it searches this node's own shards, and fetches the lists of the others.
 * Afterwards it hands the lists to nodes that come late. Owned by a loop that may wait for the disk.
 */
final class NameSearch {
    private static final Logger LOG = LoggerFactory.getLogger(NameSearch.class);
    private static final long TICK_NANOS = Nanos.millis(200);
    private static final int TICKS_TO_GIVE_UP = 25;
    private static final int SHARDS_AT_ONCE = 3;

    @WireId(600)
    record ListingsWanted(List<Integer> shards) {}

    @WireId(601)
    record Listings(List<Listing> listings) {}

    @WireId(602)
    record PageWanted(int shard, int page) {}

    @WireId(603)
    record PageOf(int shard, int page, byte[] sealed) {}

    /** Two copies may cut their pages differently, so a shard's list comes from one node. */
    private static final class Fetch {
        final int from;
        final Listing listing;
        int page;
        int idleTicks;

        Fetch(int from, Listing listing) {
            this.from = from;
            this.listing = listing;
        }
    }

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final GraphWriter.Stores stores;
    private final Disk disk;
    private final Findings findings;
    private final ArrayDeque<Integer> unsearched = new ArrayDeque<>();
    private @Nullable Fetch fetch;
    private @Nullable Runnable whenListed;

    NameSearch(UUID cluster, Loop loop, Mesh mesh, Ledger ledger, GraphWriter.Stores stores, Disk disk) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.stores = stores;
        this.disk = disk;
        this.findings = new Findings(cluster, disk);
        mesh.listen(
                ListingsWanted.class,
                loop,
                (from, wanted) -> mesh.send(
                        from,
                        new Listings(findings.listings().stream()
                                .filter(listing -> wanted.shards.contains(listing.shard()))
                                .toList())));
        mesh.listen(Listings.class, loop, this::onListings);
        mesh.listen(
                PageWanted.class,
                loop,
                (from, wanted) -> findings.sealedPage(wanted.shard, wanted.page)
                        .ifPresent(page -> mesh.send(
                                from, new PageOf(wanted.shard, wanted.page, page), Transport.Way.BACKGROUND)));
        mesh.listen(PageOf.class, loop, this::onPage);
    }

    Findings findings() {
        return findings;
    }

    /** The given shards must hold every event that earlier releases saved, as they spelt them. */
    void start(BitSet ownShards, long announcedThrough, Runnable whenListed) {
        LOG.info("Looking for names that an earlier release spelt in another way. This is done once");
        this.whenListed = whenListed;
        // Each copy goes in an order of its own, so that the three share the work.
        var shards = ownShards.stream().boxed().collect(Collectors.toList());
        Collections.shuffle(shards, new Random(mesh.self()));
        unsearched.addAll(shards);
        searchNext(announcedThrough);
        tick();
    }

    private void searchNext(long announcedThrough) {
        unsearched.removeIf(findings::has);
        var shards = Stream.generate(unsearched::remove)
                .limit(Math.min(SHARDS_AT_ONCE, unsearched.size()))
                .toList();
        if (shards.isEmpty()) {
            return;
        }
        fetch = fetch != null && shards.contains(fetch.listing.shard()) ? null : fetch;
        var strays = new StrayIds(ledger.grants());
        long oldThrough = ledger.savedBefore(4);
        for (var listing :
                disk.readEach(shards, shard -> findings.search(stores, shard, announcedThrough, oldThrough, strays))) {
            // A shard that moved away meanwhile was being erased.
            if (ledger.placement().shardsOf(mesh.self()).get(listing.shard())) {
                findings.add(listing);
            }
        }
        loop.execute(() -> searchNext(announcedThrough));
    }

    private void tick() {
        if (whenListed != null && unlisted().isEmpty()) {
            findings.reach(Stage.SEARCHING);
            whenListed.run();
            whenListed = null;
            return;
        }
        if (fetch != null && ++fetch.idleTicks < TICKS_TO_GIVE_UP) {
            ask(fetch);
        } else {
            fetch = null;
            ledger.placement().members().forEach(member -> mesh.send(member.id(), new ListingsWanted(unlisted())));
        }
        loop.after(TICK_NANOS, this::tick);
    }

    private void onListings(int from, Listings theirs) {
        for (var listing : whenListed == null ? List.<Listing>of() : theirs.listings) {
            if (findings.has(listing.shard())) {
                continue;
            }
            if (listing.pages() == 0) {
                findings.add(listing);
            } else if (fetch == null) {
                fetch = new Fetch(from, listing);
                ask(fetch);
            }
        }
    }

    private void onPage(int from, PageOf page) {
        if (fetch == null || from != fetch.from || page.shard != fetch.listing.shard() || page.page != fetch.page) {
            return;
        }
        findings.store(page.shard, fetch.page++, page.sealed);
        fetch.idleTicks = 0;
        if (fetch.page < fetch.listing.pages()) {
            ask(fetch);
        } else {
            findings.add(fetch.listing);
            fetch = null;
            mesh.send(from, new ListingsWanted(unlisted()));
        }
    }

    private List<Integer> unlisted() {
        return IntStream.range(0, stores.keys().shards())
                .filter(shard -> !findings.has(shard))
                .boxed()
                .toList();
    }

    private void ask(Fetch next) {
        mesh.send(next.from, new PageWanted(next.listing.shard(), next.page));
    }
}
