package ringwatch.pipeline.retention;

import java.util.function.UnaryOperator;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Retention;
import ringwatch.cluster.ledger.Ledger;
import ringwatch.cluster.mesh.Presence;

/**
 * A retention, the one that it replaces, what is forgotten already, and what is forgotten once it is in force.
 *
 * @param earlyThrough how far edges are forgotten for want of room, or may be at once under a lower floor
 */
public record Forgetting(Retention retention, Retention replaces, Cutoff before, Cutoff after, long earlyThrough) {
    public static Forgetting of(Ledger ledger, Presence presence, UnaryOperator<Retention> change) {
        var aging = ledger.aging();
        var wanted = change.apply(aging.retention());
        var inForce = ledger.policy().cutoff();
        long floor = aging.mostToForget(wanted);
        boolean makesRoom = floor > Math.max(inForce.edges(), aging.mostToForget(aging.retention()))
                && !RoomMaker.shortOfRoom(ledger, presence).isEmpty();
        return new Forgetting(
                wanted,
                aging.retention(),
                inForce,
                aging.beyond(inForce, wanted, ledger.lastPosition() + 1, ledger.format())
                        .orElse(inForce),
                makesRoom ? floor : aging.earlyThrough());
    }

    public long edgesThrough() {
        return Math.max(after.edges(), earlyThrough);
    }

    public boolean forgetsAtOnce() {
        return !after.equals(before) || edgesThrough() > before.edges();
    }
}
