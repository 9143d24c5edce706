package ringwatch.pipeline.check.pass;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import java.util.List;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.Saved;
import ringwatch.cluster.ledger.SavedEvents;

/**
 * The positions of the transfers that anything has rejected or returned, so that a check knows without asking that the others stand.
 * A transfer is undone only after it is saved, so this is whole for those saved since the node began to follow the log. Of any
 * earlier one it knows nothing. The front loop writes it, and any thread reads it.
 */
final class Undoings {
    /** A page takes as much room as this many positions in it. */
    private static final int PAGE_SIZE = 32;

    private final int mostKept;

    /** The low bits of positions, by the others. */
    private final Long2ObjectRBTreeMap<CharArrayList> pages = new Long2ObjectRBTreeMap<>();

    private int kept;

    /** It knows of the transfers above the one, as far as the log goes through the other. */
    private long floor;

    private long followedThrough;

    /** Beyond about so many it forgets the oldest transfers. */
    Undoings(int mostKept) {
        this.mostKept = mostKept;
    }

    /** Takes one batch, at consecutive positions. */
    synchronized void onSaved(List<Saved> events) {
        if (events.isEmpty()) {
            return;
        }
        long first = SavedEvents.firstPositionOf(events);
        if (first != followedThrough + 1) {
            floor = Math.max(floor, Math.max(followedThrough, first - 1));
        }
        followedThrough = first + events.size() - 1;
        if (!(events instanceof SavedEvents packed && (packed.isLive() || packed.isBulk()))) {
            events.forEach(this::note);
        }
    }

    /** True only if the transfer at one position is not undone at another. */
    synchronized boolean surelyStands(long savedAt, long position) {
        var page = pages.get(savedAt >>> Character.SIZE);
        return savedAt > floor && position <= followedThrough && (page == null || !page.contains((char) savedAt));
    }

    private void note(Saved saved) {
        if (saved.event() instanceof Event.OutcomeTold(var outcome) && outcome.kind() != PaymentOutcome.Kind.SETTLED) {
            add(outcome.transferPosition());
        } else if (saved.event() instanceof Event.Acted(var action) && action.verb() == Action.Verb.REJECT) {
            // One of an early format names no position, and may mean any.
            floor = action.transferPosition() == 0 ? Math.max(floor, saved.position()) : floor;
            add(action.transferPosition());
        }
    }

    private void add(long savedAt) {
        if (savedAt > floor) {
            var page = pages.computeIfAbsent(savedAt >>> Character.SIZE, (long _) -> new CharArrayList());
            kept += page.isEmpty() ? PAGE_SIZE + 1 : 1;
            page.add((char) savedAt);
        }
        while (kept > mostKept) {
            long oldest = pages.firstLongKey();
            kept -= PAGE_SIZE + pages.remove(oldest).size();
            floor = Math.max(floor, oldest << Character.SIZE | Character.MAX_VALUE);
        }
    }
}
