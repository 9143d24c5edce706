package ringwatch.base.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something that is saved at a position. The order of the kinds is part of the stored format: add one after the last, and let it
 * implement this interface itself, beside its group. No switch on events has a default, so a new kind does not compile until each
 * switch that looks into its group has judged it.
 */
public sealed interface Event {
    /** An event that carries a transfer. */
    sealed interface Payment extends Event {
        Transfer transfer();
    }

    /** A transfer that is owed a decision. */
    record Live(Transfer transfer) implements Payment {}

    /** A past transfer: a leg like any other, with no decision and no alert of its own. */
    record History(Transfer transfer) implements Payment {}

    /** Replaces any earlier row of the account whole. */
    record Account(
            Name account,
            @Nullable Name customer,
            @Nullable String bank,
            @Nullable String country) implements Event, Reference, Guarded.OfData {
        /** Whether it takes away anything of the row that it replaces. Its bank decides whose one report protects the account. */
        public boolean unlinks(Account last) {
            return last instanceof Account(var _, var lastCustomer, var lastBank, var lastCountry)
                    && !(keeps(lastCustomer, customer) && keeps(lastBank, bank) && keeps(lastCountry, country));
        }

        private static boolean keeps(@Nullable Object last, @Nullable Object next) {
            return last == null || last.equals(next);
        }
    }

    /** Gives a customer an identifier, named {@code kind:value}, or takes it away. */
    record Identifier(Name customer, Name identifier, boolean remove) implements Event, Reference, Guarded.OfData {}

    /** Sets or clears a flag on an account or an identifier. */
    record Flagged(Name subject, Flag flag, boolean remove) implements Event, Reference, Guarded {
        /** Whether it lets more money pass: it removes a mule flag, or sets another. */
        public boolean loosens() {
            return (flag == Flag.MULE) == remove;
        }
    }

    record HighRisk(String country, boolean remove) implements Event, Reference, Guarded.OfData {}

    /** Sets the given fields of the rules to those of {@code values}, and leaves the rest. */
    record RulesChanged(Rules values, List<Rules.Field> fields) implements Event, Setting, Guarded {}

    record TokenGranted(Grant grant) implements Event, Access, Guarded {}

    record TokenRevoked(String tokenHash) implements Event, Access {}

    record Acted(Action action) implements Event, Handling, Guarded {}

    record RetentionChanged(Retention retention) implements Event, Setting, Guarded.OfData {}

    /** The ledger itself saves this, whenever more has outlived the retention. */
    record Forgot(Cutoff cutoff) implements Event, Setting {}

    /** Only in logs of format 3, where it guards the next events of its batch. It changes nothing. */
    record Condition(long readAt, List<Name> unchanged, int events) implements Event, Upkeep {}

    /** Only in checkpoints of format 3, for the write set of a recent batch. It was never saved. */
    record Traced(int lane, long source, long through, long[] traces) implements Event, Upkeep {}

    /** A file's rows are to undo no change above this position. Of a file's several, the lowest counts. */
    record ImportBegan(
            String fileDigest,
            long position,
            @Since(4) @Nullable String dialect) implements Event, Upkeep {}

    /** All of a file's chunks are saved, so its own changes need no longer be told from others. */
    record ImportEnded(String fileDigest) implements Event, Upkeep {}

    /**
     * Says which of the accounts that could have a name does have it.
     *
     * @param isAlone its transaction gave the account only one of an issuer and a branch
     */
    @Since(4)
    record Numbered(
            Numbering numbering,
            Verb verb,
            @Since(7) Side side,
            @Since(7) boolean isAlone) implements Event, Guarded.OfData {
        public Numbered(Numbering numbering, Verb verb) {
            this(numbering, verb, Side.UNTOLD, false);
        }

        /** Whose account a claim is for. The order is part of the stored format. */
        public enum Side {
            UNTOLD,
            PAYER,
            PAYEE,
            /** A payee at another bank than the sender, which may know little of it. */
            STRANGER
        }

        /** The order is part of the stored format. */
        public enum Verb {
            /** By a transaction. It counts only if nothing before it contradicts it. */
            CLAIM,
            /** By an admin, as is a removal. */
            ADD,
            REMOVE
        }
    }

    /** Lets a token that came with a backup work. It does nothing for one that is revoked. */
    @Since(4)
    record TokenEnabled(String tokenHash) implements Event, Access, Guarded {}

    /** The ledger saves this in the place of a change that needs a second approval.  */
    @Since(4)
    record Requested(ApprovalRequest request) implements Event, Handling {}

    /**
     * Ends a request. If it approves, the change lies just before it in its batch.
     *
     * @param withdraws it is a no from the name that asked
     */
    @Since(4)
    record Answered(
            String requestId,
            boolean approves,
            String by,
            long atMicros,
            @Since(6) boolean withdraws) implements Event, Handling {}

    /** The ledger saves this with a file's first chunk. It changes nothing. */
    @Since(4)
    record FileImported(String digest, String name) implements Event, Upkeep {}

    /** Comes before a backup's snapshot. It changes nothing. */
    @Since(4)
    record BackupBegan(String id) implements Event, Upkeep {}

    /** The ledger saves this with the placement that an operator asked for. The member is as it is from then on. */
    @Since(4)
    record MemberChanged(Member member, Step step) implements Event, Upkeep {
        /** The order is part of the stored format. */
        public enum Step {
            ADD,
            REMOVE,
            LOCATE
        }
    }

    @Since(4)
    record OutcomeTold(PaymentOutcome outcome) implements Event, Handling, Guarded.OfData {}

    /** It ends every session. */
    @Since(4)
    record ProviderChanged(Provider provider) implements Event, Access, Guarded {}

    /** The provider that was set at a position vouches for a subject. It comes alone, and the ledger settles the session's name. */
    @Since(4)
    record SignedIn(Grant session, String subject, long providerPosition) implements Event, Access {}

    /** Unlike a revocation, it leaves the session's requests for a second approval waiting. */
    @Since(4)
    record SignedOut(String tokenHash) implements Event, Access {}

    @Since(5)
    record Operated(Operation operation) implements Event, Upkeep {}

    /** A row of reference data, as checks read it and files bring it. */
    sealed interface Reference extends Event {}

    /** A change of what holds for the whole cluster. */
    sealed interface Setting extends Event {}

    /** A change of who may call. */
    sealed interface Access extends Event {}

    /** What a person does or reports about a transfer, a case or a request. */
    sealed interface Handling extends Event {}

    /** The cluster's own housekeeping. */
    sealed interface Upkeep extends Event {}

    default boolean isReferenceData() {
        return this instanceof Reference;
    }

    default boolean isRemoval() {
        return switch (this) {
            case Identifier link -> link.remove;
            case Flagged flagged -> flagged.remove;
            case HighRisk change -> change.remove;
            case Numbered numbered -> numbered.verb == Numbered.Verb.REMOVE;
            case Payment _, Account _, Setting _, Access _, Handling _, Upkeep _ -> false;
        };
    }
}
