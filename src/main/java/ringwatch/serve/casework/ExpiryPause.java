package ringwatch.serve.casework;

import java.util.List;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.model.Event;
import ringwatch.base.model.Rules;
import ringwatch.cluster.ledger.Ledger;

/**
 * A restored cluster lacks what was done after its backup, so a transfer that waits in it may have been resolved already. Nothing
 * expires there until an admin has set {@code on_expiry} again.
 *
 * @param restoredThrough the last position that the restore brought, or 0
 */
public record ExpiryPause(long restoredThrough) {
    /** A cluster that an earlier release restored has let holds expire ever since, and an upgrade does not stop that. */
    public static ExpiryPause of(ClusterConfig config) {
        var forks = config.lineage().forks();
        return new ExpiryPause(
                forks.isEmpty() || config.firstFormat() < 5
                        ? 0
                        : forks.getLast().positions());
    }

    /** Such a transfer is never released for its late check. */
    boolean brought(long position) {
        return position <= restoredThrough;
    }

    /** On the front loop. The rule has been set since just if to unset it would undo a change. */
    boolean lasts(Ledger ledger) {
        var unset = new Event.RulesChanged(Rules.DEFAULT, List.of(Rules.Field.ON_EXPIRY));
        return restoredThrough > 0
                && ledger.policy().rules().onExpiry().isPresent()
                && ledger.settings().conflictOf(unset, restoredThrough).isEmpty();
    }
}
