package ringwatch.store;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.model.Event;
import ringwatch.base.model.Saved;
import ringwatch.base.wire.Codec;

/** The facts that say when a country became high-risk or ceased to be. The ledger knows only the present list. */
public final class Countries {
    /** There are so few that one shard has them all. */
    public static final int SHARD = 0;

    private static final Codec<Event.HighRisk> CHANGE = Codec.of(Event.HighRisk.class);

    private Countries() {}

    public static FactStore.Fact factOf(long position, Event.HighRisk change) {
        return new FactStore.Fact(SHARD, Table.COUNTRIES, FactKey.of(position), CHANGE.encode(change));
    }

    /** The changes at or below a position, in order. */
    public static List<Saved> changesThrough(Facts facts, long position) {
        var changes = new ArrayList<Saved>();
        facts.scanNumbers(
                SHARD,
                Table.COUNTRIES,
                FactKey.NONE,
                0,
                position,
                (key, value) -> changes.add(new Saved(FactKey.number(key), CHANGE.decode(value))));
        return changes;
    }
}
