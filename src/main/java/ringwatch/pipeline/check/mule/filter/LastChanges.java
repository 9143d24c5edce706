package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;

/**
 * Tells whether what was read of a name's links and exemption at one position holds at another. Names share slots, so it may say no wrongly.
 * It is changed under the lock, and any thread may ask about positions whose events it has followed.
 */
final class LastChanges {
    /** At 100 changes a second, a slot stays untouched for over a minute. */
    private static final int SLOTS = 1 << 14;

    /** The position of the last event that named any of a slot's names. */
    private final AtomicLongArray named = new AtomicLongArray(SLOTS);

    private volatile long unknownThrough;

    boolean isAlikeAt(Name name, long position, long other) {
        return Math.max(unknownThrough, named.get(slotOf(name))) <= Math.min(position, other);
    }

    /** Positions never fall. */
    void follow(Saved saved) {
        switch (saved.event()) {
            case Event.Account row -> note(row.account(), row.customer(), saved.position());
            case Event.Identifier given -> note(given.customer(), given.identifier(), saved.position());
            case Event.Flagged flagged
            when flagged.flag() != Flag.MULE -> note(flagged.subject(), null, saved.position());
            case Event.Payment _,
                    Event.Flagged _,
                    Event.HighRisk _,
                    Event.Numbered _,
                    Event.Setting _,
                    Event.Access _,
                    Event.Handling _,
                    Event.Upkeep _ -> {}
        }
    }

    /** It may not get every event through this position. */
    void onMissed(long through) {
        unknownThrough = Math.max(unknownThrough, through);
    }

    private void note(Name one, @Nullable Name other, long position) {
        named.set(slotOf(one), position);
        named.set(slotOf(other == null ? one : other), position);
    }

    private static int slotOf(Name name) {
        return HashCommon.mix(name.hashCode()) & (SLOTS - 1);
    }
}
