package ringwatch.sim;

/** Where a process can die in the middle of a task: wherever it touches the world. */
enum CrashPoint {
    BEFORE_FACTS_ARE_WRITTEN,
    AFTER_FACTS_ARE_WRITTEN,
    BEFORE_FACTS_ARE_FLUSHED,
    BEFORE_A_FILE_IS_FINISHED,
    BEFORE_A_CHECKPOINT_IS_REPLACED,
    AFTER_A_CHECKPOINT_IS_REPLACED,
    AFTER_A_SHARD_IS_DROPPED,
    BEFORE_A_FILE_IS_DELETED,
    BEFORE_HANDING_ON,
    BEFORE_SENDING,
    AFTER_APPENDING_TO_THE_LOG
}
