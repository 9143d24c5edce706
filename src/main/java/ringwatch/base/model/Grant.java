package ringwatch.base.model;

/**
 * The rights of one token, which is stored only as its SHA-256 in hex.
 *
 * @param disabled it came with a backup, and may have been revoked since. It gives no rights until an admin enables it
 * @param expiresMicros the ledger revokes it at this time of the log. 0 is never
 */
public record Grant(
        String tokenHash,
        String name,
        Role role,
        @Since(4) boolean disabled,
        @Since(4) long expiresMicros) {
    private static final int ID_CHARS = 16;

    /** What a token may do. */
    public enum Role {
        BANK,
        ANALYST,
        ADMIN
    }

    public Grant(String tokenHash, String name, Role role) {
        this(tokenHash, name, role, false, 0);
    }

    public Grant withDisabled(boolean value) {
        return new Grant(tokenHash, name, role, value, expiresMicros);
    }

    public Grant expiringAt(long micros) {
        return new Grant(tokenHash, name, role, disabled, micros);
    }

    /** What an operator lists and revokes it by. */
    public String id() {
        return idOf(tokenHash);
    }

    public static String idOf(String tokenHash) {
        return tokenHash.substring(0, Math.min(tokenHash.length(), ID_CHARS));
    }
}
