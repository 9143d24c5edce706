package ringwatch.pipeline.ingest;

import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Row;

/** What became of one transfer that was sent. */
public sealed interface Outcome {
    /** Saved and decided. If that was by an earlier request, more may have become of it since. */
    record Decided(Row row, boolean isResend) implements Outcome {
        public Decided(Row row) {
            this(row, false);
        }
    }

    /** Saved. The decision could not be recorded yet, and will be. */
    record Undecided(long position) implements Outcome {}

    /** Another transfer has the id. */
    record Conflict(boolean withHistory) implements Outcome {}

    /** A transfer that looks the same has the id. This may be its resend or a second payment, and is not checked. */
    record PossibleDuplicate() implements Outcome {}

    /** Not saved, since one of its accounts is not the one that has that name. */
    record NameTaken(boolean isPayee, NameHolder holder, Numbering given) implements Outcome {}

    /** Not saved, since an earlier release stored the account's number without a bank, and nobody has said whose it is. */
    record BankUnknown(boolean isPayee, Name account) implements Outcome {}

    /** Certainly not saved by this request. */
    record Refused(String cause) implements Outcome {}

    /** It may or may not be saved. */
    record Unknown() implements Outcome {}
}
