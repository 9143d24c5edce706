package ringwatch.pipeline.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.SavedEvents;

/** The latest saved legs, and how far back they are all that a search needs to know of the log. Owned by the front loop. */
public final class LogTail {
    private static final int MAX_POSITIONS = 16_384;

    /** Every probe of a head start looks in each index above its base. */
    private static final int MAX_INDEXES = 128;

    /** A larger batch that is not of live transfers is part of an import, and is not worth unpacking. */
    private static final int MAX_INSPECTED = 256;

    private final Keys keys;
    private final ArrayDeque<LegIndex> indexes = new ArrayDeque<>();
    private final LastLegs last = new LastLegs();
    private long lastPosition = -1;

    /** The last position of an event that bears on searches and is not kept here. */
    private long floor = Long.MAX_VALUE;

    public LogTail(Keys keys) {
        this.keys = keys;
    }

    /** Takes one batch, at consecutive positions. */
    public void onSaved(List<Saved> events) {
        if (events.isEmpty()) {
            return;
        }
        long first = SavedEvents.firstPositionOf(events);
        if (first != lastPosition + 1) {
            floor = first - 1;
        }
        lastPosition = first + events.size() - 1;
        if (SavedEvents.lacksLegs(events)) {
            floor = lastPosition;
        } else if (isAllLive(events)) {
            indexes.add(new LegIndex(keys, events, first));
            indexes.getLast().noteIn(last);
        } else if (events.size() > MAX_INSPECTED || events.stream().anyMatch(LogTail::bearsOnSearches)) {
            floor = lastPosition;
        }
        while (!indexes.isEmpty()
                && (indexes.size() > MAX_INDEXES || indexes.element().lastPosition() <= lastPosition - MAX_POSITIONS)) {
            floor = Math.max(floor, indexes.remove().lastPosition());
        }
    }

    public void onAnnounced(long[] voids) {
        for (long position : voids) {
            indexes.forEach(index -> index.markIfVoid(position));
        }
    }

    /** Whether the legs kept here are all that has changed for a search since this position. */
    public boolean reaches(long base) {
        return base >= floor;
    }

    /** For a base that it reaches. They learn of their voids for as long as it does. */
    public RecentLegs above(long base) {
        Invariant.check(reaches(base), "no leg above a base is missing", base);
        var recent = new ArrayList<LegIndex>();
        for (var older = indexes.descendingIterator(); older.hasNext(); ) {
            var index = older.next();
            if (index.lastPosition() <= base) {
                break;
            }
            recent.add(index);
        }
        return new RecentLegs(base, recent, last);
    }

    private static boolean isAllLive(List<Saved> events) {
        return (events instanceof SavedEvents packed && packed.isLive())
                || events.stream().allMatch(saved -> saved.event() instanceof Event.Live);
    }

    /** An account's row only decides whether a flow is looked for, and that is asked at the transfer's own position. */
    private static boolean bearsOnSearches(Saved saved) {
        return switch (saved.event()) {
            case Event.Payment _, Event.RulesChanged _, Event.HighRisk _, Event.Forgot _ -> true;
            case Event.Flagged flagged -> flagged.flag() == Flag.EXEMPT_ACCOUNT;
            case Event.Account _,
                    Event.Identifier _,
                    Event.TokenGranted _,
                    Event.TokenRevoked _,
                    Event.TokenEnabled _,
                    Event.ProviderChanged _,
                    Event.SignedIn _,
                    Event.SignedOut _,
                    Event.Requested _,
                    Event.Answered _,
                    Event.FileImported _,
                    Event.BackupBegan _,
                    Event.Operated _,
                    Event.MemberChanged _,
                    Event.OutcomeTold _,
                    Event.Acted _,
                    Event.RetentionChanged _,
                    Event.Condition _,
                    Event.ImportBegan _,
                    Event.ImportEnded _,
                    Event.Numbered _,
                    Event.Traced _ -> false;
        };
    }
}
