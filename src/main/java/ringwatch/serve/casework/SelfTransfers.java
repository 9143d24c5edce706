package ringwatch.serve.casework;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.casework.Surroundings.Count;
import ringwatch.store.SelfPayers;
import ringwatch.store.Transfers;

/** Finds an account's transfers to itself. They make no edges, and their index has no shards, so all shards are asked for them. */
record SelfTransfers(Archive archive) {
    private static final int MAX_COUNTED = 10_000;

    @WireId(721)
    record Of(Name account, long position) implements Question.Query<Latest> {}

    /** The last saved of those that were counted. */
    record Latest(Count count, List<Long> positions) {}

    @WireId(722)
    record FilesAt(List<Long> positions) implements Question.Query<Files> {}

    record Files(List<TransferFile> files) {}

    /** Oldest first. */
    record Found(Count count, List<TransferFile> files) {}

    void serve(Answers answers) {
        answers.serve(Of.class, Latest.class, (_, ask) -> latest(ask.account, ask.position));
        answers.serve(
                FilesAt.class,
                Files.class,
                (shard, ask) -> new Files(ask.positions.stream()
                        .filter(position -> Transfers.ifAt(archive.facts.stored(), shard, position)
                                .isPresent())
                        .map(position -> archive.transfer(shard, position))
                        .toList()));
    }

    /** On the account's shard. */
    Latest latest(Name account, long position) {
        var latest = new ArrayDeque<Long>();
        int[] count = {0};
        SelfPayers.forEach(archive.keys, archive.facts, account, position, each -> {
            latest.add(each);
            if (latest.size() > Surroundings.MAX_LISTED) {
                latest.remove();
            }
            return ++count[0] < MAX_COUNTED;
        });
        return new Latest(new Count(count[0], count[0] < MAX_COUNTED), List.copyOf(latest));
    }

    /** Any such transfer among {@code via} is listed, however old it is. */
    void find(Reads reads, Name account, long position, List<TransferFile> via, Consumer<Found> done) {
        reads.ask(archive.keys.shard(account), new Of(account, position), latest -> {
            int shards = latest.positions.isEmpty() ? 0 : archive.keys.shards();
            reads.askEveryShard(shards, new FilesAt(latest.positions), parts -> {
                var missed = via.stream()
                        .filter(file -> !file.transfer().isLeg()
                                && file.transfer().payer().equals(account))
                        .filter(file -> !latest.positions.contains(file.position()));
                var files = Stream.concat(missed, parts.stream().flatMap(part -> part.files.stream()))
                        .sorted(Comparator.comparingLong(TransferFile::position))
                        .toList();
                var count = new Count(Math.max(latest.count.value(), files.size()), latest.count.isExact());
                done.accept(new Found(count, files));
            });
        });
    }
}
