package ringwatch.cluster.reads;

import ringwatch.base.loop.Nanos;
import ringwatch.cluster.mesh.Transport.Way;

/**
 * A record that asks a copy of a shard for an {@code A}, itself a type that {@code Codec} can derive. Asking twice must be
 * harmless. Neither it nor its answer may change once handed over, since a node's own are not copied.
 */
public interface Question<A> {
    /** Where an answer is worked out. Each lane has loops of its own. */
    enum Lane {
        /** Beside the checks that have a deadline. An answer here takes well under a millisecond. */
        QUICK(Way.QUESTION, Nanos.millis(15)),
        /** Beside the long searches. */
        SLOW(Way.LARGE, Nanos.seconds(2)),
        /** Beside people's queries and the feeds. */
        QUERY(Way.LARGE, Nanos.millis(500)),
        /** Beside other work that nobody waits for: sketches, rebuilds, backups and backtests. */
        BACKGROUND(Way.BACKGROUND, Nanos.seconds(30));

        /** For all its messages, so that those between two loops keep their order. */
        final Way way;

        /** No message goes to a second live copy sooner. */
        final long hedgeNanos;

        Lane(Way way, long hedgeNanos) {
            this.way = way;
            this.hedgeNanos = hedgeNanos;
        }
    }

    default Lane lane() {
        return Lane.QUICK;
    }

    /** In the quick lane: whether its answer takes so little work, a few tenths of a millisecond at worst, that packets may wait for it. */
    default boolean isBrief() {
        return true;
    }

    /** How long to wait before asking. A question that polls sets it, or it would spin when the shard is on this node. */
    default long delayNanos() {
        return 0;
    }

    /** A question for a person or an exporter, which must not delay checks. */
    interface Query<A> extends Question<A> {
        @Override
        default Lane lane() {
            return Lane.QUERY;
        }
    }

    /** A question that must delay neither checks nor people. */
    interface Background<A> extends Question<A> {
        @Override
        default Lane lane() {
            return Lane.BACKGROUND;
        }
    }
}
