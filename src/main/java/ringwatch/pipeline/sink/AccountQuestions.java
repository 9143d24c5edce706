package ringwatch.pipeline.sink;

import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.store.Facts;
import ringwatch.store.Numberings;
import ringwatch.store.reference.AccountState;
import ringwatch.store.reference.ReferenceData;
import ringwatch.store.reference.Span;

/** What an account's shard is asked in order to tell which account or payment a request means. */
public final class AccountQuestions {
    @WireId(250)
    public record NumberingOf(Name account, long position, Question.Lane lane) implements Question<NameHolder> {}

    private AccountQuestions() {}

    public static void serve(Keys keys, Facts facts, Answers answers) {
        var reference = new ReferenceData(keys, facts);
        answers.serve(NumberingOf.class, NameHolder.class, (_, q) -> {
            var holder = Numberings.of(keys, facts, q.account, q.position);
            // A flag was set for the account that was known by then, and must not pass to another.
            return holder.hearsay().isEmpty() || !isFlagged(reference.account(q.account, Span.at(q.position)))
                    ? holder
                    : new NameHolder(holder.numberings());
        });
    }

    private static boolean isFlagged(AccountState account) {
        return account.mule().set() || account.exempt().set() || account.trusted();
    }
}
