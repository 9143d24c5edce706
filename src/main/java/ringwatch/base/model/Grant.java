package ringwatch.base.model;

/** The rights of one token, which is stored only as its SHA-256 in hex. */
public record Grant(String tokenHash, String name, Role role) {
    /** What a token may do. */
    public enum Role {
        BANK,
        ANALYST,
        ADMIN
    }

    /** What an operator lists and revokes it by. */
    public String id() {
        return tokenHash.substring(0, 16);
    }
}
