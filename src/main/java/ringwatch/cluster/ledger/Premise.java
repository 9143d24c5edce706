package ringwatch.cluster.ledger;

import ringwatch.base.model.Name;
import ringwatch.base.model.Retention;

/** What a change was worked out from, and must still be so when it is saved. Add new kinds at the end. */
public sealed interface Premise {
    record RetentionIs(Retention retention) implements Premise {}

    /** After a position, nothing but a note was done to this case or account, to its flags, or to its transfers. */
    record Untouched(Name subject, long readAt) implements Premise {}
}
