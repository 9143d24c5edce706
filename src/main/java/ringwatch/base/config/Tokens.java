package ringwatch.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import ringwatch.base.model.Digests;

/** Makes bearer tokens. They are random enough that a plain hash keeps a stored one secret. */
public final class Tokens {
    private static final int RANDOM_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private Tokens() {}

    public static String create() {
        return "rw_" + random();
    }

    public static String createForSession() {
        return "rws_" + random();
    }

    /** A client brings such a token itself, so it must never be able to pass for one that an admin made. */
    public static boolean isForSession(String token) {
        return token.matches("rws_[\\w-]{43}");
    }

    static String random() {
        var bytes = new byte[RANDOM_BYTES];
        RANDOM.nextBytes(bytes);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    public static String hash(String token) {
        return HexFormat.of().formatHex(Digests.sha256(token.getBytes(UTF_8)));
    }
}
