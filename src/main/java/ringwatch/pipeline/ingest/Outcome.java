package ringwatch.pipeline.ingest;

import ringwatch.base.model.Row;

/** What became of one transfer that was sent. */
public sealed interface Outcome {
    /** Saved and decided, by this request or an earlier one. */
    record Decided(Row row) implements Outcome {}

    /** Saved. The decision could not be recorded yet, and will be. */
    record Undecided(long position) implements Outcome {}

    /** Another transfer has the id. */
    record Conflict(boolean withHistory) implements Outcome {}

    /** Certainly not saved by this request. */
    record Refused(String cause) implements Outcome {}

    /** It may or may not be saved. */
    record Unknown() implements Outcome {}
}
