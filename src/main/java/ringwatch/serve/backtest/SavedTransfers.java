package ringwatch.serve.backtest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Policy;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.store.Countries;
import ringwatch.store.Facts;
import ringwatch.store.Transfers;

/** Finds saved transfers by position. Nothing leads from a position to its id's shard, so every shard is asked. */
record SavedTransfers(Keys keys, Facts facts) {
    /** A transfer, with the countries that were high-risk at its position, and the present cutoff. */
    record Entry(long position, Transfer transfer, List<String> highRiskCountries, Cutoff cutoff) {}

    @WireId(800)
    record TransfersAt(long[] positions) implements Question.Background<Held> {}

    record Held(List<Placed> transfers) {}

    record Placed(long position, Transfer transfer) {}

    /** The positions rise. */
    @WireId(801)
    record CountriesAt(long[] positions) implements Question.Background<CountryLists> {}

    record CountryLists(List<List<String>> lists) {}

    void serve(Answers answers) {
        answers.serve(TransfersAt.class, Held.class, (shard, question) -> held(shard, question.positions));
        answers.serve(CountriesAt.class, CountryLists.class, (_, question) -> countries(question.positions));
    }

    /** The positions must be announced. Their transfers come in order, without those that have left the graph. */
    void find(long[] positions, Cutoff cutoff, Reads reads, Consumer<List<Entry>> then) {
        long[] kept = Arrays.stream(positions)
                .filter(position -> position > cutoff.edges())
                .toArray();
        reads.askEveryShard(keys.shards(), new TransfersAt(kept), shards -> {
            var found = shards.stream()
                    .flatMap(shard -> shard.transfers.stream())
                    .sorted(Comparator.comparingLong(Placed::position))
                    .toList();
            reads.ask(
                    Countries.SHARD,
                    new CountriesAt(found.stream().mapToLong(Placed::position).toArray()),
                    countries -> then.accept(IntStream.range(0, found.size())
                            .mapToObj(i -> new Entry(
                                    found.get(i).position, found.get(i).transfer, countries.lists.get(i), cutoff))
                            .toList()));
        });
    }

    private Held held(int shard, long[] positions) {
        var held = new ArrayList<Placed>();
        for (long position : positions) {
            Transfers.ifAt(facts, shard, position)
                    .ifPresent(payment -> held.add(new Placed(position, payment.transfer())));
        }
        return new Held(held);
    }

    private CountryLists countries(long[] positions) {
        var changes = new ArrayDeque<>(
                Countries.changesThrough(facts, Arrays.stream(positions).max().orElse(0)));
        var lists = new ArrayList<List<String>>(positions.length);
        var policy = Policy.DEFAULT;
        for (long position : positions) {
            while (!changes.isEmpty() && changes.element().position() <= position) {
                policy = policy.after(changes.remove());
            }
            lists.add(policy.highRiskCountries());
        }
        return new CountryLists(lists);
    }
}
