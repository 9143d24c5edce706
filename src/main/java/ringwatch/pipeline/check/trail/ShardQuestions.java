package ringwatch.pipeline.check.trail;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import ringwatch.base.memory.HeapBudget;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.grade.Activity;
import ringwatch.pipeline.check.grade.Description;
import ringwatch.pipeline.check.grade.Exemptions;
import ringwatch.pipeline.check.grade.Standing;
import ringwatch.store.Edges;
import ringwatch.store.Facts;
import ringwatch.store.TransferCache;
import ringwatch.store.reference.ReferenceData;

/** The questions that searches ask of a shard, and this node's answers. Shards keep nothing between questions. */
final class ShardQuestions {
    /** The cache misses of this many probes overlap, and what they load is still in the cache when it is read. */
    private static final int PREFETCHED = 32;

    private static final int CACHED_TRANSFERS = HeapBudget.CACHED_TRANSFERS.bound();

    @WireId(405)
    record TransferAt(long position, Question.Lane lane) implements Question<Transfer> {}

    @WireId(406)
    record Describe(Name account, long position) implements Question<Description> {}

    /** Its answer is those of the keys that an exempt account has. */
    @WireId(407)
    record ExemptAmong(long[] keys, long position, Question.Lane lane) implements Question<long[]> {
        static ExemptAmong only(long account, long position) {
            return new ExemptAmong(new long[] {account}, position, Lane.QUICK);
        }
    }

    private final Keys keys;
    private final Edges edges;
    private final Facts facts;
    private final ReferenceData reference;
    private final Exemptions exemptions;

    ShardQuestions(Keys keys, Edges edges, Facts facts, Exemptions exemptions) {
        this.exemptions = exemptions;
        this.keys = keys;
        this.edges = edges;
        this.facts = facts;
        this.reference = new ReferenceData(keys, facts);
    }

    /** Both checks serve these, in the same way. */
    void serve(Answers answers) {
        Strangers.serve(answers, reference);
        answers.serve(Listing.class, Listed.class, (_, listing) -> list(listing, null));
        answers.serve(
                QuietLegs.class,
                QuietLegs.Found.class,
                (_, question) -> question.in(
                        edges,
                        () -> exemptions
                                .isExempt(question.account(), question.position())
                                .orElseGet(() -> isExempt(question.account(), question.position()))));
        Activity.serve(answers, edges);
        var transfers = new TransferCache(facts, CACHED_TRANSFERS);
        Standing.serve(answers, keys, facts, transfers);
        answers.serve(TransferAt.class, Transfer.class, (shard, question) -> transfers.at(shard, question.position));
        answers.serve(
                Describe.class,
                Description.class,
                (_, question) -> Description.of(question.account, question.position, reference));
        answers.serve(
                ExemptAmong.class,
                long[].class,
                (_, question) -> Arrays.stream(question.keys)
                        .filter(key -> isExempt(key, question.position))
                        .toArray());
    }

    void serveOnward(Answers answers, DeadEnds deadEnds) {
        answers.serve(
                Listing.Onward.class,
                Listed.class,
                (_, onward) -> list(onward.listing(), deadEnds.knowsThrough(onward.judged()) ? deadEnds : null));
    }

    private Listed list(Listing listing, @Nullable DeadEnds deadEnds) {
        var probes = listing.probes();
        var bands = new Edges.Band[probes.size()];
        Arrays.setAll(bands, i -> probes.get(i).band());
        var slices = new Edges.Slice[bands.length];
        var room = new AnswerRoom(listing.lane());
        for (int i = 0; i < bands.length; i++) {
            if (i % PREFETCHED == 0) {
                edges.prefetch(Arrays.asList(bands).subList(i, Math.min(i + PREFETCHED, bands.length)));
            }
            int limit = room.limit(probes.get(i).limit());
            var slice = probes.get(i).onwardOnly() && deadEnds != null
                    ? deadEnds.slice(new Wanted(bands[i], limit, probes.get(i).followedBy()), listing.position())
                    : edges.slice(bands[i], limit, listing.position());
            boolean skip = listing.skipExempt()
                    && !Listed.isNothing(slice)
                    && isExempt(bands[i].account(), listing.position());
            slices[i] = skip ? Listed.NOTHING : room.take(slice);
        }
        return Listed.of(slices);
    }

    private boolean isExempt(long key, long position) {
        return !reference.exemptAccounts(key, position).isEmpty();
    }
}
