package ringwatch.pipeline.sink;

import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.store.Facts;
import ringwatch.store.Table;

/**
 * Whether a transfer's money moved. This is the one rule for checks, traces, expiry, queues and reports of status. What a bank says has
 * happened outranks what was decided here, in whichever order they came. It waits again only if the returns that ended its wait are taken back.
 */
public enum Movement {
    UNDONE,
    PAID,
    WAITING;

    /**
     * The first that fits.
     *
     * @param resolution the first release or rejection
     * @param wasLetThrough it was approved or imported
     */
    public static Movement of(
            Tally outcomes, long wholeMinor, Action.@Nullable Verb resolution, boolean wasLetThrough) {
        if (outcomes.undoes(wholeMinor)) {
            return UNDONE;
        } else if (outcomes.isSettled() || outcomes.returnedMinor() > 0) {
            return PAID;
        } else if (resolution != null) {
            return resolution == Action.Verb.REJECT ? UNDONE : PAID;
        }
        return wasLetThrough ? PAID : WAITING;
    }

    /**
     * As a check at a position sees it, to which a waiting transfer is as good as paid. The facts are on the id's shard.
     *
     * @param settlementsStand see {@link ringwatch.base.model.Policy}
     */
    public static boolean isUndone(
            Keys keys, Facts facts, Transfer transfer, long savedAt, long position, boolean settlementsStand) {
        var resolution = resolution(keys, facts, transfer.id(), savedAt, position);
        var outcomes = OutcomeSink.tally(facts, keys.shard(transfer.id()), savedAt, position);
        return (resolution == Action.Verb.REJECT && !settlementsStand)
                || of(outcomes, transfer.amountMinor(), resolution, true) == UNDONE;
    }

    /** One of an older release names no position. */
    private static Action.@Nullable Verb resolution(Keys keys, Facts facts, Name id, long savedAt, long position) {
        var first = new Action.@Nullable Verb[1];
        var prefix = Indexes.actionsPrefix(keys, Action.Target.TRANSFER, id);
        facts.scanNumbers(keys.shard(id), Table.ACTIONS, prefix, savedAt, position, (_, value) -> {
            var action = Indexes.ACTION.decode(value);
            if (action.verb().resolvesTransfer()
                    && (action.transferPosition() == 0 || action.transferPosition() == savedAt)) {
                first[0] = action.verb();
            }
            return first[0] == null;
        });
        return first[0];
    }
}
