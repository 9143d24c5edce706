package ringwatch.check.trail;

/** A transfer between two keys, as its edges hold it. */
record Leg(long payer, long payee, long amount, long timeMicros, long ref) {
    /** The account that a trail of this heading leaves by it. */
    long from(Heading heading) {
        return heading == Heading.FORWARD ? payer : payee;
    }

    long to(Heading heading) {
        return from(heading.opposite());
    }
}
