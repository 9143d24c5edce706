package ringwatch.serve.api;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Grant;

/** Spares a sender's next request the hashing of its token. Whether the token is in force is still asked each time. Owned by one listener. */
final class TokenHashes {
    private static final int MOST = 1024;
    private static final int LONGEST_HEADER_CHARS = 128;

    /** Only good tokens get in, so that strangers can neither fill it nor push others out. */
    private final Map<String, String> byHeader = new HashMap<>();

    String of(@Nullable String authorization) {
        var known = authorization == null ? null : byHeader.get(authorization);
        return known != null ? known : Authenticator.tokenHash(authorization);
    }

    void onGood(String authorization, Grant grant) {
        if (byHeader.size() == MOST) {
            byHeader.clear();
        }
        // The grant's own text is found in the ledger without being compared.
        if (authorization.length() <= LONGEST_HEADER_CHARS) {
            byHeader.putIfAbsent(authorization, grant.tokenHash());
        }
    }
}
