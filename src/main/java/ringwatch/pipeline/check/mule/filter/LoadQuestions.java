package ringwatch.pipeline.check.mule.filter;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Since;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.store.reference.EventPage;
import ringwatch.store.reference.FlagState;
import ringwatch.store.reference.Names;
import ringwatch.store.reference.Span;

/** The questions with which a node loads its memory from the shards, and their answers. */
public final class LoadQuestions {
    private LoadQuestions() {}

    @WireId(500)
    record CountryChanges(long position) implements Question<EventPage> {}

    @WireId(501)
    record MuleFlags(byte[] from, long position) implements Question<EventPage> {
        @Override
        public Lane lane() {
            return Lane.SLOW;
        }
    }

    /** An answer as of any position from {@code since} on will do, since the asker has followed the events above that. */
    @WireId(502)
    record AccountFacts(byte[] from, boolean exemptions, List<String> countries, long since, long position)
            implements Question.Background<EventPage> {}

    /**
     * A page of the names that were related to one at any position of a span.
     *
     * @param shared whether other nodes will ask the same
     */
    @WireId(503)
    public record Related(
            Level.Kind kind, Name name, @Nullable Name from, Span span, Lane lane, boolean shared)
            implements Question<Relatives> {}

    /** An identifier that was exempt all through the span has none. */
    public record Relatives(Names page, FlagState exempt) {}

    /** It lists an ordinary mule's edges, and a hub's if they are no more than {@code most}. */
    @WireId(504)
    record MuleEdges(
            long mule, long position, Lane lane, @Since(7) int most) implements Question<Refs> {}

    /** If there are too many to list, it gives the size of their sketch instead. */
    record Refs(long[] refs, int sketchWords) {}

    /** As with {@link AccountFacts}, any position from {@code since} on will do. */
    @WireId(505)
    record SketchPage(long hub, int words, int page, long since, long position, Lane lane) implements Question<Words> {}

    /** Empty while the scan goes on. The question has then paid for one slice of it, and is to be asked again. */
    record Words(long[] words) {}

    @WireId(506)
    record MuleLeg(long position, Lane lane) implements Question<KeptLeg> {}

    /** It has none if the transfer is erased, and then no check can use it as a step. */
    record KeptLeg(@Nullable Leg leg) {}
}
