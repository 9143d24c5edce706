package ringwatch.pipeline.retention;

import java.util.function.UnaryOperator;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Retention;
import ringwatch.cluster.ledger.Ledger;

/** A retention, the one that it replaces, what is forgotten already, and what is forgotten once it is in force. */
public record Forgetting(Retention retention, Retention replaces, Cutoff before, Cutoff after, long earlyThrough) {
    public static Forgetting of(Ledger ledger, UnaryOperator<Retention> change) {
        var wanted = change.apply(ledger.aging().retention());
        var inForce = ledger.policy().cutoff();
        return new Forgetting(
                wanted,
                ledger.aging().retention(),
                inForce,
                ledger.aging()
                        .beyond(inForce, wanted, ledger.lastPosition() + 1)
                        .orElse(inForce),
                ledger.aging().earlyThrough());
    }
}
