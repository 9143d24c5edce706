package ringwatch.pipeline.check.mule.filter;

/** Where the reads go that a name calls for, and all that follow from them: among those that checks wait for, or into a {@link Preparation}. */
interface Stages {
    LevelReads at(Level level);
}
