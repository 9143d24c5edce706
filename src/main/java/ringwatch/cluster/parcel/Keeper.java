package ringwatch.cluster.parcel;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/**
 * Keeps on disk just the parcels that the ledger says this node does, and those that it may yet say so of. One that the disk has
 * lost is fetched from another keeper, as a member of the log would fetch its entries. Owned by a loop that waits for the disk.
 */
public final class Keeper {
    private static final long REVIEW_NANOS = Nanos.millis(250);
    private static final long RETRY_NANOS = Nanos.millis(400);
    private static final int FETCHES_AT_ONCE = 4;

    /** Asks a keeper to force a parcel to disk, or gives it one that it asked for. */
    @WireId(260)
    record Keep(Parcel parcel, byte[] sealed) {}

    /** The parcel is on this node's disk. */
    @WireId(261)
    record Kept(Parcel parcel) {}

    /** Asks another keeper for a whole parcel. */
    @WireId(262)
    record Lost(Parcel parcel) {}

    private record Fetch(long askedNanos, int tries) {}

    private final Loop loop;
    private final Mesh mesh;
    private final ParcelFiles files;
    private final AtomicLong waitingBytes = new AtomicLong();

    /** Those that this start has written or verified. */
    private final Set<String> sound = new HashSet<>();

    private final Set<Parcel> missing = new LinkedHashSet<>();
    private final Map<Parcel, Fetch> fetches = new LinkedHashMap<>();
    private volatile boolean isComplete;
    private volatile boolean isReviewing;

    /** Owned by the front loop. */
    private long reviewedNanos;

    /** Parcels that come while {@code maxWaitingBytes} wait for the disk are dropped, and their chunks go another way. */
    Keeper(Loop loop, Mesh mesh, ParcelFiles files, long maxWaitingBytes) {
        this.loop = loop;
        this.mesh = mesh;
        this.files = files;
        this.reviewedNanos = loop.nowNanos() - REVIEW_NANOS;
        mesh.listen(Keep.class, Codec.of(Keep.class), (from, keep) -> {
            if (waitingBytes.get() < maxWaitingBytes) {
                waitingBytes.addAndGet(keep.sealed.length);
                loop.execute(() -> onKeep(from, keep));
            }
        });
        mesh.listen(
                Lost.class,
                loop,
                (from, lost) -> files.read(lost.parcel)
                        .map(chunks -> new Keep(lost.parcel, ParcelFiles.seal(lost.parcel, chunks)))
                        .ifPresent(keep -> mesh.send(from, keep, Transport.Way.BACKGROUND)));
    }

    /** From any thread: whether this start has had all that the log counts on it for. */
    public boolean isComplete() {
        return isComplete;
    }

    /** On the front loop, while the ledger is up to date. */
    public void review(Ledger ledger) {
        long now = loop.nowNanos();
        if (!isReviewing && now - reviewedNanos >= REVIEW_NANOS) {
            reviewedNanos = now;
            var own = ledger.parcels().keptBy(mesh.self());
            long floorIndex = ledger.parcels().floorIndex();
            isComplete = isComplete || own.isEmpty();
            if (!own.isEmpty() || !files.isEmpty()) {
                isReviewing = true;
                loop.execute(() -> review(own, floorIndex));
            }
        }
    }

    /** From any thread: a parcel that was sound has proved not to be. */
    void onUnreadable(Parcel parcel) {
        loop.execute(() -> sound.remove(ParcelFiles.nameOf(parcel)));
    }

    private void review(List<Parcel> own, long floorIndex) {
        var needed = own.stream().map(ParcelFiles::nameOf).collect(Collectors.toSet());
        files.deleteIf((name, bornIndex) -> {
            boolean isNeedless = bornIndex <= floorIndex && !needed.contains(name);
            if (isNeedless) {
                sound.remove(name);
            }
            return isNeedless;
        });
        missing.removeIf(parcel -> !needed.contains(ParcelFiles.nameOf(parcel)));
        own.stream()
                .filter(parcel -> !missing.contains(parcel) && !isSound(parcel))
                .forEach(missing::add);
        fetchMissing();
        isReviewing = false;
    }

    private boolean isSound(Parcel parcel) {
        var name = ParcelFiles.nameOf(parcel);
        return sound.contains(name) || (files.read(parcel).isPresent() && sound.add(name));
    }

    private void fetchMissing() {
        isComplete = isComplete || missing.isEmpty();
        fetches.keySet().retainAll(missing);
        long now = loop.nowNanos();
        missing.stream().limit(FETCHES_AT_ONCE).forEach(parcel -> {
            var last = fetches.get(parcel);
            if (last == null || now - last.askedNanos >= RETRY_NANOS) {
                int tries = last == null ? 0 : last.tries + 1;
                var others = parcel.keepers().stream()
                        .filter(node -> node != mesh.self())
                        .toList();
                fetches.put(parcel, new Fetch(now, tries));
                mesh.send(others.get(tries % others.size()), new Lost(parcel));
            }
        });
    }

    private void onKeep(int from, Keep keep) {
        waitingBytes.addAndGet(-keep.sealed.length);
        var name = ParcelFiles.nameOf(keep.parcel);
        if (sound.contains(name) || files.write(keep.parcel, keep.sealed)) {
            sound.add(name);
            mesh.send(from, new Kept(keep.parcel), Transport.Way.AT_ONCE);
            if (missing.remove(keep.parcel)) {
                fetchMissing();
            }
        }
    }
}
