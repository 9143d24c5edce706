package ringwatch.pipeline.check.mule;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.loop.Coalescer;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;
import ringwatch.pipeline.check.mule.filter.Filters;
import ringwatch.pipeline.check.mule.filter.ReadLinks;

/**
 * Reads the links of a mule's new neighbour as its transfer leaves for the log, and tells them to every node that checks. All checks above
 * that transfer wait for them. If each node read them itself, those reads would take a seventh of a large cluster's packets.
 *
 * <p>It changes nothing but speed: a node that has not been told by the notice reads them then. Owned by the front loop.
 */
public final class ComingNeighbours {
    /** Each message takes a packet for every node. */
    private static final long GAP_NANOS = Nanos.millis(5);

    /** For one message. */
    private static final int MOST_READS = 512;

    @WireId(532)
    record Told(List<ReadLinks> reads) {}

    private final Mesh mesh;
    private final Ledger ledger;
    private final Filters filters;
    private final Coalescer telling;
    private final List<ReadLinks> untold = new ArrayList<>();

    public ComingNeighbours(Loop loop, Mesh mesh, Ledger ledger, Filters filters) {
        this.mesh = mesh;
        this.ledger = ledger;
        this.filters = filters;
        this.telling = new Coalescer(loop, GAP_NANOS, this::tell);
        filters.awaitToldNeighboursIf(() -> true);
        mesh.listen(Told.class, loop, (_, told) -> filters.adoptLinks(told.reads));
    }

    public void onSent(List<Transfer> transfers) {
        var accounts = filters.newNeighboursIn(transfers);
        if (accounts.size() <= Filters.MOST_TOLD_NEIGHBOURS) {
            filters.expectNeighbours(accounts, this::onRead);
        }
    }

    private void onRead(List<ReadLinks> reads) {
        if (untold.size() + reads.size() <= MOST_READS) {
            untold.addAll(reads);
            telling.request();
        }
    }

    private void tell() {
        var frame = mesh.frame(new Told(List.copyOf(untold)));
        untold.clear();
        for (int node : ledger.placement().checkers()) {
            if (node != mesh.self()) {
                mesh.sendFrame(node, frame, Transport.Way.AT_ONCE);
            }
        }
    }
}
