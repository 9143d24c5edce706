package ringwatch.pipeline.check.mule.filter;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.store.Ref;

/**
 * The neighbours that a flagged hub had when this was made, by name, and marks for whoever is linked to them. It takes a read for each
 * transfer and about seven for its links, and no check waits for those. It only ever rules accounts out, which spares nearly every check
 * the listing of its payee's links and the reading of its payments to shops. It changes under the lock, and any thread may look at it.
 */
final class HubSurroundings {
    /** Of entries, for each word of the hub's sketch. That is less than the neighbours take, so most links become marks. */
    private static final int BYTES_FOR_A_WORD = 48;

    final int sketchWords;

    private final LinkGraph.Context context;
    private final LinkGraph graph;
    private final Name hub;
    private final long hubKey;
    private final long forgottenThrough;

    HubSurroundings(LinkGraph.Context shared, Name hub, int sketchWords, BooleanSupplier isLeisurely) {
        this.sketchWords = sketchWords;
        context = shared;
        this.hub = hub;
        hubKey = shared.keys().key(hub);
        // With the same floor all nodes ask alike, and share the answers.
        long floor = shared.notices().lastReference;
        forgottenThrough = shared.notices().forgottenFrom(floor);
        graph = new LinkGraph(
                shared.withRoom(BYTES_FOR_A_WORD * sketchWords),
                Level.MULE,
                Level.LINKED,
                floor,
                FilterImage.empty(shared.limits().chunkBits()),
                new int[0],
                (via, _) -> planLegs(via));
        graph.isLeisurely = isLeisurely;
        graph.read(Level.MULE, hub, 0);
        graph.advance();
    }

    /** False only if every neighbour with this key is exempt. */
    boolean mayBeNeighbour(long key, long position) {
        if (!graph.covers(Level.NEIGHBOUR, position)) {
            return true;
        }
        var log = graph.log;
        for (int entry = log.newest(Level.NEIGHBOUR.ordinal(), key); entry != EntryLog.NONE; entry = log.older(entry)) {
            if (context.table().isExempt(log.name(entry, 0), key, position) != AccountTable.Known.YES) {
                return true;
            }
        }
        return false;
    }

    /** Whether a customer or an identifier links the account to a neighbour. A yes may be wrong. */
    AccountTable.Known isLinked(Name account, long position) {
        if (!graph.covers(Level.LINKED, position)) {
            return AccountTable.Known.UNKNOWN;
        }
        return graph.mayHave(Level.LINKED, account) ? AccountTable.Known.YES : AccountTable.Known.NO;
    }

    boolean isReading() {
        return !graph.isClosed && !graph.hasRead(Level.LINKED, graph.floor);
    }

    boolean isClosed() {
        return graph.isClosed;
    }

    void close() {
        graph.isClosed = true;
    }

    void follow(Saved reference) {
        graph.overflow.following(() -> graph.follow(reference));
    }

    void advance() {
        graph.advance();
    }

    long bytes() {
        return graph.log.bytes() + graph.overflow.bytes();
    }

    /** Before format 7 a shard lists no hub's transfers. */
    private void planLegs(Stages via) {
        var stage = via.at(Level.MULE);
        int most = 2 * context.limits().namedEdges();
        stage.slowDown();
        stage.add(
                context.keys().shard(hubKey),
                lane -> new LoadQuestions.MuleEdges(hubKey, context.notices().through, lane, most),
                found -> {
                    if (found.sketchWords() > 0) {
                        close();
                    }
                    long[] refs = Arrays.stream(found.refs())
                            .filter(ref -> Ref.position(ref) > forgottenThrough)
                            .sorted()
                            .toArray();
                    for (int i = 0; i < Math.min(refs.length, context.limits().waveReads()); i++) {
                        readLegs(via, refs, i);
                    }
                });
    }

    /** Each answer brings the read that lies a wave further on, so that few are held at once. */
    private void readLegs(Stages via, long[] refs, int at) {
        via.at(Level.MULE)
                .add(Ref.idShard(refs[at]), lane -> new LoadQuestions.MuleLeg(Ref.position(refs[at]), lane), kept -> {
                    var other = kept.leg() == null ? null : kept.leg().otherThan(hub);
                    if (other != null) {
                        graph.enter(via, Level.NEIGHBOUR, other, null);
                    }
                    if (at + context.limits().waveReads() < refs.length) {
                        readLegs(via, refs, at + context.limits().waveReads());
                    }
                });
    }
}
