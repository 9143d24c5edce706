package ringwatch.pipeline.retention;

import ringwatch.base.loop.Loop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Mesh;

/**
 * Keeps all nodes from erasing while a backup reads their shards. The word may be lost, so the backup also checks each
 * page for itself. Owned by the front loop.
 */
public final class Holds {
    private static final long EVERY_NANOS = Nanos.seconds(1);

    @WireId(5)
    record Hold() {}

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private long nextNanos;

    public Holds(Loop loop, Mesh mesh, Ledger ledger, Eraser eraser) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        this.nextNanos = loop.nowNanos();
        mesh.listen(Hold.class, loop, (_, _) -> eraser.hold());
    }

    /** From any thread. */
    public void renew() {
        loop.execute(() -> {
            if (ledger.policy().cutoff().since() > 0 && loop.nowNanos() - nextNanos >= 0) {
                nextNanos = loop.nowNanos() + EVERY_NANOS;
                ledger.placement().members().forEach(member -> mesh.send(member.id(), new Hold()));
            }
        });
    }
}
