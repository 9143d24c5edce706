package ringwatch.cluster.ledger;

import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Grant;
import ringwatch.base.model.Since;

/**
 * For how long a batch may be saved. After that it lapses, and saves nothing.
 *
 * @param term of the leader, since another's clock cannot be compared
 * @param untilMicros the latest {@link Proposal.Uptime} of its entry
 * @param tokenHash a token that must be in force
 * @param folderTokenId that of the token which the sending node takes for the folder's, or empty if it does not say
 */
public record Permit(
        long term,
        long untilMicros,
        @Nullable String tokenHash,
        @Since(5) String folderTokenId) {
    public Permit(long term, long untilMicros, @Nullable String tokenHash) {
        this(term, untilMicros, tokenHash, "");
    }

    public Permit naming(String folderTokenHash) {
        return new Permit(term, untilMicros, tokenHash, Grant.idOf(folderTokenHash));
    }
}
