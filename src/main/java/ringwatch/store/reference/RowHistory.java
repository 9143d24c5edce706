package ringwatch.store.reference;

import ringwatch.base.model.Event;
import ringwatch.base.model.ImportTrail;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;
import ringwatch.base.model.SenderView;
import ringwatch.store.Countries;
import ringwatch.store.Facts;
import ringwatch.store.Numberings;

/**
 * Compares a row of reference data with the versions of its thing: an account's row, a customer's identifier, a flag, a
 * numbering or a country. A transfer has none. Safe from any thread.
 */
public final class RowHistory {
    private final Keys keys;
    private final Facts facts;
    private final Versions versions;

    public RowHistory(Keys keys, Facts facts) {
        this.keys = keys;
        this.facts = facts;
        this.versions = new Versions(facts);
    }

    /** That of a row's first fact, which holds all that the row says. */
    public int shardOf(Event row) {
        return switch (row) {
            case Event.Account account -> keys.shard(account.account());
            case Event.Identifier link -> keys.shard(link.customer());
            case Event.Flagged flagged -> keys.shard(flagged.subject());
            case Event.Numbered numbered -> keys.shard(numbered.numbering().account());
            case Event.Payment _, Event.HighRisk _, Event.Setting _, Event.Access _, Event.Handling _, Event.Upkeep _ ->
                Countries.SHARD;
        };
    }

    /** Whether just this was saved above one position and through another. */
    public boolean wasSaved(Event row, long after, long through) {
        return newest(row, through, (position, isSame) -> isSame || position <= after) > after;
    }

    public boolean isInForce(Event row, long position) {
        long newest = newest(row, position, (_, _) -> true);
        return newest > 0 && wasSaved(row, newest - 1, newest);
    }

    /** Whether just this was saved before, and something else is in force at the position. */
    public boolean wasReplaced(Event row, long position) {
        return wasSaved(row, 0, position) && !isInForce(row, position);
    }

    /** Whether its thing has a version, since an import began, that is not that import's own. */
    public boolean wasChangedByOthers(Event row, ImportTrail trail, long through) {
        long position = newest(row, trail.lastOtherThrough(through), (_, _) -> true);
        while (position > trail.began() && trail.lastOtherThrough(position) < position) {
            position = newest(row, trail.lastOtherThrough(position), (_, _) -> true);
        }
        return position > trail.began();
    }

    /**
     * The position of the last version that the row would undo, of those that its sender has not seen. It is 0 for none. Someone
     * who names no position may not touch a thing that was ever removed, even to remove it again.
     */
    public long lastConflict(Event row, SenderView view, long through) {
        boolean anyCounts = !view.isStated() && row.isRemoval();
        long found = newest(
                row,
                through,
                (position, isSame) -> position <= view.through() || (!view.covers(position) && (anyCounts || !isSame)));
        return found > view.through() ? found : 0;
    }

    /** The position of the newest version, through a position, that matches. It is 0 for none. */
    private long newest(Event row, long through, Versions.Match match) {
        if (row instanceof Event.Numbered numbered) {
            return Numberings.changesThrough(keys, facts, numbered.numbering().account(), through).reversed().stream()
                    .filter(saved -> saved.event() instanceof Event.Numbered other
                            && other.numbering().equals(numbered.numbering())
                            && match.test(saved.position(), other.isRemoval() == numbered.isRemoval()))
                    .mapToLong(Saved::position)
                    .findFirst()
                    .orElse(0);
        } else if (row instanceof Event.HighRisk change) {
            return Countries.changesThrough(facts, through).reversed().stream()
                    .filter(saved -> saved.event() instanceof Event.HighRisk other
                            && other.country().equals(change.country())
                            && match.test(saved.position(), other.equals(change)))
                    .mapToLong(Saved::position)
                    .findFirst()
                    .orElse(0);
        }
        var made = ReferenceData.factsOf(keys, new Saved(through, row));
        return made.isEmpty() ? 0 : versions.newest(made.getFirst(), match);
    }
}
