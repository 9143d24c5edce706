package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Row;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.store.Transfers;

/** Puts each decision's transfer beside it, with one question for each shard. */
public final class DecidedTransfers {
    /** The transfer is null if it has outlived the retention. */
    public record Item(Row row, @Nullable Transfer transfer) {}

    @WireId(714)
    record TransfersAt(List<Long> positions) implements Question.Query<Found> {}

    record Found(List<At> transfers) {}

    record At(long position, Transfer transfer) {}

    private DecidedTransfers() {}

    static void serve(Archive archive, Answers answers) {
        answers.serve(TransfersAt.class, Found.class, (shard, ask) -> {
            var found = new ArrayList<At>();
            Transfers.eachAt(
                    archive.facts,
                    shard,
                    ask.positions,
                    (payment, position) -> found.add(new At(position, payment.transfer())));
            return new Found(found);
        });
    }

    static void read(Archive archive, Reads reads, List<Row> rows, Consumer<List<Item>> done) {
        var byShard = rows.stream()
                .collect(Collectors.groupingBy(
                        row -> archive.keys.shard(row.id()),
                        TreeMap::new,
                        Collectors.mapping(Row::position, Collectors.toList())));
        reads.askAll(
                List.copyOf(byShard.entrySet()),
                shard -> shard.getKey(),
                shard -> new TransfersAt(shard.getValue()),
                (List<Found> shards) -> {
                    var byPosition = new HashMap<Long, Transfer>();
                    shards.forEach(found -> found.transfers.forEach(at -> byPosition.put(at.position, at.transfer)));
                    done.accept(rows.stream()
                            .map(row -> new Item(row, byPosition.get(row.position())))
                            .toList());
                });
    }
}
