package ringwatch.base.model;

/** What an operator does beside the log, as the feed of changes lists it. The order of the kinds is part of the stored format. */
public sealed interface Operation {
    /** {@code token rotate} has put the token with this id into the cluster's folder. */
    record Rotation(String tokenId, long atMicros) implements Operation {
        @Override
        public boolean repeats(Operation other) {
            return other instanceof Rotation earlier && earlier.tokenId.equals(tokenId);
        }
    }

    /** A node was told that another is gone for good. */
    record Loss(int node, long atMicros) implements Operation {
        /** One command tells each node in turn. */
        private static final long ONE_COMMAND_MICROS = 60_000_000;

        @Override
        public boolean repeats(Operation other) {
            return other instanceof Loss earlier
                    && earlier.node == node
                    && Math.abs(atMicros - earlier.atMicros) < ONE_COMMAND_MICROS;
        }
    }

    /** Stamps go on from the agreed time, though this one was later. */
    record ClockReset(long lastStampMicros) implements Operation {}

    /** Every node that hears of one reports it. */
    default boolean repeats(Operation other) {
        return equals(other);
    }
}
