package ringwatch.cluster.parcel;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.Codec;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/**
 * Keeps on disk the parcels that this node is a keeper of, from their birth or by {@link Succession}, and those that the log may yet
 * cite. One that the disk lacks is fetched from another node, as a member of the log would fetch its entries. An archive may need
 * them for days, so they are read again in turn. Owned by a loop that waits for the disk.
 */
public final class Keeper {
    private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
    private static final long REVIEW_NANOS = Nanos.millis(250);
    private static final long RETRY_NANOS = Nanos.millis(400);
    private static final long SCRUB_NANOS = Nanos.seconds(1);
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

    /** The answer of a node that does not have it. */
    @WireId(266)
    record Lacks(Parcel parcel) {}

    /** What the ledger said at one review. */
    private record Duty(List<Parcel> open, long floorIndex, List<Integer> retired, Succession succession) {}

    private static final class Fetch {
        final Set<Integer> lacking = new HashSet<>();
        long askedNanos;
        int tries;
        boolean isInVain;
    }

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final Supplier<Succession> succession;
    private final ParcelFiles files;
    private final AtomicLong waitingBytes = new AtomicLong();

    /** Those that this start has written or verified. */
    private final Set<String> sound = new HashSet<>();

    /** What is left of this pass. */
    private final Queue<Parcel> unscrubbed = new ArrayDeque<>();

    /** The one that was asked for longest ago comes first. */
    private final SequencedMap<Parcel, Fetch> missing = new LinkedHashMap<>();

    private final Map<Parcel, Fetch> underWay = new HashMap<>();
    private @Nullable Duty duty;
    private long scrubbedNanos;
    private volatile boolean isComplete;
    private volatile boolean isReviewing;

    /** The nodes that were retired when it was last found to have all that it can get. Null while it has not. */
    private volatile @Nullable List<Integer> settledWithout;

    /** Owned by the front loop. */
    private long reviewedNanos;

    /** Parcels that come while {@code maxWaitingBytes} wait for the disk are dropped, and their chunks go another way. */
    Keeper(
            Loop loop,
            Mesh mesh,
            Ledger ledger,
            Supplier<Succession> succession,
            ParcelFiles files,
            long maxWaitingBytes) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.succession = succession;
        this.files = files;
        this.scrubbedNanos = loop.nowNanos();
        this.reviewedNanos = loop.nowNanos() - REVIEW_NANOS;
        mesh.listen(Keep.class, Codec.of(Keep.class), (from, keep) -> {
            if (waitingBytes.get() < maxWaitingBytes) {
                waitingBytes.addAndGet(keep.sealed.length);
                loop.execute(() -> onKeep(from, keep));
            }
        });
        mesh.listen(Lost.class, loop, (from, lost) -> onLost(from, lost.parcel));
        mesh.listen(Lacks.class, loop, (from, lacks) -> onLacks(from, lacks.parcel));
    }

    /** From any thread: whether this start has had all that the log counts on it for, but for what no node has. */
    public boolean isComplete() {
        return isComplete;
    }

    /** On the front loop: whether a node that is leaving may have a parcel which this one has yet to take over. */
    boolean owesAny() {
        return !ledger.parcels().areAllReleased()
                && !ledger.placement().retired().equals(settledWithout);
    }

    /** On the front loop, while the ledger is up to date. */
    void review() {
        long now = loop.nowNanos();
        if (!isReviewing && now - reviewedNanos >= REVIEW_NANOS) {
            reviewedNanos = now;
            var parcels = ledger.parcels();
            isComplete = isComplete || parcels.keptBy(mesh.self()).isEmpty();
            if (!parcels.areAllReleased() || !files.isEmpty()) {
                isReviewing = true;
                var next = new Duty(
                        parcels.open(), parcels.floorIndex(), ledger.placement().retired(), succession.get());
                loop.execute(() -> review(next));
            }
        }
    }

    /** From any thread: a parcel that was sound has proved not to be. */
    void onUnreadable(Parcel parcel) {
        loop.execute(() -> sound.remove(ParcelFiles.nameOf(parcel)));
    }

    private void review(Duty next) {
        duty = next;
        long floorIndex = next.floorIndex;
        var needed = next.open.stream()
                .filter(parcel -> parcel.bornIndex() <= floorIndex)
                .map(ParcelFiles::nameOf)
                .collect(Collectors.toSet());
        files.deleteIf((name, bornIndex) -> {
            boolean isNeedless = bornIndex <= floorIndex && !needed.contains(name);
            if (isNeedless) {
                sound.remove(name);
            }
            return isNeedless;
        });
        var own = next.open.stream()
                .filter(parcel -> isFirstKeeperOf(parcel)
                        || next.succession.keepersOf(parcel).contains(mesh.self()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        missing.keySet().retainAll(own);
        scrubOneOf(own);
        own.stream()
                .filter(parcel -> !missing.containsKey(parcel) && !isSound(parcel))
                .forEach(parcel -> missing.put(parcel, new Fetch()));
        takeStock(next);
        fetchMissing();
        isReviewing = false;
    }

    private void scrubOneOf(Set<Parcel> own) {
        if (loop.nowNanos() - scrubbedNanos < SCRUB_NANOS) {
            return;
        }
        scrubbedNanos = loop.nowNanos();
        unscrubbed.retainAll(own);
        var parcel = unscrubbed.poll();
        if (parcel == null) {
            unscrubbed.addAll(own);
        } else if (!missing.containsKey(parcel) && !files.isSoundOnDevice(parcel)) {
            LOG.warn("The file {} is damaged. Fetching it from another node", ParcelFiles.nameOf(parcel));
            sound.remove(ParcelFiles.nameOf(parcel));
            missing.put(parcel, new Fetch());
        }
    }

    private boolean isFirstKeeperOf(Parcel parcel) {
        return parcel.keepers().contains(mesh.self());
    }

    /** Nothing waits for a parcel that no node has. It is still asked for, since a node that was given up may return. */
    private void takeStock(Duty now) {
        var awaited = new ArrayList<Parcel>();
        missing.forEach((parcel, fetch) -> {
            if (!now.succession.present().stream()
                    .allMatch(node -> node == mesh.self() || fetch.lacking.contains(node))) {
                awaited.add(parcel);
            } else if (!fetch.isInVain) {
                fetch.isInVain = true;
                LOG.warn(
                        "No node has the file {}. An archive that lacks those imported rows cannot go on",
                        ParcelFiles.nameOf(parcel));
            }
        });
        isComplete = isComplete || awaited.stream().noneMatch(this::isFirstKeeperOf);
        settledWithout = awaited.isEmpty() ? now.retired : null;
    }

    private boolean isSound(Parcel parcel) {
        var name = ParcelFiles.nameOf(parcel);
        return sound.contains(name) || (files.read(parcel).isPresent() && sound.add(name));
    }

    private void fetchMissing() {
        long now = loop.nowNanos();
        underWay.values().removeIf(fetch -> now - fetch.askedNanos >= RETRY_NANOS);
        while (duty != null && underWay.size() < FETCHES_AT_ONCE && !missing.isEmpty()) {
            var parcel = missing.firstEntry().getKey();
            var fetch = missing.firstEntry().getValue();
            if (fetch.tries > 0 && now - fetch.askedNanos < RETRY_NANOS) {
                return;
            }
            fetch.askedNanos = now;
            missing.putLast(parcel, fetch);
            underWay.put(parcel, fetch);
            ask(duty, parcel, fetch);
        }
    }

    /** The likely nodes take turns. Once each was tried, so are all others, since any may have been a successor for a while. */
    private void ask(Duty now, Parcel parcel, Fetch fetch) {
        var likely = now.succession.sourcesOf(parcel).stream()
                .filter(node -> node != mesh.self())
                .toList();
        int turn = fetch.tries++ % (likely.size() + 1);
        if (turn < likely.size()) {
            mesh.send(likely.get(turn), new Lost(parcel));
            return;
        }
        for (int node : now.succession.present()) {
            if (node != mesh.self() && !likely.contains(node)) {
                mesh.send(node, new Lost(parcel));
            }
        }
    }

    private void onLost(int from, Parcel parcel) {
        var chunks = files.read(parcel);
        if (chunks.isPresent()) {
            mesh.send(from, new Keep(parcel, ParcelFiles.seal(parcel, chunks.get())), Transport.Way.BACKGROUND);
        } else {
            sound.remove(ParcelFiles.nameOf(parcel));
            mesh.send(from, new Lacks(parcel));
        }
    }

    private void onLacks(int from, Parcel parcel) {
        var fetch = missing.get(parcel);
        if (fetch != null) {
            fetch.lacking.add(from);
            if (!fetch.isInVain) {
                underWay.remove(parcel);
                fetchMissing();
            }
        }
    }

    private void onKeep(int from, Keep keep) {
        waitingBytes.addAndGet(-keep.sealed.length);
        var name = ParcelFiles.nameOf(keep.parcel);
        if (sound.contains(name) || files.write(keep.parcel, keep.sealed)) {
            sound.add(name);
            mesh.send(from, new Kept(keep.parcel), Transport.Way.AT_ONCE);
            if (missing.remove(keep.parcel) != null) {
                underWay.remove(keep.parcel);
                fetchMissing();
            }
        }
    }
}
