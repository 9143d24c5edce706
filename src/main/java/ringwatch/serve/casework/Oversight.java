package ringwatch.serve.casework;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.ApprovalRequest;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Rules;
import ringwatch.base.model.SignedChange;
import ringwatch.base.model.Since;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.ledger.Approvals;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.sink.ChangeSink;
import ringwatch.pipeline.sink.RuleVersions;
import ringwatch.serve.query.Inquiries;
import ringwatch.serve.query.Read;
import ringwatch.serve.query.Results;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** Reads who did what, what waits for a second approval, and earlier rules. Any thread may call. */
public final class Oversight {
    /** Each shard is asked for a whole page of these. */
    private static final int MAX_NEWEST = 100;

    @WireId(740)
    record Scan(long through, Rank from, int wanted) implements Question.Query<Hits> {}

    record Hit(SignedChange change) implements ListMerge.Item {
        @Override
        public Rank rank() {
            return Rank.of(change.position());
        }
    }

    record Hits(List<Hit> items, @Nullable Rank next) implements ListMerge.Part<Hit> {}

    /** The last of a shard's changes through a position, newest first. */
    @WireId(743)
    record Last(long through, int wanted) implements Question.Query<Hits> {}

    @WireId(741)
    record RulesOf(long version, @Since(7) boolean orEarlier) implements Question.Query<MaybeRules> {}

    record MaybeRules(@Nullable Rules rules) {}

    private final Keys keys;
    private final Inquiries inquiries;

    Oversight(Keys keys, Inquiries inquiries) {
        this.keys = keys;
        this.inquiries = inquiries;
    }

    /** There are no reverse scans, so this goes back in stretches that double, and shortens one that has too many. */
    private static Hits last(Archive archive, int shard, Last ask) {
        var found = new ArrayList<Hit>();
        long end = ask.through;
        for (long stretch = ask.wanted; end > 0 && found.size() < ask.wanted; ) {
            long start = Math.max(0, end - stretch);
            var hits = scan(archive, shard, new Scan(end, Rank.of(start + 1), 2 * ask.wanted));
            if (hits.next == null) {
                found.addAll(hits.items.reversed());
                end = start;
            }
            stretch = hits.next == null ? 2 * stretch : Math.max(1, stretch / 4);
        }
        return new Hits(found.stream().limit(ask.wanted).toList(), null);
    }

    private static Hits scan(Archive archive, int shard, Scan ask) {

        var scan = new BoundedScan<Hit>(ask.wanted);
        archive.facts.scanNumbers(
                shard,
                Table.CHANGES,
                FactKey.NONE,
                ask.from.major() - 1,
                ask.through,
                (key, value) -> scan.step(
                        Rank.of(FactKey.number(key)),
                        () -> Optional.of(ChangeSink.changeIn(value))
                                .filter(change -> !FormerBanks.isNote(change.event()))
                                .map(Hit::new)));
        return new Hits(scan.items(), scan.next());
    }

    static void serve(Archive archive, Answers answers) {
        answers.serve(Scan.class, Hits.class, (shard, ask) -> scan(archive, shard, ask));
        answers.serve(Last.class, Hits.class, (shard, ask) -> last(archive, shard, ask));
        answers.serve(
                RulesOf.class,
                MaybeRules.class,
                (_, ask) -> new MaybeRules((ask.orEarlier
                                ? RuleVersions.lastThrough(archive.facts, ask.version)
                                : RuleVersions.of(archive.facts, ask.version))
                        .orElse(null)));
    }

    /** The cursor is a position. */
    public CompletableFuture<Read<Results.Page<SignedChange>>> changes(long after, int limit) {
        return inquiries.ofShards((moment, reads, done) -> {
            long through = moment.lastPosition();
            if (after > through) {
                done.accept(new Read.Missing<>());
                return;
            }
            new ListMerge<Hit, Hits>(
                            reads,
                            limit,
                            hits -> done.accept(new Read.Found<>(hits.asPage(limit, through, Hit::change))))
                    .gather(
                            ListMerge.everyShard(keys, (from, wanted) -> new Scan(through, from, wanted)),
                            Rank.of(Math.max(0, after) + 1));
        });
    }

    /** Up to {@link #MAX_NEWEST} that lie below a position, or below none if that is 0. The newest come first. */
    public CompletableFuture<Read<Results.Page<SignedChange>>> changesBefore(long before, int limit) {
        return inquiries.ofShards((moment, reads, done) -> {
            int wanted = Math.min(limit, MAX_NEWEST);
            long through = before <= 0 ? moment.lastPosition() : Math.min(before - 1, moment.lastPosition());
            reads.askEveryShard(keys.shards(), new Last(through, wanted), parts -> {
                var page = parts.stream()
                        .flatMap(part -> part.items.stream())
                        .sorted(Comparator.comparing(Hit::rank).reversed())
                        .limit(wanted)
                        .map(Hit::change)
                        .toList();
                done.accept(new Read.Found<>(new Results.Page<>(
                        page, page.isEmpty() ? 1 : page.getLast().position())));
            });
        });
    }

    /** Those that wait, oldest first. The cursor is a position. */
    public CompletableFuture<Read<Results.Page<ApprovalRequest>>> requests(long after, int limit) {
        return inquiries.ofLedger(ledger -> {
            var page = ledger.approvals().waitingAbove(after).limit(limit).toList();
            return new Results.Page<>(
                    page, page.size() == limit ? page.getLast().position() : ledger.lastPosition());
        });
    }

    /** What tells the ledger which new holders of identifiers to hold back, as of a position. */
    public CompletableFuture<Read<List<Precondition.Thing>>> holdersAfter(List<Event> rows, long position) {
        return inquiries.ofShards((_, reads, done) ->
                NewHolders.count(keys, reads, rows, position, found -> done.accept(new Read.Found<>(found))));
    }

    /** One that waits, or has lately ended. */
    public CompletableFuture<Read<Optional<Approvals.Entry>>> request(String id) {
        return inquiries.ofLedger(ledger -> ledger.approvals().find(id));
    }

    /** A request, and how far the log had come when it was read. */
    public record AsOf(Approvals.Entry entry, ReadMark read) {}

    public CompletableFuture<Read<AsOf>> requestAsOfNow(String id) {
        return inquiries.ofShards(
                ledger -> ledger.approvals().find(id),
                found -> (moment, _, done) ->
                        done.accept(Read.of(found.map(entry -> new AsOf(entry, ReadMark.of(moment))))));
    }

    /** Takes those in force, as just read. A first version that is not on record is that of a cluster from before format 4. */
    public CompletableFuture<Read<Rules>> rules(long version, boolean orEarlier, Rules inForce) {
        if (version == inForce.version() || (orEarlier && version > inForce.version())) {
            return CompletableFuture.completedFuture(new Read.Found<>(inForce));
        }
        return inquiries.ofShards((_, reads, done) -> reads.ask(
                RuleVersions.SHARD,
                new RulesOf(version, orEarlier),
                found -> done.accept(Read.of(Optional.ofNullable(found.rules)
                        .or(() -> Optional.of(Rules.DEFAULT).filter(_ -> version == 0))))));
    }
}
