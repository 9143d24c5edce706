package ringwatch.base.model;

/**
 * The rights of one token, which is stored only as its SHA-256 in hex.
 *
 * @param disabled it came with a backup, and may have been revoked since. It gives no rights until an admin enables it
 * @param expiresMicros the ledger revokes it at this time of the log. 0 is never
 * @param isSession it came of a sign-in through the {@link Provider}
 */
public record Grant(
        String tokenHash,
        String name,
        Role role,
        @Since(4) boolean disabled,
        @Since(4) long expiresMicros,
        @Since(4) boolean isSession) {
    private static final int ID_CHARS = 16;

    /** What a token may do. */
    public enum Role {
        BANK,
        ANALYST,
        ADMIN,
        /** It acts as whichever bank a request names. */
        @Since(6)
        SWITCH,
        /** It copies the log, and says how far it has come. */
        @Since(6)
        ARCHIVER;

        /** Whether its holder works for the hub, and so sees all banks' transfers, and who did what. */
        public boolean isStaff() {
            return this == ANALYST || this == ADMIN;
        }
    }

    public Grant(String tokenHash, String name, Role role) {
        this(tokenHash, name, role, false, 0, false);
    }

    public Grant withDisabled(boolean value) {
        return new Grant(tokenHash, name, role, value, expiresMicros, isSession);
    }

    public Grant expiringAt(long micros) {
        return new Grant(tokenHash, name, role, disabled, micros, isSession);
    }

    public boolean hasExpiredAt(long micros) {
        return expiresMicros != 0 && expiresMicros <= micros;
    }

    public Grant named(String other) {
        return new Grant(tokenHash, other, role, disabled, expiresMicros, isSession);
    }

    /** The rights of a switch's token in a request for one bank. */
    public Grant actingAs(String bank) {
        return new Grant(tokenHash, bank, Role.BANK, disabled, expiresMicros, isSession);
    }

    /** What an operator lists and revokes it by. */
    public String id() {
        return idOf(tokenHash);
    }

    public static String idOf(String tokenHash) {
        return tokenHash.substring(0, Math.min(tokenHash.length(), ID_CHARS));
    }
}
