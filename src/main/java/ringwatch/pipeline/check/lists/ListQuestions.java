package ringwatch.pipeline.check.lists;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.store.Direction;
import ringwatch.store.EdgeStore;
import ringwatch.store.LargeLists;

/** What a node asks in order to fill its cache of lists, and this node's answers. */
public final class ListQuestions {
    /** Asks for the largest accounts of some shards. */
    @WireId(440)
    record Survey(int[] shards, int leastEdges) implements Question.Background<Largest> {}

    record Largest(List<Account> accounts) {}

    record Account(long key, long outEdges, long inEdges, Thinner.Status thinning) {}

    @WireId(441)
    record PageOfList(long account, Direction direction, long position, byte[] from, int maxEdges)
            implements Question.Background<EdgeStore.Page> {}

    private ListQuestions() {}

    public static void serve(Answers answers, LargeLists store, Thinner thinner) {
        answers.serve(Survey.class, Largest.class, (_, survey) -> answer(survey, store, thinner));
        answers.serve(
                PageOfList.class,
                EdgeStore.Page.class,
                (_, page) -> store.pageOfList(page.account, page.direction, page.position, page.from, page.maxEdges));
    }

    private static Largest answer(Survey survey, LargeLists store, Thinner thinner) {
        var accounts = new ArrayList<Account>();
        for (int shard : survey.shards) {
            for (long key : store.largestAccounts(shard)) {
                long out = store.degree(key, Direction.OUT);
                long in = store.degree(key, Direction.IN);
                if (out + in >= survey.leastEdges) {
                    accounts.add(new Account(key, out, in, thinner.statusOf(key)));
                }
            }
        }
        return new Largest(accounts);
    }
}
