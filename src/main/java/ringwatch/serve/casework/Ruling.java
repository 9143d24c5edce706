package ringwatch.serve.casework;

import ringwatch.base.model.Action;

/** What the {@link ResolutionRules} make of a wish to release or reject one transfer. */
public sealed interface Ruling {
    /** It is to be saved, for as long as the standing that it was judged on holds. */
    record Allowed(Action action) implements Ruling {}

    /** The whole call ends with this cause. */
    record Refused(String cause) implements Ruling {}

    /** It needs this overruling. */
    record Objected(Overruling needed) implements Ruling {}

    /** A call for many transfers passes over this one. */
    record Spared(Cause cause) implements Ruling {}

    /** Why a transfer is spared. */
    enum Cause {
        NOT_WAITING,
        IN_OTHER_CASES,
        CHANGED_SINCE,
        AWAITING_APPROVAL
    }
}
