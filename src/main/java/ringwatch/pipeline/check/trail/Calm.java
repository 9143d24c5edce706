package ringwatch.pipeline.check.trail;

import java.util.List;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Since;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.check.grade.Activity;

/** The two measures by which a ring is strong: all its accounts but one have few other transfers between their two legs. */
enum Calm {
    /** Every transfer of half the smaller leg counts, and the one busy account must pass the money on within an hour. */
    NOT_BUSY,
    /** Only transfers of about the legs' size count, and an exempt account is always crowded. It is for large sums. */
    @Since(6)
    NOT_CROWDED;

    /** Those that can make a ring through this transfer strong. */
    static List<Calm> allFor(Subject subject) {
        return subject.policy().rules().isLargeRing(subject.transfer().amountMinor())
                ? List.of(NOT_BUSY, NOT_CROWDED)
                : List.of(NOT_BUSY);
    }

    /** The most transfers that may count against a calm account. */
    int limit(Rules rules) {
        return this == NOT_BUSY ? rules.busyLimit() : rules.rivalLimit();
    }

    /** The longest time between the legs of the one account that is not calm. */
    long longestRestMicros() {
        return this == NOT_BUSY ? Rules.BUSY_SPAN_MICROS : Long.MAX_VALUE;
    }

    long leastCounted(long leg, long otherLeg) {
        long smaller = Math.min(leg, otherLeg);
        return this == NOT_BUSY ? Activity.leastCountedAt(smaller) : Heading.FORWARD.least(smaller);
    }

    long mostCounted(long leg, long otherLeg) {
        return this == NOT_BUSY ? Transfer.MAX_AMOUNT_MINOR : Heading.BACKWARD.most(Math.max(leg, otherLeg));
    }

    /** From this amount through {@code most}, each transfer counts against every other that would be the known leg's partner. */
    long leastAlike(long knownLeg, long most) {
        return leastCounted(this == NOT_BUSY ? knownLeg : most, most);
    }
}
