package ringwatch.cluster.ledger;

import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Transfer;

/**
 * Gives rising times to transfers that have none, or says why it cannot. A stamp that is not the true time would hide rings
 * and invent others, so each rests on an entry whose time three members agreed on. Owned by the front loop.
 */
public final class Stamps {
    /** Half the range is kept free, so that not even clocks set centuries ahead can use up the stamps. */
    private static final long LATEST_MICROS = Transfer.MAX_TIME_MICROS / 2;

    /** Why no stamp can be given. */
    public enum Refusal {
        UNHEARD("the leader hears the clocks of fewer than three members"),
        DISPUTED("no three members' clocks agree"),
        AHEAD("earlier stamps stand ahead of the time that the members' clocks agree on");

        private final String cause;

        Refusal(String why) {
            cause = "A transfer without `time` cannot be stamped, since " + why;
        }

        /** For people. */
        public String cause() {
            return cause;
        }
    }

    /** As of an entry, which has this time. */
    public record Standing(
            long timeMicros, long lastStampMicros, @Nullable Refusal refusal) {}

    private long lastMicros;
    private long entryMicros;
    private volatile @Nullable Refusal refusal;

    Stamps(long lastMicros) {
        this.lastMicros = lastMicros;
    }

    /** Before the entry takes effect. */
    void onEntry(long wallMicros, Agreement agreement) {
        entryMicros = Math.min(wallMicros, LATEST_MICROS);
        refusal = switch (agreement) {
            case UNCHECKED -> null;
            case AGREED -> lastMicros - entryMicros > Agreement.TOLERANCE_MICROS ? Refusal.AHEAD : null;
            case UNHEARD -> Refusal.UNHEARD;
            case DISPUTED -> Refusal.DISPUTED;
        };
    }

    /** By the last entry. Null if stamps can be given. Any thread may ask. */
    public @Nullable Refusal refusal() {
        return refusal;
    }

    public Standing standing() {
        return new Standing(entryMicros, lastMicros, refusal());
    }

    long next() {
        lastMicros = Math.max(lastMicros + 1, entryMicros);
        return lastMicros;
    }

    long lastMicros() {
        return lastMicros;
    }

    /** Lets stamps go on from the agreed time, if they stand ahead of it and the last is still the one that the operator saw. */
    boolean reset(long seenMicros) {
        boolean counts = refusal == Refusal.AHEAD && lastMicros == seenMicros;
        if (counts) {
            lastMicros = entryMicros;
            refusal = null;
        }
        return counts;
    }
}
