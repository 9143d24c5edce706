package ringwatch.cluster;

import ringwatch.ledger.Ledger;
import ringwatch.loop.Loop;
import ringwatch.loop.Nanos;
import ringwatch.wire.WireId;

/**
 * A leader's word that it is about to pass the lead on. Until the next leader's first entry, a transfer that was let in
 * could only time out, so nodes let none in. Owned by the front loop.
 */
public final class Intermission {
    /** It ends by itself after this long, in case the leader has died or given up. */
    public static final long LONGEST_NANOS = Nanos.seconds(1);

    @WireId(100)
    record Call(long term) {}

    private final Loop loop;
    private final Mesh mesh;
    private final Ledger ledger;
    private long term = -1;
    private long calledNanos;

    public Intermission(Loop loop, Mesh mesh, Ledger ledger) {
        this.loop = loop;
        this.mesh = mesh;
        this.ledger = ledger;
        mesh.listen(Call.class, loop, (_, call) -> {
            term = Math.max(term, call.term);
            calledNanos = loop.nowNanos();
        });
    }

    public void call(long leadersTerm) {
        ledger.placement().members().forEach(member -> mesh.send(member.id(), new Call(leadersTerm)));
    }

    public boolean isOn() {
        return ledger.term() <= term && loop.nowNanos() - calledNanos < LONGEST_NANOS;
    }
}
