package ringwatch.serve.casework;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Keys;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** The feed of payments' outcomes. Its cursor is a position. */
final class OutcomeFeed {
    @WireId(749)
    record Scan(long through, Rank from, int wanted) implements Question.Query<Hits> {}

    record Hit(OutcomeSink.Told told) implements ListMerge.Item {
        @Override
        public Rank rank() {
            return Rank.of(told.position());
        }
    }

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    private OutcomeFeed() {}

    static void serve(Archive archive, Answers answers) {
        answers.serve(Scan.class, Hits.class, (shard, ask) -> {
            var scan = new BoundedScan<Hit>(ask.wanted);
            archive.facts.scanNumbers(
                    shard,
                    Table.OUTCOME_FEED,
                    FactKey.NONE,
                    ask.from.major() - 1,
                    ask.through,
                    (key, value) -> scan.step(
                            Rank.of(FactKey.number(key)), () -> Optional.of(new Hit(OutcomeSink.toldIn(key, value)))));
            return new Hits(scan.items(), scan.next());
        });
    }

    static CompletableFuture<Read<Results.Page<OutcomeSink.Told>>> page(
            Inquiries inquiries, Keys keys, long after, int limit) {
        return inquiries.unlessOvertaken(
                after,
                inquiries.ofShards(page(keys, after, limit)),
                Cutoff::records,
                page -> page.items().isEmpty()
                        ? Long.MAX_VALUE
                        : page.items().getFirst().position());
    }

    /** Each shard keeps the last of its forgotten outcomes, so a page that begins with such a one has missed some. */
    static Inquiries.OfShards<Results.Page<OutcomeSink.Told>> page(Keys keys, long after, int limit) {
        return (moment, reads, done) -> {
            long through = moment.lastPosition();
            long forgotten = moment.cutoff().records();
            if (after > through) {
                done.accept(new Read.Missing<>());
                return;
            }
            new ListMerge<Hit, Hits>(reads, limit, hits -> {
                        boolean missed = hits.items().stream().anyMatch(hit -> hit.told.position() <= forgotten);
                        done.accept(new Read.Found<>(
                                missed
                                        ? new Results.Page<>(List.of(), forgotten, true)
                                        : hits.asPage(limit, through, Hit::told)));
                    })
                    .gather(
                            ListMerge.everyShard(keys, (from, wanted) -> new Scan(through, from, wanted)),
                            Rank.of((after == 0 ? forgotten : Math.max(0, after)) + 1));
        };
    }
}
