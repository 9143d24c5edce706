package ringwatch.serve.casework;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
record Resolutions(Archive archive) {
    @WireId(706)
    record Scan(String bank, long through, Rank from, int wanted) implements Question.Query<Hits> {}

    /** Only nodes of 0.4.0 ask it. */
    @WireId(716)
    record ScanCase(String caseId, String asker, long through, Rank from) implements Question.Query<Hits> {}

    /** @param hasAlertInCase its transfer has, in the case that was asked about */
    record Hit(History.Entry entry, boolean hasAlertInCase) implements ListMerge.Item {
        @Override
        public Rank rank() {
            return Rank.of(entry.position());
        }
    }

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    void serve(Answers answers) {
        answers.serve(Scan.class, Hits.class, (shard, ask) -> scan(shard, ask, _ -> true, _ -> false));
        answers.serve(
                ScanCase.class,
                Hits.class,
                (shard, ask) -> scan(
                        shard,
                        new Scan("", ask.through, ask.from, ListMerge.MAX_STEPS),
                        action -> !action.by().equals(ask.asker),
                        action -> hasAlertInCase(shard, action, ask.caseId)));
    }

    void page(
            Reads reads, String bank, long after, long through, int limit, Consumer<Results.Page<History.Entry>> done) {
        new ListMerge<Hit, Hits>(reads, limit, hits -> done.accept(hits.asPage(limit, through, Hit::entry)))
                .gather(
                        ListMerge.everyShard(archive.keys, (from, wanted) -> new Scan(bank, through, from, wanted)),
                        Rank.of(after + 1));
    }

    private boolean hasAlertInCase(int shard, Action resolution, String caseId) {
        return archive.findings(shard, resolution.transferPosition()).stream()
                .anyMatch(finding -> finding.caseId().equals(caseId));
    }

    private Hits scan(int shard, Scan scan, Predicate<Action> wanted, Predicate<Action> hasAlertInCase) {
        var boundedScan = new BoundedScan<Hit>(scan.wanted);
        var prefix = new Indexes.Worklist.Resolved(scan.bank).prefix();
        archive.facts.scanNumbers(shard, Table.WORKLISTS, prefix, scan.from.major() - 1, scan.through, (key, value) -> {
            long position = FactKey.number(key);
            return boundedScan.step(
                    Rank.of(position),
                    () -> archive.resolutionAt(new Name(value), position)
                            .filter(entry -> wanted.test(entry.action()))
                            .map(entry -> new Hit(entry, hasAlertInCase.test(entry.action()))));
        });
        return new Hits(boundedScan.items(), boundedScan.next());
    }
}
