package ringwatch.serve.shelf;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.AccessesPartialKey;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.streamingaead.AesGcmHkdfStreamingKey;
import com.google.crypto.tink.streamingaead.AesGcmHkdfStreamingParameters;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import com.google.crypto.tink.util.SecretBytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.config.BackupKeys;
import ringwatch.base.wire.Sealed;

/**
 * Encrypts with Tink's streaming AES-256-GCM, which derives a key for each file or block, so no nonce can repeat. Bytes open only
 * under the <i>purpose</i> that they were locked for, so none can stand in for others.
 *
 * @param keys all that it can read with
 * @param key the one that it writes with, and reads streams with. Null for plain files, as the releases before 0.4.0 have them
 * @param takesReplaced whether it reads with a key that has been replaced, and so may have leaked
 */
public record Vault(BackupKeys keys, BackupKeys.@Nullable Key key, boolean takesReplaced) {
    public static final Vault NO_KEY = new Vault(new BackupKeys(Path.of(""), List.of()), null);

    private static final int KEY_BYTES = 32;
    private static final int SEGMENT_BYTES = 1 << 16;

    /** No plain file has this version, so earlier releases refuse it by name. The checksum tells a torn block from a missing key. */
    private record Locked(String keyId, byte[] bytes) {
        static final Sealed<Locked> SEALED = new Sealed<>(Locked.class, 100);
    }

    /** Bytes are sound, but their key was not given. */
    public static final class MissingKey extends IOException {
        private MissingKey(String message) {
            super(message);
        }
    }

    public Vault(BackupKeys keys, BackupKeys.@Nullable Key key) {
        this(keys, key, true);
    }

    /** For a restore. */
    public static Vault of(@Nullable Path keyFile) throws IOException {
        return keyFile == null ? NO_KEY : new Vault(BackupKeys.read(keyFile), null);
    }

    public Vault withoutReplacedKeys() {
        return keys.keys().isEmpty() ? this : new Vault(keys, key, false);
    }

    public static boolean isLocked(byte[] stored) {
        return Locked.SEALED.isOf(stored);
    }

    public boolean encrypts() {
        return key != null;
    }

    /** With the key that these bytes are locked under, or with none if they are plain or damaged. Throws if it lacks that key. */
    public Vault thatOf(byte[] stored, String what) throws IOException {
        var locked = parse(stored);
        return locked.isEmpty() ? new Vault(keys, null, takesReplaced) : under(locked.get().keyId, what);
    }

    public byte[] lock(byte[] plain, String purpose) throws IOException {
        if (key == null) {
            return plain;
        }
        var bytes = new ByteArrayOutputStream(plain.length + plain.length / 1024 + 64);
        try (var out = encrypting(bytes, purpose)) {
            out.write(plain);
        }
        return Locked.SEALED.seal(new Locked(key.id(), bytes.toByteArray()));
    }

    /** Empty if they were changed. Plain bytes come back as they are, so the caller must know whether they may be plain. */
    public Optional<byte[]> unlock(byte[] stored, String purpose, String what) throws IOException {
        if (!isLocked(stored)) {
            return Optional.of(stored);
        }
        var locked = parse(stored).orElse(null);
        if (locked == null) {
            return Optional.empty();
        }
        var opener = under(locked.keyId, what);
        try (var in = opener.decrypting(new ByteArrayInputStream(locked.bytes), purpose)) {
            return Optional.of(in.readAllBytes());
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    public OutputStream encrypting(OutputStream out, String purpose) throws IOException {
        try {
            return cipher().newEncryptingStream(out, purpose.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot encrypt", e);
        }
    }

    /** It gives no byte that was changed, and fails in the place of an end that comes too soon or too late. */
    public InputStream decrypting(InputStream in, String purpose) throws IOException {
        try {
            return cipher().newDecryptingStream(in, purpose.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot decrypt", e);
        }
    }

    private Vault under(String keyId, String what) throws IOException {
        var found = keys.find(keyId);
        if (found.isPresent() && !takesReplaced && keys.isReplaced(found.get())) {
            throw new MissingKey(
                    what + " is encrypted under the key " + keyId
                            + ", which has been replaced. Whoever has that key could have forged it. If you trust it, add --trust-older");
        } else if (found.isPresent()) {
            return new Vault(keys, found.get(), takesReplaced);
        }
        throw new MissingKey(what + " is encrypted under the key " + keyId
                + (equals(NO_KEY)
                        ? ". Give --key the backup.key of the cluster that wrote it"
                        : ", which is not in " + keys.file()));
    }

    private static Optional<Locked> parse(byte[] stored) {
        return isLocked(stored) ? Locked.SEALED.open(stored) : Optional.empty();
    }

    @AccessesPartialKey
    private StreamingAead cipher() throws GeneralSecurityException {
        var parameters = AesGcmHkdfStreamingParameters.builder()
                .setKeySizeBytes(KEY_BYTES)
                .setDerivedAesGcmKeySizeBytes(KEY_BYTES)
                .setHkdfHashType(AesGcmHkdfStreamingParameters.HashType.SHA256)
                .setCiphertextSegmentSizeBytes(SEGMENT_BYTES)
                .build();
        var secret = Base64.getUrlDecoder().decode(Objects.requireNonNull(key).secret());
        return AesGcmHkdfStreaming.create(
                AesGcmHkdfStreamingKey.create(parameters, SecretBytes.copyFrom(secret, InsecureSecretKeyAccess.get())));
    }
}
