package ringwatch.pipeline.check.mule;

import java.util.List;
import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;
import ringwatch.cluster.mesh.Transport;
import ringwatch.pipeline.check.mule.filter.Filters;

/**
 * Tells every node that checks of a mule's new neighbour as its transfer leaves for the log. They all have to read its links, and
 * every check above that transfer waits for those. So the reads get two trips through the log, not one.
 *
 * <p>It changes nothing but speed. Owned by the front loop.
 */
public final class ComingNeighbours {
    private static final int FIRST_FORMAT = 6;

    /** Each message takes a packet for every node. Beyond these bounds, the reads begin when the transfer is saved. */
    private static final long GAP_NANOS = Nanos.millis(20);

    private static final int MOST_ACCOUNTS = 8;

    @WireId(532)
    record Arriving(List<Name> accounts) {}

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private final Filters filters;
    private long toldNanos;

    public ComingNeighbours(Loop loop, Mesh mesh, Ledger ledger, Filters filters) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.filters = filters;
        this.toldNanos = loop.nowNanos() - GAP_NANOS;
        mesh.listen(Arriving.class, loop, (_, arriving) -> filters.expectNeighbours(arriving.accounts));
    }

    public void onSent(List<Transfer> transfers) {
        if (ledger.format() < FIRST_FORMAT || loop.nowNanos() - toldNanos < GAP_NANOS) {
            return;
        }
        var accounts = filters.newNeighboursIn(transfers);
        if (!accounts.isEmpty()) {
            toldNanos = loop.nowNanos();
            var arriving = new Arriving(accounts.stream().limit(MOST_ACCOUNTS).toList());
            ledger.placement().checkers().forEach(node -> mesh.send(node, arriving, Transport.Way.AT_ONCE));
        }
    }
}
