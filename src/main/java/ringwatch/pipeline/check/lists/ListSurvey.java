package ringwatch.pipeline.check.lists;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.check.lists.ListQuestions.Account;
import ringwatch.pipeline.check.lists.ListQuestions.Survey;
import ringwatch.store.Direction;

/** Learns which lists of some shards are the largest, and brings what is known of each up to date. Owned by the keeper's loop. */
final class ListSurvey {
    /** Each survey that follows some reading leaves earlier reading this weight, which halves it in about four minutes. */
    private static final double DECAY = 0.985;

    private final ListCache cache;
    private final List<Account> accounts = new ArrayList<>();
    private int missing;

    private ListSurvey(ListCache cache, int shards) {
        this.cache = cache;
        this.missing = shards;
    }

    /** There must be a shard. A list that was known before is given as the same object. */
    static void take(ListCache cache, int[] shards, Reads reads, Consumer<List<LargeList>> then) {
        var survey = new ListSurvey(cache, shards.length);
        reads.askGroups(
                shards,
                items -> new Survey(
                        Arrays.stream(items).map(item -> shards[item]).toArray(), cache.limits.leastEdges()),
                (items, largest) -> {
                    survey.accounts.addAll(largest.accounts());
                    survey.missing -= items.length;
                    if (survey.missing == 0) {
                        then.accept(survey.lists());
                    }
                });
    }

    private List<LargeList> lists() {
        boolean wereRead = cache.known().all().stream().anyMatch(list -> list.read.get() > 0);
        var lists = new ArrayList<LargeList>();
        accounts.sort(Comparator.comparingLong(Account::key));
        for (var account : accounts) {
            for (var direction : Direction.values()) {
                var list = Objects.requireNonNullElseGet(
                        cache.known().get(account.key(), direction), () -> new LargeList(account.key(), direction));
                list.edges = direction == Direction.OUT ? account.outEdges() : account.inEdges();
                list.throughput = Math.min(account.outEdges(), account.inEdges());
                list.thinning = direction == Direction.OUT ? account.thinning() : Thinner.Status.GIVEN_UP;
                list.use = list.use * (wereRead ? DECAY : 1) + (double) list.read.getAndSet(0);
                lists.add(list);
            }
        }
        return lists;
    }
}
