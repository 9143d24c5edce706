package ringwatch.check.trail;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.cluster.Answers;
import ringwatch.cluster.Question;
import ringwatch.graph.Edges;
import ringwatch.graph.Facts;
import ringwatch.graph.Transfers;
import ringwatch.graph.reference.ReferenceData;
import ringwatch.graph.reference.Span;
import ringwatch.model.Keys;
import ringwatch.model.Name;
import ringwatch.model.Transfer;
import ringwatch.wire.WireId;

/** The questions that searches ask of a shard, and this node's answers. Shards keep nothing between questions. */
final class Shards {
    private static final Edges.Slice NOTHING = new Edges.Slice(new long[0], 0, 0);

    /** @param followedBy unless it is 0, out-edges that no leg follows by this time are of no use, and may be left out */
    record Wanted(Edges.Band band, int limit, long followedBy) {
        Wanted(Edges.Band band, int limit) {
            this(band, limit, 0);
        }

        boolean onwardOnly() {
            return followedBy != 0;
        }
    }

    /** All of one round's probes for one shard. With {@code skipExempt}, an exempt account has no edges. */
    @WireId(403)
    record Listing(long position, boolean skipExempt, List<Wanted> wanted, Question.Lane lane)
            implements Question<Listed> {}

    /** A listing for the ring check's {@link DeadEnds}. */
    @WireId(404)
    record OnwardListing(Listing listing) implements Question<Listed> {
        @Override
        public Lane lane() {
            return listing.lane;
        }
    }

    record Listed(List<Edges.Slice> slices) {}

    @WireId(405)
    record TransferAt(long position, Question.Lane lane) implements Question<Transfer> {}

    @WireId(406)
    record Describe(Name account, long position) implements Question<Description> {}

    record Description(boolean exempt, @Nullable String country) {}

    private final Edges edges;
    private final Facts facts;
    private final ReferenceData reference;

    Shards(Keys keys, Edges edges, Facts facts) {
        this.edges = edges;
        this.facts = facts;
        this.reference = new ReferenceData(keys, facts);
    }

    /** Both checks serve these, in the same way. */
    void serve(Answers answers) {
        answers.serve(Listing.class, Listed.class, (_, listing) -> list(listing, null));
        answers.serve(
                TransferAt.class,
                Transfer.class,
                (shard, question) ->
                        Transfers.at(facts, shard, question.position).transfer());
        answers.serve(Describe.class, Description.class, (_, question) -> describe(question));
    }

    void serveOnward(Answers answers, DeadEnds deadEnds) {
        answers.serve(OnwardListing.class, Listed.class, (_, onward) -> list(onward.listing, deadEnds));
    }

    private Listed list(Listing listing, @Nullable DeadEnds deadEnds) {
        var bands = new ArrayList<Edges.Band>(listing.wanted.size());
        listing.wanted.forEach(wanted -> bands.add(wanted.band));
        edges.prefetch(bands);
        var slices = new ArrayList<Edges.Slice>(listing.wanted.size());
        for (var wanted : listing.wanted) {
            var slice = wanted.onwardOnly() && deadEnds != null
                    ? deadEnds.slice(wanted, listing.position)
                    : edges.slice(wanted.band, wanted.limit, listing.position);
            boolean skip = listing.skipExempt
                    && (slice.edges().length > 0 || slice.remaining() > 0)
                    && !reference
                            .exemptAccounts(wanted.band.account(), listing.position)
                            .isEmpty();
            slices.add(skip ? NOTHING : slice);
        }
        return new Listed(slices);
    }

    private Description describe(Describe question) {
        var state = reference.account(question.account, Span.at(question.position));
        return new Description(
                state.exempt().set(),
                state.rows().isEmpty() ? null : state.rows().getFirst().country());
    }
}
