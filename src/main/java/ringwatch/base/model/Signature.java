package ringwatch.base.model;

import org.jspecify.annotations.Nullable;

/**
 * Who made a change, and when the log took it.
 *
 * @param tokenId null for the token of the cluster's folder, and for what the cluster does by itself
 * @param approvedBy the second name, if the change needed one
 */
public record Signature(
        String who,
        @Nullable String tokenId,
        long atMicros,
        @Nullable String approvedBy) {
    /** The name of the token in the cluster's folder. */
    public static final String FOLDER = "admin";

    /** The name under which holds and tokens end. */
    public static final String EXPIRY = "expiry";

    public boolean isOfFolder() {
        return tokenId == null && who.equals(FOLDER);
    }

    /** Letter case makes no second person. */
    public boolean isBy(String name) {
        return who.equalsIgnoreCase(name);
    }
}
