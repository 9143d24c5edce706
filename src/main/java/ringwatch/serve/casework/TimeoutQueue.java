package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** Lists the transfers that timed out and that nobody has released or rejected, in the order of their decisions. */
public final class TimeoutQueue {
    /** What came of the checks that missed the deadline. */
    public enum LateCheck {
        RUNNING,
        CLEAN,
        SUSPECT,
        /** They found nothing, but the payee has been flagged as a mule since. */
        FLAGGED;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** A transfer in the queue. */
    public record Row(TransferFile file, LateCheck check) {}

    /** The checks of all transfers through {@code checkedThrough} have ended, and their alerts are stored. */
    @WireId(710)
    record Scan(List<LateCheck> wantedChecks, long checkedThrough, Rank from, int wanted)
            implements Question.Query<Hits> {}

    record Hit(Rank rank, Row row) implements ListMerge.Item {}

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    private final Archive archive;
    private final List<ResolvedRuns> resolved;

    TimeoutQueue(Archive archive) {
        this.archive = archive;
        this.resolved =
                Stream.generate(ResolvedRuns::new).limit(archive.keys.shards()).toList();
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Hits.class, this::scan);
    }

    void list(
            Reads reads,
            List<LateCheck> checks,
            long checkedThrough,
            long position,
            int limit,
            Consumer<Listing<Row>> done) {
        var onShards = checks.stream()
                .map(check -> check == LateCheck.FLAGGED ? LateCheck.CLEAN : check)
                .toList();
        new ListMerge<Hit, Hits>(
                        reads,
                        limit,
                        (hits, then) -> markFlagged(
                                reads,
                                hits,
                                position,
                                marked -> then.accept(marked.stream()
                                        .filter(hit -> checks.contains(hit.row.check))
                                        .toList())),
                        hits -> done.accept(new Listing<>(
                                hits.items().stream().map(Hit::row).toList(), hits.gaveUpAt() == null)))
                .gather(
                        ListMerge.everyShard(
                                archive.keys, (from, wanted) -> new Scan(onShards, checkedThrough, from, wanted)),
                        Rank.FIRST);
    }

    private void markFlagged(Reads reads, List<Hit> hits, long position, Consumer<List<Hit>> then) {
        archive.askPayeeFlags(reads, hits.stream().map(hit -> hit.row.file).toList(), position, flags -> {
            var marked = new ArrayList<>(hits);
            for (int i = 0; i < hits.size(); i++) {
                var row = hits.get(i).row;
                if (row.check == LateCheck.CLEAN && row.file.isOutdatedBy(flags.get(i))) {
                    marked.set(i, new Hit(hits.get(i).rank, new Row(row.file, LateCheck.FLAGGED)));
                }
            }
            then.accept(marked);
        });
    }

    /** Seeks again after each run that it can jump over. */
    private Hits scan(int shard, Scan scan) {
        var runs = resolved.get(shard);
        var boundedScan = new BoundedScan<Hit>(scan.wanted);
        long[] after = {runs.skip(Math.max(0, scan.from.major() - 1))};
        boolean[] jumped = {true};
        while (jumped[0]) {
            jumped[0] = false;
            archive.facts.scanNumbers(shard, Table.TIMEOUTS, FactKey.NONE, after[0], Long.MAX_VALUE, (key, value) -> {
                long number = FactKey.number(key);
                boolean looked = boundedScan.step(Rank.of(number), () -> {
                    var file = archive.transfer(shard, FactKey.number(value));
                    boolean isResolved = file.history().resolution().isPresent();
                    runs.add(after[0], isResolved ? number : number - 1);
                    return Optional.of(new Hit(Rank.of(number), new Row(file, checkOf(file, scan.checkedThrough))))
                            .filter(hit -> !isResolved && scan.wantedChecks.contains(hit.row.check));
                });
                after[0] = runs.skip(number);
                jumped[0] = looked && after[0] > number;
                return looked && !jumped[0];
            });
        }
        return new Hits(boundedScan.items(), boundedScan.next());
    }

    private static LateCheck checkOf(TransferFile file, long checkedThrough) {
        if (!file.findings().isEmpty()) {
            return LateCheck.SUSPECT;
        }
        return file.isBeingChecked(checkedThrough) ? LateCheck.RUNNING : LateCheck.CLEAN;
    }
}
