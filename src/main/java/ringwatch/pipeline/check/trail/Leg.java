package ringwatch.pipeline.check.trail;

import ringwatch.base.model.Keys;
import ringwatch.base.model.Transfer;
import ringwatch.store.Ref;

/** A transfer between two keys, as its edges hold it. */
record Leg(long payer, long payee, long amount, long timeMicros, long ref) {
    static Leg of(Heading heading, long from, long to, long amount, long timeMicros, long ref) {
        return heading == Heading.FORWARD
                ? new Leg(from, to, amount, timeMicros, ref)
                : new Leg(to, from, amount, timeMicros, ref);
    }

    static Leg of(Keys keys, long position, Transfer transfer) {
        return new Leg(
                keys.key(transfer.payer()),
                keys.key(transfer.payee()),
                transfer.amountMinor(),
                transfer.timeMicros(),
                Ref.of(position, keys.shard(transfer.id())));
    }

    /** The account that a trail of this heading leaves by it. */
    long from(Heading heading) {
        return heading == Heading.FORWARD ? payer : payee;
    }

    long to(Heading heading) {
        return from(heading.opposite());
    }
}
