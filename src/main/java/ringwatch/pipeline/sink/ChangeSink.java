package ringwatch.pipeline.sink;

import java.util.List;
import java.util.function.IntPredicate;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.SignedChange;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.ledger.Change;
import ringwatch.store.FactKey;
import ringwatch.store.FactStore;
import ringwatch.store.Table;

/** The feed of changes. No retention forgets it. Neighbouring positions lie on different shards, so a large request is spread over all. */
public final class ChangeSink {
    private static final Codec<SignedChange> CHANGE = Codec.of(SignedChange.class);

    private ChangeSink() {}

    /** Makes only the facts of the wanted shards. */
    public static void addFacts(Keys keys, Change.Signed signed, IntPredicate wanted, List<FactStore.Fact> facts) {
        var rules = signed.before();
        for (var change : signed.changes()) {
            int shard = (int) (change.position() % keys.shards());
            if (wanted.test(shard) && isListed(change.event())) {
                facts.add(new FactStore.Fact(
                        shard, Table.CHANGES, FactKey.of(change.position()), CHANGE.encode(asKept(change))));
            }
            if (change.event() instanceof Event.RulesChanged next && wanted.test(RuleVersions.SHARD)) {
                // No change of this format made the first rules, or those that an upgrade found.
                facts.add(RuleVersions.factOfAny(rules));
                rules = rules.after(next, change.position());
                facts.add(RuleVersions.factOfAny(rules));
            }
        }
    }

    public static SignedChange changeIn(byte[] value) {
        return CHANGE.decode(value);
    }

    /** What belongs to one transfer's way is no change, and nor are the steps of an import. */
    private static boolean isListed(Event event) {
        return switch (event) {
            case Event.Payment _, Event.OutcomeTold _, Event.ImportBegan _, Event.ImportEnded _ -> false;
            case Event.Numbered numbered -> numbered.verb() != Event.Numbered.Verb.CLAIM;
            case Event.Requested(var request) -> !request.isResend();
            case Event.Reference _,
                    Event.Setting _,
                    Event.Access _,
                    Event.Acted _,
                    Event.Answered _,
                    Event.Condition _,
                    Event.Traced _,
                    Event.FileImported _,
                    Event.BackupBegan _,
                    Event.MemberChanged _,
                    Event.Operated _ -> true;
        };
    }

    private static SignedChange asKept(SignedChange change) {
        return change.event() instanceof Event.Acted(var action)
                ? new SignedChange(change.position(), change.signature(), new Event.Acted(action.asKept()))
                : change;
    }
}
