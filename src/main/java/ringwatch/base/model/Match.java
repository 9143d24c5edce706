package ringwatch.base.model;

/** What a transfer is to the first one with its id. */
public enum Match {
    /** A resend. */
    SAME,
    /** A resend by all that is stored of the first, which is too little to be sure. */
    PRESUMED,
    /** A resend, or a second payment that looks like it. */
    UNSURE,
    /** Another payment. */
    OTHER;

    /**
     * A presumption gives a payment the first one's decision, and saves nothing. So it stands only where the two have the very same time,
     * and no message's id is needed to tell them apart.
     */
    public Match unlessDoubtful(Transfer again, Transfer first) {
        return this == PRESUMED && again.asRead().needsItsMessage() ? UNSURE : unlessTimesDiffer(again, first);
    }

    public Match unlessTimesDiffer(Transfer again, Transfer first) {
        if (this != PRESUMED) {
            return this;
        }
        boolean timesAgree = again.asRead().resendTime() != Reading.ResendTime.ANY
                || first.timeMicros() == again.timeMicros()
                || first.givenMicros() == again.givenMicros();
        return timesAgree && !again.stamped() ? PRESUMED : UNSURE;
    }
}
