package ringwatch.pipeline.check.trail;

import ringwatch.base.model.Transfer;
import ringwatch.store.Direction;
import ringwatch.store.Edges;

/**
 * Which way a trail runs. The search keeps <em>trail time</em>, which rises along a trail either way, so that one piece
 * of code serves both.
 */
enum Heading {
    /** With the money: later legs, of the same or a smaller amount. */
    FORWARD,
    /** Against the money: earlier legs, of the same or a larger amount. */
    BACKWARD;

    /** Before every trail time. Its negation is after every one. */
    static final long DAWN = -Transfer.MAX_TIME_MICROS - 1;

    Heading opposite() {
        return this == FORWARD ? BACKWARD : FORWARD;
    }

    /** Of the lists that hold next legs. */
    Direction direction() {
        return this == FORWARD ? Direction.OUT : Direction.IN;
    }

    /** Turns a transfer's time into trail time, and back. */
    long time(long time) {
        return this == FORWARD ? time : -time;
    }

    /** The least amount of a leg that comes next after one of this amount. */
    long least(long amount) {
        return this == FORWARD ? Math.ceilDiv(amount * 4, 5) : amount;
    }

    /** The greatest amount of a leg that comes next after one of this amount. */
    long most(long amount) {
        return this == FORWARD ? amount : Math.min(amount * 5 / 4, Transfer.MAX_AMOUNT_MINOR);
    }

    /** An account's edges in an amount range, from just after one trail time through another. */
    Edges.Band band(long account, long minAmount, long maxAmount, long after, long until) {
        return band(account, minAmount, maxAmount, after, Edges.Band.FROM_THE_FIRST, until);
    }

    /** The same, without those of the very next time that come before a cut at {@code pastRef}. */
    Edges.Band band(long account, long minAmount, long maxAmount, long after, long pastRef, long until) {
        return this == FORWARD
                ? new Edges.Band(account, Direction.OUT, minAmount, maxAmount, Math.max(0, after + 1), until, pastRef)
                : new Edges.Band(account, Direction.IN, minAmount, maxAmount, Math.max(0, -until), -after - 1, pastRef);
    }

    /** The last trail time whose edges all lie before a cut. */
    long listedThrough(Edges.Cut cut) {
        return time(cut.time()) - (cut.ref() == Edges.Cut.ALL ? 0 : 1);
    }
}
