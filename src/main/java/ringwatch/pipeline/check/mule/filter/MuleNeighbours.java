package ringwatch.pipeline.check.mule.filter;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;

/** The keys of the accounts that may be one step from a mule, by a filter and those of its hubs that are flagged. */
public record MuleNeighbours(AccountTable table, Filter filter, List<MuleLegs.Hub> hubs) implements WantedKeys {
    /** Null until the filter covers the position. */
    static @Nullable MuleNeighbours at(AccountTable table, Filter filter, long position) {
        return filter.graph.covers(Level.NEIGHBOUR, position)
                ? new MuleNeighbours(table, filter, filter.legs.hubsAt(position))
                : null;
    }

    @Override
    public boolean everHas(long key) {
        return filter.graph.log.newest(Level.NEIGHBOUR.ordinal(), key) != EntryLog.NONE
                || isMarked(key)
                || !hubsThatMayTouch(key).isEmpty();
    }

    /** It leaves out exempt accounts and the neighbours of former mules, which are known by name. */
    @Override
    public boolean has(long key, long forgottenThrough, long position) {
        var log = filter.graph.log;
        for (int entry = log.newest(Level.NEIGHBOUR.ordinal(), key); entry != EntryLog.NONE; entry = log.older(entry)) {
            var account = log.name(entry, 0);
            if (table.isExempt(account, key, position) != AccountTable.Known.YES
                    && (filter.legs.toMule(account, key, forgottenThrough, position) != null
                            || filter.graph.overflow.mayHaveLeg(key)
                            || leadsToMule(Level.MULE_HOLDER, filter.graph.inner(entry), position))) {
                return true;
            }
        }
        return isMarked(key) || hubsThatMayTouch(key).stream().anyMatch(hub -> hub.mayLeadOn(key, position));
    }

    /** Whether only listing an account's links can tell if they lead to a neighbour of a hub. */
    public boolean mayBeLinkedToHub(Name account, long position) {
        return !hubs.isEmpty()
                && hubs.stream().anyMatch(hub -> hub.isLinkedTo(account, position) != AccountTable.Known.NO);
    }

    public boolean isLikelyLinkedToHub(Name account, long position) {
        return !hubs.isEmpty()
                && hubs.stream().anyMatch(hub -> hub.isLinkedTo(account, position) == AccountTable.Known.YES);
    }

    /** Whether every neighbour with a key passes a test, but for those of hubs, which have no name here. */
    public boolean namesOnly(long key, Predicate<Name> test) {
        var log = filter.graph.log;
        for (int entry = log.newest(Level.NEIGHBOUR.ordinal(), key); entry != EntryLog.NONE; entry = log.older(entry)) {
            if (!test.test(log.name(entry, 0))) {
                return false;
            }
        }
        return !isMarked(key);
    }

    /** Whether the key may have a transfer with a mule that is no hub, of which the filter has only a mark. Its shard can tell. */
    public boolean mayHaveUnkeptLeg(long key) {
        return isMarked(key) || filter.graph.overflow.mayHaveLeg(key);
    }

    public List<MuleLegs.Hub> hubsThatMayTouch(long key) {
        return hubs.isEmpty() ? hubs : filter.legs.touching(hubs, key);
    }

    @Override
    public int end() {
        return filter.graph.log.end();
    }

    @Override
    public int visitArrivals(int from, int most, LongConsumer visitor) {
        return filter.graph.log.visitKeys(
                from, most, kind -> kind == Level.NEIGHBOUR.ordinal() || kind == MuleLegs.HUB_EDGE, visitor);
    }

    @Override
    public RecentKeys marked() {
        return filter.graph.overflow.newNeighbours;
    }

    @Override
    public boolean isClosed() {
        return filter.isClosed();
    }

    private boolean isMarked(long key) {
        return filter.graph.overflow.mayHave(Level.NEIGHBOUR, key);
    }

    private boolean leadsToMule(Level level, @Nullable Name name, long position) {
        if (name == null || level == Level.MULE) {
            return name != null && table.isMule(name, position);
        } else if (level == Level.MULE_IDENTIFIER && table.isExemptIdentifier(name, position)) {
            return false;
        }
        var graph = filter.graph;
        for (int entry = graph.newest(level, name); entry != EntryLog.NONE; entry = graph.log.older(entry, name)) {
            if (leadsToMule(level.inner(), graph.inner(entry), position)) {
                return true;
            }
        }
        return level == Level.MULE_HOLDER && leadsToMule(Level.MULE_CUSTOMER, name, position);
    }
}
