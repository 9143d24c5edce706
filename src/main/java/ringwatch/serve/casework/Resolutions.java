package ringwatch.serve.casework;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Action;
import ringwatch.base.model.Name;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.Indexes;
import ringwatch.serve.query.Results;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** The feed of releases and rejections. Its cursor is a position, and it lists only the one that counted for each transfer. */
final class Resolutions {
    @WireId(706)
    record Scan(String bank, long through, Rank from, int wanted) implements Question.Query<Hits> {}

    record Hit(History.Entry entry) implements ListMerge.Item {
        @Override
        public Rank rank() {
            return Rank.of(entry.position());
        }
    }

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    private final Archive archive;

    Resolutions(Archive archive) {
        this.archive = archive;
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Hits.class, this::scan);
    }

    void page(
            Reads reads, String bank, long after, long through, int limit, Consumer<Results.Page<History.Entry>> done) {
        new ListMerge<Hit, Hits>(reads, limit, hits -> {
                    var gaveUpAt = hits.gaveUpAt();
                    long sureThrough = gaveUpAt == null ? through : gaveUpAt.major() - 1;
                    var entries = hits.items().stream()
                            .map(Hit::entry)
                            .filter(entry -> entry.position() <= sureThrough)
                            .toList();
                    done.accept(new Results.Page<>(
                            entries, entries.size() == limit ? entries.getLast().position() : sureThrough));
                })
                .gather(
                        ListMerge.everyShard(archive.keys, (from, wanted) -> new Scan(bank, through, from, wanted)),
                        Rank.of(after + 1));
    }

    private Hits scan(int shard, Scan scan) {
        var boundedScan = new BoundedScan<Hit>(scan.wanted);
        var prefix = new Indexes.Worklist.Resolved(scan.bank).prefix();
        archive.facts.scanNumbers(shard, Table.WORKLISTS, prefix, scan.from.major() - 1, scan.through, (key, value) -> {
            long position = FactKey.number(key);
            return boundedScan.step(
                    Rank.of(position),
                    () -> archive.history(Action.Target.TRANSFER, new Name(value))
                            .resolution()
                            .filter(entry -> entry.position() == position)
                            .map(Hit::new));
        });
        return new Hits(boundedScan.items(), boundedScan.next());
    }
}
