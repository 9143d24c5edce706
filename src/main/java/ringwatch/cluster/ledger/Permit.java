package ringwatch.cluster.ledger;

import org.jspecify.annotations.Nullable;

/**
 * For how long a batch may be saved. After that it lapses, and saves nothing.
 *
 * @param term of the leader, since another's clock cannot be compared
 * @param untilMicros the latest {@link Proposal.Uptime} of its entry
 * @param tokenHash a token that must be in force
 */
public record Permit(long term, long untilMicros, @Nullable String tokenHash) {}
