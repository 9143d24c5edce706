package ringwatch.cluster.parcel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Keys;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/**
 * Packs this node's chunks of history into parcels, and gives each chunk its handle once three disks have it. A chunk that gets
 * none goes through the log instead. Owned by the parcel loop, but for its public methods.
 */
public final class Packer {
    /** Each parcel costs every node a question and an answer, so a large cluster makes fewer. */
    private static final long GAP_NANOS_PER_NODE = Nanos.millis(5);

    private static final long LONGEST_GAP_NANOS = Nanos.millis(200);
    private static final int PARCEL_BYTES = 2 << 20;
    private static final long PATIENCE_NANOS = Nanos.seconds(2);
    private static final long PAUSE_NANOS = Nanos.seconds(5);

    /** Every node has to see the transfers of mules, so those stand in the handle. Any thread may ask. */
    public interface Mules {
        /** The position through which it knows every flag, or -1. */
        long knownThrough();

        /** False only if no account with this key was flagged by then. */
        boolean mayBeMule(long key);
    }

    /** What a packer works with. {@code isWanted} says on the front loop whether an import is large enough, and has the cluster to itself. */
    record Context(Loop front, Loop loop, Mesh mesh, Ledger ledger, Keys keys, Mules mules, BooleanSupplier isWanted) {}

    /** Asks a node to make no parcel for a while. */
    @WireId(265)
    record Pause() {}

    private record Chunk(Events.History rows, long index, Consumer<Optional<Events.Parcelled>> then) {}

    private record Sent(List<Chunk> chunks, List<Events.Parcelled> handles, Set<Integer> awaited) {}

    private final Context node;
    private final long sender;
    private final KeeperChoice keepers;
    private final PortionServer server;
    private final Coalescer packing;
    private final long maxBytesUnderWay;
    private final Queue<Chunk> waiting = new ConcurrentLinkedQueue<>();
    private final Map<Parcel, Sent> sent = new HashMap<>();
    private long number;

    /** Owned by the front loop. */
    private long pausedUntilNanos;

    Packer(Context node, long sender, KeeperChoice keepers, PortionServer server, long maxBytesUnderWay) {
        this.node = node;
        this.sender = sender;
        this.keepers = keepers;
        this.server = server;
        this.maxBytesUnderWay = maxBytesUnderWay;
        long gapNanos = node.ledger.placement().holders().size() * GAP_NANOS_PER_NODE;
        packing = new Coalescer(node.loop, Math.min(gapNanos, LONGEST_GAP_NANOS), this::packAll);
        pausedUntilNanos = node.front.nowNanos();
        node.mesh.listen(Keeper.Kept.class, node.loop, this::onKept);
        node.mesh.listen(Pause.class, node.front, (_, _) -> pausedUntilNanos = node.front.nowNanos() + PAUSE_NANOS);
    }

    /** On the front loop: whether history should go in parcels now. */
    public boolean isOpen() {
        return node.isWanted.getAsBoolean()
                && node.front.nowNanos() - pausedUntilNanos >= 0
                && node.ledger.takesParcels(node.mules.knownThrough());
    }

    /** How much of this node's history may be in parcels that are not announced. */
    public long maxBytesUnderWay() {
        return maxBytesUnderWay;
    }

    /** On the front loop, as is {@code then}. The caller bounds how many wait. */
    public void add(Events.History rows, Consumer<Optional<Events.Parcelled>> then) {
        waiting.add(new Chunk(rows, node.ledger.index(), handle -> node.front.execute(() -> then.accept(handle))));
        packing.request();
    }

    /** From any thread: has all nodes send their history through the log for a few seconds. The word may be lost. */
    public void pauseAll() {
        node.ledger.placement().members().forEach(member -> node.mesh.send(member.id(), new Pause()));
    }

    private void packAll() {
        while (!waiting.isEmpty()) {
            var chunks = new ArrayList<Chunk>();
            for (int bytes = 0;
                    bytes < PARCEL_BYTES && !waiting.isEmpty();
                    bytes += chunks.getLast().rows.bytes()) {
                chunks.add(waiting.remove());
            }
            keepers.choose(node.ledger.placement(), ++number, node.loop.nowNanos())
                    .ifPresentOrElse(
                            chosen -> pack(new Parcel(sender, number, chunks.getLast().index, chosen), chunks),
                            () -> giveBack(chunks));
        }
    }

    private void pack(Parcel parcel, List<Chunk> chunks) {
        var keep = new Keeper.Keep(
                parcel,
                ParcelFiles.seal(parcel, chunks.stream().map(Chunk::rows).toList()));
        parcel.keepers().forEach(keeper -> node.mesh.send(keeper, keep, Transport.Way.LARGE));
        // Read before any mule is looked up.
        long mulesThrough = Math.max(0, node.mules.knownThrough());
        var sorted = new ArrayList<SortedChunk>();
        var handles = new ArrayList<Events.Parcelled>();
        for (var chunk : chunks) {
            long[] names = chunk.rows.keys(node.keys);
            var shown = SortedChunk.touching(chunk.rows, names, node.mules::mayBeMule);
            handles.add(new Events.Parcelled(
                    parcel, sorted.size(), chunk.rows.bytes(), mulesThrough, shown, chunk.rows.newestMicros()));
            sorted.add(new SortedChunk(chunk.rows, node.keys, names));
        }
        server.hold(parcel, sorted);
        sent.put(parcel, new Sent(chunks, handles, new TreeSet<>(parcel.keepers())));
        node.loop.after(PATIENCE_NANOS, () -> giveUp(parcel));
    }

    private void onKept(int from, Keeper.Kept kept) {
        var parcel = sent.get(kept.parcel());
        if (parcel != null && parcel.awaited.remove(from) && parcel.awaited.isEmpty()) {
            sent.remove(kept.parcel());
            for (int i = 0; i < parcel.chunks.size(); i++) {
                parcel.chunks.get(i).then.accept(Optional.of(parcel.handles.get(i)));
            }
        }
    }

    private void giveUp(Parcel parcel) {
        var late = sent.remove(parcel);
        if (late != null) {
            late.awaited.forEach(keeper -> keepers.shun(keeper, node.loop.nowNanos()));
            giveBack(late.chunks);
        }
    }

    private static void giveBack(List<Chunk> chunks) {
        chunks.forEach(chunk -> chunk.then.accept(Optional.empty()));
    }
}
