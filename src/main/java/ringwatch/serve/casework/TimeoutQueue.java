package ringwatch.serve.casework;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.pipeline.sink.Movement;
import ringwatch.serve.query.Inquiries;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** Lists the transfers that timed out and still wait, in the order of their decisions. */
public final class TimeoutQueue {
    /** Only other shards can tell the clean from the flagged, so many are asked for once the first have not filled the page. */
    private static final int MIN_PER_FURTHER_QUESTION = 125;

    /** What came of the checks that missed the deadline. */
    public enum LateCheck {
        RUNNING,
        CLEAN,
        SUSPECT,
        /** They found nothing, but there is an objection to a release all the same, or a note. */
        FLAGGED;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** A transfer in the queue. */
    public record Row(Standing standing, LateCheck check) {}

    /** The start of the queue as of a position. The checks of all transfers through {@code checkedThrough} had ended. */
    public record Page(Listing<Row> rows, ReadMark read, long checkedThrough) {}

    /** The checks of all transfers through {@code checkedThrough} have ended, and their alerts are stored. */
    @WireId(710)
    record Scan(List<LateCheck> wantedChecks, long checkedThrough, Rank from, int wanted)
            implements Question.Query<Hits> {}

    record Hit(Rank rank, TransferFile file) implements ListMerge.Item {}

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    private final Archive archive;
    private final Standings standings;

    /** In the feed of decisions. The end of a wait is final, as is forgetting, and the feed grows only at its end. So they stay true. */
    private final ShardMemory<Runs<Long>> resolved;

    TimeoutQueue(Archive archive, Standings standings, Supplier<Object> holdings) {
        this.standings = standings;
        this.archive = archive;
        this.resolved = new ShardMemory<>(holdings, _ -> new Runs<>());
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Hits.class, this::scan);
    }

    void list(
            Reads reads,
            List<LateCheck> checks,
            Predicate<TransferFile> among,
            Checked checked,
            Inquiries.Moment moment,
            int limit,
            Consumer<Page> done) {
        long checkedThrough = checked.through();
        var onShards = checks.stream()
                .map(check -> check == LateCheck.FLAGGED ? LateCheck.CLEAN : check)
                .toList();
        int least =
                checks.contains(LateCheck.CLEAN) == checks.contains(LateCheck.FLAGGED) ? 0 : MIN_PER_FURTHER_QUESTION;
        var rows = new HashMap<Rank, Row>();
        ListMerge.Sieve<Hit> sieve = (hits, then) ->
                standings.read(reads, hits.stream().map(Hit::file).toList(), checked, moment, found -> {
                    for (int i = 0; i < hits.size(); i++) {
                        var row = rowOf(found.get(i), checkedThrough);
                        if (checks.contains(row.check) && among.test(row.standing.file())) {
                            rows.put(hits.get(i).rank, row);
                        }
                    }
                    then.accept(hits.stream()
                            .filter(hit -> rows.containsKey(hit.rank))
                            .toList());
                });
        new ListMerge<Hit, Hits>(reads, limit + 1, sieve, hits -> {
                    var page = hits.items().stream().map(hit -> Objects.requireNonNull(rows.get(hit.rank)));
                    done.accept(new Page(
                            new Listing<>(page.toList(), hits.gaveUpAt() == null).first(limit),
                            ReadMark.of(moment),
                            checkedThrough));
                })
                .gather(
                        ListMerge.everyShard(
                                archive.keys,
                                (from, wanted) -> new Scan(
                                        onShards,
                                        checkedThrough,
                                        from,
                                        from.equals(Rank.FIRST) ? wanted : Math.max(wanted, least))),
                        Rank.FIRST);
    }

    private static Row rowOf(Standing standing, long checkedThrough) {
        var check = checkOf(standing.file(), checkedThrough);
        return new Row(standing, check == LateCheck.CLEAN && !standing.isClean() ? LateCheck.FLAGGED : check);
    }

    /**
     * Seeks again after each run that it can jump over. A timeout stays for as long as its transfer, which a slow check keeps longer than
     * its row is in the feed.
     */
    private Hits scan(int shard, Scan scan) {
        var runs = resolved.of(shard);
        var boundedScan = new BoundedScan<Hit>(scan.wanted);
        long[] after = {runs.skip(Math.max(0, scan.from.major() - 1))};
        boolean[] jumped = {true};
        while (jumped[0]) {
            jumped[0] = false;
            archive.facts
                    .stored()
                    .scanNumbers(shard, Table.TIMEOUTS, FactKey.NONE, after[0], Long.MAX_VALUE, (key, value) -> {
                        long number = FactKey.number(key);
                        boolean looked = boundedScan.step(Rank.of(number), () -> {
                            long position = FactKey.number(value);
                            if (position <= archive.facts.cutoff().records()) {
                                runs.add(after[0], number);
                                return Optional.empty();
                            }
                            var file = archive.transfer(shard, position);
                            boolean isResolved = file.movement() != Movement.WAITING;
                            runs.add(after[0], isResolved ? number : number - 1);
                            return Optional.of(new Hit(Rank.of(number), file))
                                    .filter(_ -> !isResolved
                                            && scan.wantedChecks.contains(checkOf(file, scan.checkedThrough)));
                        });
                        after[0] = runs.skip(number);
                        jumped[0] = looked && after[0] > number;
                        return looked && !jumped[0];
                    });
        }
        return new Hits(boundedScan.items(), boundedScan.next());
    }

    private static LateCheck checkOf(TransferFile file, long checkedThrough) {
        if (!file.unwatchedFindings().isEmpty()) {
            return LateCheck.SUSPECT;
        }
        return file.isBeingChecked(checkedThrough) ? LateCheck.RUNNING : LateCheck.CLEAN;
    }
}
