package ringwatch.serve.archive;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Envelope;
import ringwatch.cluster.ledger.Parcel;
import ringwatch.cluster.log.ReplicatedLog;
import ringwatch.cluster.parcel.ParcelFiles;

/** Gets the chunks that some entries cite from their parcels' keepers. Owned by the archiver's loop. */
final class ChunkFetch {
    /** A block ends with the entry that passes this. */
    private static final long MOST_CITED_BYTES = 16 << 20;

    private static final int AT_ONCE = 8;
    private static final long RETRY_NANOS = Nanos.millis(100);

    /** Hears of any number of setbacks, and then of one of the two ends. */
    interface Listener {
        void onFetched(List<ReplicatedLog.Entry> entries, List<Block.Cited> chunks);

        void onReleased(long trimmedThrough);

        void onSetback(String cause);
    }

    private static final class Need {
        final Parcel parcel;
        final long firstIndex;
        final BitSet chunks = new BitSet();
        long lastIndex;

        Need(Parcel parcel, long firstIndex) {
            this.parcel = parcel;
            this.firstIndex = firstIndex;
        }
    }

    private final Loop loop;
    private final Sources sources;
    private final Listener listener;
    private final List<ReplicatedLog.Entry> entries = new ArrayList<>();
    private final SequencedMap<Parcel, Need> waiting = new LinkedHashMap<>();
    private final List<Block.Cited> chunks = new ArrayList<>();
    private int underWay;

    /** It takes as many of the entries as make a block. */
    ChunkFetch(Loop loop, Sources sources, List<ReplicatedLog.Entry> offered, Listener listener) {
        this.loop = loop;
        this.sources = sources;
        this.listener = listener;
        for (long bytes = 0; entries.size() < offered.size() && bytes < MOST_CITED_BYTES; ) {
            var entry = offered.get(entries.size());
            entries.add(entry);
            for (var handle : Envelope.open(entry).handles()) {
                var need = waiting.computeIfAbsent(handle.parcel(), parcel -> new Need(parcel, entry.index()));
                need.chunks.set(handle.chunk());
                need.lastIndex = entry.index();
                bytes += handle.bytes();
            }
        }
    }

    void goOn() {
        if (waiting.isEmpty() && underWay == 0) {
            listener.onFetched(entries, chunks);
        }
        for (; !waiting.isEmpty() && underWay < AT_ONCE; underWay++) {
            askAll(waiting.pollFirstEntry().getValue());
        }
    }

    private void askAll(Need need) {
        ask(need, sources.keepersOf(need.parcel).iterator());
    }

    private void ask(Need need, Iterator<Member> nodes) {
        if (!nodes.hasNext()) {
            listener.onSetback("no node gives the imported rows of entry " + need.firstIndex + ", which nodes "
                    + need.parcel.keepers()
                    + " kept first. If all their disks are lost, start a new archive, and then take a backup");
            sources.moveOn();
            loop.after(RETRY_NANOS, () -> askAll(need));
            return;
        }
        sources.ask(nodes.next(), new Request.WholeParcel(need.parcel), answer -> {
            if (answer instanceof Answer.NoParcel none && !none.isOpen() && none.trimmedThrough() >= need.firstIndex) {
                listener.onReleased(none.trimmedThrough());
            } else if (isSettledBy(answer, need)) {
                underWay--;
                goOn();
            } else {
                ask(need, nodes);
            }
        });
    }

    /** A parcel that is neither open nor released was refused by the ledger, so a replay will not ask for it. */
    private boolean isSettledBy(Answer answer, Need need) {
        if (answer instanceof Answer.Contents(var sealed)) {
            var all = ParcelFiles.open(need.parcel, sealed);
            all.ifPresent(rows -> need.chunks.stream()
                    .forEach(number -> chunks.add(new Block.Cited(need.parcel, number, rows.get(number)))));
            return all.isPresent();
        }
        return answer instanceof Answer.NoParcel none && !none.isOpen() && none.ledgerIndex() >= need.lastIndex;
    }
}
