package ringwatch.base.model;

import java.util.Arrays;
import java.util.List;

/**
 * What must be so at a batch's place in the log, or it is not saved. Above the position {@code readAt}, nothing has changed a
 * thing that it read, and nothing has given another value to a thing that it writes. Its write set follows from its events.
 */
public record Precondition(long readAt, List<Thing> reads) {
    /** For events that rest on no read. They count as of the moment at which their node takes them. */
    public static final Precondition NONE = at(Long.MAX_VALUE);

    /** Something that a batch was worked out from. The order of the kinds is part of the stored format: add at the end. */
    public sealed interface Thing {
        /** Every flag of an account. */
        record Flags(Name account) implements Thing {}

        /** Any action on the case changes it, but a note. */
        record CaseState(Name id) implements Thing {}

        /** The case's state, and the releases and rejections that have read that state. */
        record CaseWork(Name id) implements Thing {}

        /** All actions on a subject, notes too. Opening a case counts as one on each transfer that it cites. */
        record Actions(Action.Target target, Name subject) implements Thing {}

        /** The record of the transfer at a position. Only a retention changes it, by forgetting it or alerts that may name it. */
        record TransferRecord(long position) implements Thing {}

        /** The state of every case. */
        record AnyCase() implements Thing {}

        /** Every confirmation of fraud. */
        record AnyConfirmation() implements Thing {}

        /** Each thing that the batch itself removes. */
        record Removed() implements Thing {}

        /** Every field of the rules. */
        record AllRules() implements Thing {}

        /** The outcomes of the transfer at a position. */
        record Outcomes(long position) implements Thing {}

        /** The account's row has a customer or a country that the batch takes away. Only the shards can tell. */
        @Since(5)
        record Unlinked(Name account) implements Thing {}

        /**
         * The cases that have a transfer, by the alerts through a number. A later strong alert changes that if it is the transfer's
         * own, cites it in another case than the open ones, or opens one of the closed ones again.
         */
        @Since(5)
        record Alerts(long through, Name transfer, List<Name> openCases, List<Name> closedCases) implements Thing {}

        /** A row of reference data. Only another value for its thing changes it. */
        @Since(5)
        record Row(Event row) implements Thing {}

        /**
         * How many hold an identifier. Only a batch that has counted them too changes it.
         *
         * @param becomeMany the batch gives it more holders than a strong path may pass
         */
        @Since(5)
        record Holders(Name identifier, boolean becomeMany) implements Thing {}

        /**
         * All that is said of many transfers and accounts at once: any action on one but its resolution changes it, and any flag that protects.
         *
         * @param buckets a bit for each group of names. So it is as small for a million of them as for one
         */
        @Since(7)
        record Remarks(long buckets) implements Thing {
            private static final int BUCKETS = 61;

            public static Remarks on(Name subject) {
                return new Remarks(1L << Math.floorMod(Arrays.hashCode(subject.packed()), BUCKETS));
            }
        }
    }

    public static Precondition at(long readAt, Thing... reads) {
        return new Precondition(readAt, List.of(reads));
    }

    public Precondition without(Class<? extends Thing> kind) {
        return new Precondition(
                readAt, reads.stream().filter(read -> !kind.isInstance(read)).toList());
    }

    /** One that fails whenever one of these would. */
    public static Precondition allOf(List<Precondition> each) {
        return new Precondition(
                each.stream().mapToLong(Precondition::readAt).min().orElse(NONE.readAt),
                each.stream().flatMap(one -> one.reads.stream()).distinct().toList());
    }
}
