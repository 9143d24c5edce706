package ringwatch.cluster;

/** A record that asks a copy of a shard for an {@code A}, itself a type that {@code Codec} can derive. Asking twice must be harmless. */
public interface Question<A> {
    /** Where an answer is worked out. */
    enum Lane {
        /** Beside the checks that have a deadline. An answer here takes well under a millisecond. */
        QUICK,
        /** Beside the long searches. */
        SLOW,
        /** Beside people's queries and the feeds. */
        QUERY,
        /** Beside the searches that are far past their deadline, and whose steps are long. */
        LARGE,
        /** Beside other work that nobody waits for: sketches, rebuilds, backups and backtests. */
        BACKGROUND
    }

    default Lane lane() {
        return Lane.QUICK;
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
