package ringwatch.base.model;

import java.util.stream.Stream;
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
        @Nullable String approvedBy,
        boolean bySession) {
    /** The name of the token in the cluster's folder. */
    public static final String FOLDER = "admin";

    /** The name under which holds and tokens end. */
    public static final String EXPIRY = "expiry";

    /** The name under which a timeout is released once its checks have found nothing. */
    public static final String LATE_CHECK = "late_check";

    /** The name under which a backup's sessions end. */
    public static final String RESTORE = "restore";

    /** Whether the cluster acts under it by itself, so that nobody else may have it. */
    public static boolean isOfCluster(String name) {
        return Stream.of(EXPIRY, LATE_CHECK, RESTORE).anyMatch(name::equalsIgnoreCase);
    }

    /** The name of someone whose own was taken. No token that an admin made has a colon in its name. */
    public static String namesake(String name, int number) {
        return name + ":" + number;
    }

    public boolean isOfFolder() {
        return tokenId == null && who.equals(FOLDER);
    }

    /** A restore gives an id to what the earlier folder's token signed, and keeps its name. */
    public boolean mayBeOfAFolder() {
        return who.equals(FOLDER);
    }

    /** Letter case makes no second person, and nor does a second account under the same name. */
    public boolean isBy(String name) {
        return withoutNumber(who).equalsIgnoreCase(withoutNumber(name));
    }

    /** The same for all names that it {@linkplain #isBy is by}. */
    public String person() {
        return withoutNumber(who)
                .codePoints()
                .map(letter -> Character.toLowerCase(Character.toUpperCase(letter)))
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    private static String withoutNumber(String name) {
        int colon = name.indexOf(':');
        return colon < 0 ? name : name.substring(0, colon);
    }
}
