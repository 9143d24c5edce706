package ringwatch.pipeline.sink;

import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.store.Facts;
import ringwatch.store.Numberings;

/** What an account's shard is asked in order to tell which account or payment a request means. */
public final class AccountQuestions {
    @WireId(250)
    public record NumberingOf(Name account, long position, Question.Lane lane) implements Question<NameHolder> {}

    private AccountQuestions() {}

    public static void serve(Keys keys, Facts facts, Answers answers) {
        answers.serve(NumberingOf.class, NameHolder.class, (_, q) -> Numberings.of(keys, facts, q.account, q.position));
    }
}
