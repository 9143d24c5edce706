package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport.Way;

/**
 * Copies the account table and a complete filter to a node that has started without. That node builds its own from the shards
 * meanwhile and takes whichever is there first, so a peer that fails costs only time. Owned by its loop.
 */
public final class FilterExchange {
    private static final Logger LOG = LoggerFactory.getLogger(FilterExchange.class);
    private static final long REVIEW_NANOS = Nanos.millis(250);
    private static final long FIRST_PEER_NANOS = Nanos.millis(5);

    /** A peer that has sent nothing for so long is left, and an image of which nothing was wanted is let go. */
    private static final long PATIENCE_NANOS = Nanos.seconds(3);

    private static final int PIECES_AT_ONCE = 4;

    /** For an image that reaches at least this position. */
    @WireId(430)
    record Wanted(int format, long position) {}

    /** A log's pieces are its full chunks, and then its tail. Those of the table come first. */
    record Shape(int chunkBits, int pieces) {}

    /** No two images have one number of a copy, so their pieces never mix. */
    @WireId(431)
    record Offer(long copy, long through, Footprint size, Shape table, Filter.State state, Shape filter) {}

    @WireId(432)
    record PieceWanted(long copy, int number) {}

    @WireId(433)
    record Piece(long copy, int number, byte[] entries) {}

    private record Offered(long copy, List<byte[]> pieces, long usedNanos) {}

    private final Loop loop;
    private final Mesh mesh;
    private final Filters filters;
    private final Supplier<List<Integer>> checkers;
    private final Map<Integer, Offered> offered = new HashMap<>();
    private long lastCopy;
    private int tries;
    private @Nullable Download download;

    private FilterExchange(Loop loop, Mesh mesh, Filters filters, Supplier<List<Integer>> checkers, long incarnation) {
        this.loop = loop;
        this.mesh = mesh;
        this.filters = filters;
        this.checkers = checkers;
        this.lastCopy = HashCommon.murmurHash3(incarnation);
        mesh.listen(Wanted.class, loop, this::onWanted);
        mesh.listen(PieceWanted.class, loop, this::onPieceWanted);
        mesh.listen(Offer.class, loop, this::onOffer);
        mesh.listen(Piece.class, loop, (from, piece) -> {
            if (download != null && download.peer == from && download.offer.copy == piece.copy) {
                download.take(piece);
            }
        });
    }

    /** Before the node starts. The checkers are the nodes that run checks and are up. */
    public static void join(Loop loop, Mesh mesh, Filters filters, Supplier<List<Integer>> checkers, long incarnation) {
        var exchange = new FilterExchange(loop, mesh, filters, checkers, incarnation);
        filters.whenCopyIsWanted(() -> loop.execute(exchange::review));
    }

    private void review() {
        var position = filters.wantsCopyThrough();
        if (position.isEmpty()) {
            download = null;
            return;
        } else if (download == null || loop.nowNanos() - download.heardNanos >= PATIENCE_NANOS) {
            download = null;
            var peers =
                    checkers.get().stream().filter(node -> node != mesh.self()).toList();
            if (!peers.isEmpty()) {
                int peer = peers.get((mesh.self() + tries++) % peers.size());
                mesh.send(peer, new Wanted(FilterFiles.FORMAT, position.getAsLong()));
            }
        } else if (loop.nowNanos() - download.heardNanos >= REVIEW_NANOS) {
            download.askAgain();
        }
        loop.after(tries == 0 ? FIRST_PEER_NANOS : REVIEW_NANOS, this::review);
    }

    private void onOffer(int from, Offer offer) {
        if (download == null && filters.wantsCopyThrough().isPresent() && filters.hasRoomFor(offer.size)) {
            download = new Download(from, offer);
        }
    }

    private void onWanted(int from, Wanted wanted) {
        filters.completeImage()
                .filter(image -> wanted.format == FilterFiles.FORMAT && image.through() >= wanted.position)
                .ifPresent(image -> {
                    var pieces = new ArrayList<byte[]>();
                    var table = cut(image.table(), pieces);
                    var filter = cut(image.filter(), pieces);
                    keep(from, ++lastCopy, pieces);
                    mesh.send(
                            from,
                            new Offer(lastCopy, image.through(), filters.sizeOf(image), table, image.state(), filter));
                });
    }

    private void onPieceWanted(int from, PieceWanted wanted) {
        var image = offered.get(from);
        if (image != null && image.copy == wanted.copy) {
            keep(from, image.copy, image.pieces);
            mesh.send(from, new Piece(image.copy, wanted.number, image.pieces.get(wanted.number)), Way.BACKGROUND);
        }
    }

    private void keep(int asker, long number, List<byte[]> pieces) {
        offered.put(asker, new Offered(number, pieces, loop.nowNanos()));
        loop.after(
                PATIENCE_NANOS,
                () -> offered.values().removeIf(image -> loop.nowNanos() - image.usedNanos >= PATIENCE_NANOS));
    }

    private static Shape cut(EntryLog.Image log, List<byte[]> pieces) {
        pieces.addAll(log.chunks());
        pieces.add(log.tail());
        return new Shape(log.chunkBits(), log.chunks().size() + 1);
    }

    private final class Download {
        private final int peer;
        private final Offer offer;
        private final byte[][] pieces;
        private int asked;
        private int taken;
        private long heardNanos = loop.nowNanos();

        Download(int peer, Offer offer) {
            this.peer = peer;
            this.offer = offer;
            pieces = new byte[offer.table.pieces + offer.filter.pieces][];
            askOn();
        }

        void take(Piece piece) {
            if (pieces[piece.number] == null) {
                pieces[piece.number] = piece.entries;
                heardNanos = loop.nowNanos();
                if (++taken < pieces.length) {
                    askOn();
                } else {
                    finish();
                }
            }
        }

        /** Only for the first that is missing, since the line may just be slow. */
        void askAgain() {
            mesh.send(peer, new PieceWanted(offer.copy, Arrays.asList(pieces).indexOf(null)));
        }

        private void askOn() {
            while (asked < Math.min(pieces.length, taken + PIECES_AT_ONCE)) {
                mesh.send(peer, new PieceWanted(offer.copy, asked++));
            }
        }

        private void finish() {
            download = null;
            var filter = join(offer.filter, offer.table.pieces);
            if (filters.adopt(new Filters.Image(offer.through, join(offer.table, 0), offer.state, filter))) {
                LOG.info("The mule filter is copied from node {}", peer);
            }
        }

        private EntryLog.Image join(Shape log, int first) {
            int tail = first + log.pieces - 1;
            return new EntryLog.Image(log.chunkBits, Arrays.asList(pieces).subList(first, tail), pieces[tail]);
        }
    }
}
