package ringwatch.cluster.parcel;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import ringwatch.base.loop.Loop;
import ringwatch.base.model.Keys;
import ringwatch.cluster.ledger.Change;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.SavedEvents;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Presence;
import ringwatch.store.Disk;

/** A node's three parts in moving parcels, wired together: it packs them, keeps them, and fetches its portions. Owned by the front loop. */
public final class ParcelPost {
    /**
     * What it needs of its node.
     *
     * @param loop for work on rows
     * @param diskLoop for waiting on the disk
     * @param memoryBytes what it may hold: half for parcels that others will ask about, and half for portions that wait for the writer
     */
    public record Node(
            Loop front,
            Loop loop,
            Loop diskLoop,
            Mesh mesh,
            Ledger ledger,
            Presence presence,
            Keys keys,
            Disk disk,
            long incarnation,
            long memoryBytes,
            Duration rebuildAfter) {}

    /** A node that has this part of its memory under way has enough for the pace of a full-size import. */
    private static final int UNDER_WAY_DIVISOR = 16;

    private final Node node;
    private final Keeper keeper;
    private final PortionServer server;
    private final Packer packer;
    private final PortionFetcher fetcher;

    /** The shards that the writer will hold when it has come this far. */
    private BitSet shards = new BitSet();

    private long floorIndex;

    /** {@code isWanted}: whether history should go beside the log now. {@code onPortions} is called on any thread when some have come. */
    public ParcelPost(Node node, Packer.Mules mules, BooleanSupplier isWanted, Runnable onPortions) {
        this.node = node;
        var files = new ParcelFiles(node.disk);
        long half = node.memoryBytes / 2;
        Supplier<Succession> succession =
                () -> new Succession(node.ledger.placement(), node.presence, node.rebuildAfter.toNanos());
        keeper = new Keeper(node.diskLoop, node.mesh, node.ledger, succession, files, half);
        server = new PortionServer(node.loop, node.mesh, node.ledger, node.keys, files, keeper::onUnreadable, half);
        packer = new Packer(
                new Packer.Context(node.front, node.loop, node.mesh, node.ledger, node.keys, mules, isWanted),
                node.incarnation,
                new KeeperChoice(node.mesh.self(), node.presence),
                server,
                node.memoryBytes / UNDER_WAY_DIVISOR);
        fetcher = new PortionFetcher(
                node.loop, node.mesh, node.ledger, node.presence, succession, node.incarnation, half, onPortions);
    }

    public Packer packer() {
        return packer;
    }

    /** Whether this start has had every parcel that the log counts on it for. */
    public boolean isComplete() {
        return keeper.isComplete();
    }

    /** Whether it has yet to take over parcels from another node. */
    public boolean owesAny() {
        return keeper.owesAny();
    }

    /** Only while the ledger is up to date. */
    public void tick() {
        keeper.review();
        if (node.ledger.parcels().floorIndex() > floorIndex && server.holdsAny()) {
            long index = node.ledger.parcels().floorIndex();
            floorIndex = index;
            node.loop.execute(() -> server.forgetThrough(index));
        }
    }

    /** For a writer that begins from the ledger as it stands, with these shards whole. */
    public Delivery begin(SavedEvents unannounced, BitSet whole) {
        var claims = new ArrayList<Claim>();
        shards = whole;
        claim(unannounced, claims);
        shards = node.ledger.placement().shardsOf(node.mesh.self());
        return deliveryOf(claims);
    }

    /** For the entry that the ledger has just applied. */
    public Delivery order(List<Change> changes) {
        var claims = new ArrayList<Claim>(0);
        for (var change : changes) {
            if (change instanceof Change.Accepted saved) {
                claim(saved.events(), claims);
            } else if (change instanceof Change.Placed placed) {
                shards = placed.placement().shardsOf(node.mesh.self());
            }
        }
        return deliveryOf(claims);
    }

    /** A node without shards needs no row. Its handles stay, and cost it no copy. */
    private void claim(SavedEvents events, List<Claim> claims) {
        events.forEachHandle((handle, lastPosition) -> {
            var claim = new Claim(handle, shards, lastPosition, node.ledger.index());
            claim.isSettled = shards.isEmpty();
            claims.add(claim);
        });
    }

    private Delivery deliveryOf(List<Claim> claims) {
        if (!claims.isEmpty()) {
            fetcher.add(claims.stream().filter(claim -> !claim.isSettled).toList());
        }
        return new Delivery(claims, fetcher);
    }
}
