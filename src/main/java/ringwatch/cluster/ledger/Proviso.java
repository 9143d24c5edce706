package ringwatch.cluster.ledger;

import org.jspecify.annotations.Nullable;

/**
 * What must still be so at a batch's place in the log. Otherwise the batch lapses, and saves nothing.
 *
 * @param term of the leader, since another's clock cannot be compared
 * @param untilMicros the latest {@link Proposal.Uptime} of its entry
 * @param since no change above this position may contradict the batch
 * @param tokenHash a token that must be in force
 */
public record Proviso(
        long term,
        long untilMicros,
        long since,
        @Nullable String tokenHash,
        @Nullable Premise premise) {}
