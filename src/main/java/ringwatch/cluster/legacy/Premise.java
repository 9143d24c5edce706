package ringwatch.cluster.legacy;

import ringwatch.base.model.Name;
import ringwatch.base.model.Retention;

/** What a batch of format 3 was worked out from. */
public sealed interface Premise {
    record RetentionIs(Retention retention) implements Premise {}

    /** After a position, nothing but a note was done to this case or account, to its flags, or to its transfers. */
    record Untouched(Name subject, long readAt) implements Premise {}
}
