package ringwatch.serve.casework;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Since;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.serve.query.Inquiries;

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

    /** The bank is empty for all. */
    public record Filter(List<LateCheck> checks, Predicate<TransferFile> among, String bank, Rank start) {
        public Filter(List<LateCheck> checks, Predicate<TransferFile> among) {
            this(checks, among, "", Rank.FIRST);
        }
    }

    /** A transfer in the queue. */
    public record Row(Standing standing, LateCheck check) {}

    /** The start of the queue as of a position. The checks of all transfers through {@code checkedThrough} had ended. */
    public record Page(Listing<Row> rows, ReadMark read, long checkedThrough) {}

    /** The checks of all transfers through {@code checkedThrough} have ended, and their alerts are stored. */
    @WireId(710)
    record Scan(
            List<LateCheck> wantedChecks,
            long checkedThrough,
            Rank from,
            int wanted,
            @Since(6) String bank) implements Question.Query<Hits> {}

    record Hit(Rank rank, TransferFile file) implements ListMerge.Item {}

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    private final Archive archive;
    private final Standings standings;

    private final StopLists lists;

    TimeoutQueue(Archive archive, Standings standings, StopLists lists) {
        this.standings = standings;
        this.archive = archive;
        this.lists = lists;
    }

    void serve(Answers answers) {
        answers.serve(Scan.class, Hits.class, this::scan);
    }

    void list(Reads reads, Filter filter, Checked checked, Inquiries.Moment moment, int limit, Consumer<Page> done) {
        long checkedThrough = checked.through();
        var checks = filter.checks;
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
                        if (checks.contains(row.check) && filter.among.test(row.standing.file())) {
                            rows.put(hits.get(i).rank, row);
                        }
                    }
                    then.accept(hits.stream()
                            .filter(hit -> rows.containsKey(hit.rank))
                            .toList());
                });
        new ListMerge<Hit, Hits>(reads, limit + 1, sieve, hits -> {
                    var listed = hits.asListing(limit);
                    var page = listed.items().stream().map(hit -> Objects.requireNonNull(rows.get(hit.rank)));
                    done.accept(new Page(
                            new Listing<>(page.toList(), listed.complete(), listed.next()),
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
                                        from.equals(filter.start) ? wanted : Math.max(wanted, least),
                                        filter.bank)),
                        filter.start);
    }

    private static Row rowOf(Standing standing, long checkedThrough) {
        var check = checkOf(standing.file(), checkedThrough);
        return new Row(standing, check == LateCheck.CLEAN && !standing.isClean() ? LateCheck.FLAGGED : check);
    }

    private Hits scan(int shard, Scan scan) {
        var hits = new BoundedScan<Hit>(scan.wanted);
        lists.waiting(
                shard,
                new StopLists.Wanted(StopLists.Source.TIMEOUTS, scan.bank, Long.MAX_VALUE),
                scan.from,
                hits,
                (rank, bare) -> Optional.of(new Hit(rank, archive.withAlerts(shard, bare)))
                        .filter(hit -> scan.wantedChecks.contains(checkOf(hit.file, scan.checkedThrough))));
        return new Hits(hits.items(), hits.next());
    }

    private static LateCheck checkOf(TransferFile file, long checkedThrough) {
        if (!file.unwatchedFindings().isEmpty()) {
            return LateCheck.SUSPECT;
        }
        return file.isBeingChecked(checkedThrough) ? LateCheck.RUNNING : LateCheck.CLEAN;
    }
}
