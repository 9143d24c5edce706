package ringwatch.base.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Frozen. Format 3 stored a transfer's key behind its payee's country and a space, in Base64. */
public final class KeyInCountry {
    private static final int KEY_CHARS = 8;

    private KeyInCountry() {}

    static boolean isIn(String text) {
        return text.length() > KEY_CHARS;
    }

    static @Nullable String country(String text) {
        return text.startsWith(" ") ? null : text.substring(0, text.indexOf(' '));
    }

    static Fingerprint fingerprint(String text) {
        var key = Base64.getDecoder().decode(text.substring(text.length() - KEY_CHARS));
        return new Fingerprint(Fingerprint.Kind.KEY_ALONE, Fingerprint.firstOf(key), 0, 0, 0, 0);
    }

    /** The text that such a transfer was read from. */
    public static String of(Transfer transfer) {
        var key =
                ByteBuffer.allocate(Long.BYTES).putLong(transfer.print().key()).array();
        return Objects.requireNonNullElse(transfer.payeeCountry(), "") + " "
                + Base64.getEncoder()
                        .encodeToString(Arrays.copyOfRange(key, Long.BYTES - Fingerprint.DIGEST_BYTES, Long.BYTES));
    }
}
