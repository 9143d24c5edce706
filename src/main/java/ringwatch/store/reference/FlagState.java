package ringwatch.store.reference;

/** Whether a flag is set, and the position of the last event that said so. */
public record FlagState(boolean set, long since) {
    public static final FlagState NEVER_SET = new FlagState(false, 0);

    public boolean isSetFrom(long position) {
        return set && since <= position;
    }

    public FlagState orNewer(FlagState other) {
        return other.since > since ? other : this;
    }
}
