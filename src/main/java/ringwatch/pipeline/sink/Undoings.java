package ringwatch.pipeline.sink;

import ringwatch.base.model.Action;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/** Tells whether a transfer is <em>undone</em>, which it is once it is rejected or returned in full. The facts are on its id's shard. */
public final class Undoings {
    private Undoings() {}

    public static boolean isUndone(Keys keys, Facts facts, Name id, long savedAt, long position) {
        return wasRejectedHere(keys, facts, id, savedAt, position)
                || OutcomeSink.of(facts, keys.shard(id), savedAt, position).stream()
                        .anyMatch(told -> told.outcome().undoes());
    }

    /** Only a transfer's first release or rejection counts. One of an older release names no position. */
    private static boolean wasRejectedHere(Keys keys, Facts facts, Name id, long savedAt, long position) {
        boolean[] isRejected = {false};
        var prefix = Indexes.actionsPrefix(keys, Action.Target.TRANSFER, id);
        facts.scanNumbers(keys.shard(id), Table.ACTIONS, prefix, savedAt, position, (_, value) -> {
            var action = Indexes.ACTION.decode(value);
            boolean resolves = action.verb().resolvesTransfer()
                    && (action.transferPosition() == 0 || action.transferPosition() == savedAt);
            isRejected[0] = resolves && action.verb() == Action.Verb.REJECT;
            return !resolves;
        });
        return isRejected[0];
    }
}
