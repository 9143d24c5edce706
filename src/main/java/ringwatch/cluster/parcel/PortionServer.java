package ringwatch.cluster.parcel;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.loop.Loop;
import ringwatch.base.model.Keys;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Events;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;

/** Cuts other nodes' portions out of the parcels that this one keeps. It needs neither the ledger nor the shards to be up to date. Owned by the parcel loop. */
final class PortionServer {
    /** Netty does not pool the buffers of much larger frames. */
    private static final int ANSWER_BYTES = 512 << 10;

    /** One chunk's rows for some shards, which are the bits of a {@link BitSet}. The asker numbers its claims. */
    record Wish(long claim, Parcel parcel, int chunk, long[] shards) {}

    /** The asker is one start of a node. */
    @WireId(263)
    record Wanted(long asker, List<Wish> wishes) {}

    /** It has no rows if this node lacks the parcel. */
    record Answer(long claim, Events.@Nullable Portion rows) {}

    /** It also tells through which position this node knows the parcels to be released. */
    @WireId(264)
    record Given(long asker, List<Answer> answers, long releasedThrough) {}

    private final Mesh mesh;
    private final Ledger ledger;
    private final Keys keys;
    private final ParcelFiles files;
    private final Consumer<Parcel> onUnreadable;
    private final long maxOpenBytes;

    /** The one that was asked for longest ago comes first. */
    private final SequencedMap<Parcel, List<SortedChunk>> open = new LinkedHashMap<>();

    private long openBytes;
    private volatile boolean holdsAny;

    PortionServer(
            Loop loop,
            Mesh mesh,
            Ledger ledger,
            Keys keys,
            ParcelFiles files,
            Consumer<Parcel> onUnreadable,
            long maxOpenBytes) {
        this.mesh = mesh;
        this.ledger = ledger;
        this.keys = keys;
        this.files = files;
        this.onUnreadable = onUnreadable;
        this.maxOpenBytes = maxOpenBytes;
        mesh.listen(Wanted.class, loop, this::onWanted);
    }

    /** Keeps a parcel in memory for those who are about to ask. */
    void hold(Parcel parcel, List<SortedChunk> chunks) {
        if (open.putLast(parcel, chunks) == null) {
            openBytes += bytesOf(chunks);
            holdsAny = true;
        }
        while (openBytes > maxOpenBytes && open.size() > 1) {
            openBytes -= bytesOf(open.pollFirstEntry().getValue());
        }
    }

    /** From any thread. */
    boolean holdsAny() {
        return holdsAny;
    }

    /** Nobody will ask for those that were born through this index, or only a straggler. */
    void forgetThrough(long bornIndex) {
        open.keySet().removeIf(parcel -> parcel.bornIndex() <= bornIndex);
        openBytes = open.values().stream().mapToLong(PortionServer::bytesOf).sum();
        holdsAny = !open.isEmpty();
    }

    private void onWanted(int from, Wanted wanted) {
        var answers = new ArrayList<Answer>();
        int bytes = 0;
        for (int i = 0; i < wanted.wishes.size(); i++) {
            var wish = wanted.wishes.get(i);
            var rows = chunksOf(wish.parcel)
                    .map(chunks -> chunks.get(wish.chunk).portionOf(tableOf(wish.shards)))
                    .orElse(null);
            answers.add(new Answer(wish.claim, rows));
            bytes += rows == null ? 0 : rows.rows().bytes();
            if (bytes >= ANSWER_BYTES || i == wanted.wishes.size() - 1) {
                var given = new Given(wanted.asker, answers, ledger.parcels().releasedThrough());
                mesh.send(from, given, Transport.Way.BACKGROUND);
                answers = new ArrayList<>();
                bytes = 0;
            }
        }
    }

    private Optional<List<SortedChunk>> chunksOf(Parcel parcel) {
        var chunks = Optional.ofNullable(open.get(parcel))
                .or(() -> files.read(parcel)
                        .map(read -> read.stream()
                                .map(rows -> new SortedChunk(rows, keys))
                                .toList()));
        chunks.ifPresentOrElse(found -> hold(parcel, found), () -> onUnreadable.accept(parcel));
        return chunks;
    }

    private static byte[] tableOf(long[] shards) {
        var table = new byte[Keys.MAX_SHARDS];
        BitSet.valueOf(shards).stream().forEach(shard -> table[shard] = 1);
        return table;
    }

    private static long bytesOf(List<SortedChunk> chunks) {
        return chunks.stream().mapToLong(SortedChunk::bytes).sum();
    }
}
