package ringwatch.base.model;

/**
 * The rights of one token, which is stored only as its SHA-256 in hex.
 *
 * @param disabled it came with a backup, and may have been revoked since. It gives no rights until an admin enables it
 */
public record Grant(
        String tokenHash, String name, Role role, @Since(4) boolean disabled) {
    /** What a token may do. */
    public enum Role {
        BANK,
        ANALYST,
        ADMIN
    }

    public Grant(String tokenHash, String name, Role role) {
        this(tokenHash, name, role, false);
    }

    public Grant withDisabled(boolean value) {
        return new Grant(tokenHash, name, role, value);
    }

    /** What an operator lists and revokes it by. */
    public String id() {
        return tokenHash.substring(0, 16);
    }
}
