package ringwatch.pipeline.ingest;

import java.util.List;
import ringwatch.base.model.ApprovalRequest;

/** What became of events that get no decision. They are saved all together or not at all. */
public sealed interface Receipt {
    /** Saved at consecutive positions. */
    record Stored(long firstPosition) implements Receipt {}

    /** Likewise, but requests for a second approval stand in the place of some. */
    record Requested(long firstPosition, List<ApprovalRequest> requests) implements Receipt {}

    /** Not saved, and sending it again will not help until the cause is gone. */
    record Objected(String cause) implements Receipt {}

    /**
     * A chunk of this number is saved, now or earlier.
     *
     * @param conflicts the indexes of the transfers that are not stored
     * @param absent those of them whose ids are free. Other transfers have the ids of the rest
     * @param isNew this request saved it. An earlier one may have had fewer rows
     */
    record Loaded(List<Integer> conflicts, List<Integer> absent, boolean isNew) implements Receipt {}

    /** Certainly not saved by this request. */
    record Refused(String cause) implements Receipt {}

    /** Not saved, and sending it again will not help: the cluster can remember no more imported files. */
    record NoRoom() implements Receipt {}

    /** Not saved, because their author's token is no longer in force. */
    record Revoked() implements Receipt {}

    /** Not saved, because their precondition no longer holds. */
    record Outdated() implements Receipt {}

    /** Not saved, because with their precondition they do not fit in one entry of the log. Fewer at a time may. */
    record TooLarge() implements Receipt {}

    /** They may or may not be saved, but never above anything that is sent after this answer. */
    record Unknown() implements Receipt {}
}
