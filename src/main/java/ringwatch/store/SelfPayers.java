package ringwatch.store;

import java.util.ArrayList;
import java.util.Optional;
import java.util.function.LongPredicate;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.base.wire.Codec;

/** The facts that lead from an account to its transfers to itself, which make no edges. They stand on the account's shard. */
public final class SelfPayers {
    /** The key comes first because the store's filters look only at the start of a prefix. */
    private record Payer(long key, Name name) {}

    private static final Codec<Payer> PAYER = Codec.of(Payer.class);

    private SelfPayers() {}

    /** For an announced event, since a void transfer brings no account into being. */
    public static Optional<FactStore.Fact> factOf(Keys keys, Saved saved) {
        if (saved.event() instanceof Event.Payment payment
                && !payment.transfer().isLeg()) {
            var account = payment.transfer().payer();
            var key = FactKey.of(prefix(keys, account), saved.position());
            return Optional.of(new FactStore.Fact(keys.shard(account), Table.SELF_PAYERS, key, FactKey.NONE));
        }
        return Optional.empty();
    }

    public static boolean include(Keys keys, Facts facts, Name account, long position) {
        var found = new ArrayList<Long>(1);
        forEach(keys, facts, account, position, each -> !found.add(each));
        return !found.isEmpty();
    }

    /** Visits the positions of the account's transfers to itself in order, for as long as the visitor returns true. */
    public static void forEach(Keys keys, Facts facts, Name account, long through, LongPredicate visitor) {
        facts.scanNumbers(
                keys.shard(account),
                Table.SELF_PAYERS,
                prefix(keys, account),
                0,
                through,
                (key, _) -> visitor.test(FactKey.number(key)));
    }

    private static byte[] prefix(Keys keys, Name account) {
        return PAYER.encode(new Payer(keys.key(account), account));
    }
}
