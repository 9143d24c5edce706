package ringwatch.base.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import ringwatch.base.model.Digests;

/**
 * Keeps a secret from whoever reads the log, a backup or an archive, none of which has this key. It wraps as in RFC 5649, which
 * needs no nonce, so a change that is sent again equals its first copy.
 */
public final class SealingKey {
    private final SecretKeySpec key;

    public SealingKey(String randomText) {
        key = new SecretKeySpec(Digests.sha256(randomText.getBytes(UTF_8)), "AES");
    }

    public String seal(String secret) {
        try {
            return Base64.getEncoder()
                    .encodeToString(cipher(Cipher.ENCRYPT_MODE).doFinal(secret.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Could not seal a secret", e);
        }
    }

    /** Empty if another key sealed it. */
    public Optional<String> open(String sealed) {
        try {
            return Optional.of(new String(
                    cipher(Cipher.DECRYPT_MODE).doFinal(Base64.getDecoder().decode(sealed)), UTF_8));
        } catch (GeneralSecurityException _) {
            return Optional.empty();
        }
    }

    private Cipher cipher(int mode) throws GeneralSecurityException {
        var cipher = Cipher.getInstance("AES/KWP/NoPadding");
        cipher.init(mode, key);
        return cipher;
    }
}
