package ringwatch.serve.casework;

import java.util.function.Consumer;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.cluster.reads.Reads;

/**
 * All that an action on an account is held against.
 *
 * @param bareFlagAt the position of the last change of a flag, if it came as reference data and not by an action, or else 0
 * @param readAt a position through which this is up to date
 */
public record AccountChanges(History history, long bareFlagAt, long readAt) {
    static void read(Archive archive, Reads reads, Name account, long readAt, Consumer<AccountChanges> done) {
        int shard = archive.keys.shard(account);
        reads.ask(
                shard,
                new Archive.LastFlagOf(account, readAt),
                flag -> reads.ask(
                        shard,
                        new Archive.HistoryOf(Action.Target.ACCOUNT, account),
                        history -> done.accept(new AccountChanges(
                                history, history.explainsFlagAt(flag.since()) ? 0 : flag.since(), readAt))));
    }

    /** What the author of the next action has seen. The history may reach beyond the flags that were read, and this does not. */
    public long seen() {
        return Math.min(readAt, Math.max(history.lastPosition(), bareFlagAt));
    }
}
