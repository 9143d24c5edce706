package ringwatch.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.model.Saved;
import ringwatch.base.wire.Codec;

/** The facts that say which of the accounts that could have a name does have it. They stand on the account's shard, for good. */
public final class Numberings {
    private static final Codec<Event.Numbered> EVENT = Codec.of(Event.Numbered.class);

    private static final int PREFIX_BYTES = 16;

    private Numberings() {}

    public static FactStore.Fact factOf(Keys keys, long position, Event.Numbered event) {
        var account = event.numbering().account();
        return new FactStore.Fact(
                keys.shard(account), Table.NUMBERINGS, FactKey.of(prefix(account), position), EVENT.encode(event));
    }

    /** Claims may race to the log. Each counts only if nothing before it contradicts it, so every copy has the same winner. */
    public static NameHolder of(Keys keys, Facts facts, Name account, long position) {
        var holder = NameHolder.NONE;
        for (var saved : changesThrough(keys, facts, account, position)) {
            holder = holder.after((Event.Numbered) saved.event());
        }
        return holder;
    }

    /** The oldest first, and with the claims that lost. */
    public static List<Saved> changesThrough(Keys keys, Facts facts, Name account, long position) {
        var changes = new ArrayList<Saved>();
        facts.scanNumbers(
                keys.shard(account),
                Table.NUMBERINGS,
                prefix(account),
                0,
                position,
                (key, value) -> changes.add(new Saved(FactKey.number(key), EVENT.decode(value))));
        return changes;
    }

    /** A digest, so that no name's prefix begins with another's. */
    private static byte[] prefix(Name account) {
        return Arrays.copyOf(Ids.digest(account), PREFIX_BYTES);
    }
}
