package ringwatch.base.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What tells a payment from another with the same id, accounts, amount and time. It is worked out where the request is read,
 * and stored with the transfer. Each digest is 0 if the payment has no such thing.
 *
 * @param key a digest of the sender's own reference, which no resend changes
 * @param message a digest of the message's id, for a payment that only this tells from its like in another message
 * @param numbering a digest of its accounts' {@link Numbering}s
 * @param offsetMicros what its place in a message added to its time
 * @param txId a {@linkplain #longDigest long digest} of the {@code TxId} in its bank's id space, for a payment that is saved under its UETR.
 *     One with neither id has that of its message's and end-to-end ids
 * @param origin null unless it came in a pacs.008. No resend is compared by it
 */
public record Fingerprint(
        Kind kind,
        long key,
        long message,
        long numbering,
        int offsetMicros,
        long txId,
        @Since(6) @Nullable Origin origin) {
    /** That of a transfer which is no more than its fields. It takes no stored byte. */
    public static final Fingerprint NONE = new Fingerprint(Kind.OWN_ID, 0, 0, 0, 0, 0);

    static final int DIGEST_BYTES = 6;

    /** The order is part of the stored format. */
    public enum Kind {
        /** The sender chose the id, and may have used it twice. */
        OWN_ID,
        /** The id is a UETR, which names one payment in the world. */
        UETR,
        /** Format 3 stored it, and so only its key is known. */
        KEY_ALONE,
        /** The same as {@link #UETR}, but it came or is saved with capitals. If it is void, an alias still shows that it came. */
        @Since(5)
        RESPELT_UETR
    }

    /**
     * What a status may find a payment by. The digests are long ones, in its bank's id space, or 0 if it lacks their ids.
     *
     * @param bulk of the id of the message that it first came in
     * @param createdSeconds that message's {@code CreDtTm}, which tells it from another with its id
     * @param instruction of its {@code InstrId} and {@code EndToEndId}
     * @param messageId as it was written, for a later report of its status. Null if no report could have it, as is the next
     */
    public record Origin(
            long bulk,
            long createdSeconds,
            long instruction,
            @Nullable String messageId,
            @Nullable String endToEndId) {}

    public Fingerprint(Kind kind, long key, long message, long numbering, int offsetMicros, long txId) {
        this(kind, key, message, numbering, offsetMicros, txId, null);
    }

    /** It is short, as it only has to differ among one sender's payments under one id. */
    public static long digest(String text) {
        return text.isEmpty() ? 0 : firstOf(Digests.sha256(text.getBytes(UTF_8)));
    }

    /** For what has to differ among all of a sender's payments. */
    public static long longDigest(String text) {
        return ByteBuffer.wrap(Digests.sha256(text.getBytes(UTF_8))).getLong();
    }

    static long firstOf(byte[] bytes) {
        return ByteBuffer.allocate(Long.BYTES)
                .put(Long.BYTES - DIGEST_BYTES, bytes, 0, DIGEST_BYTES)
                .getLong();
    }

    public boolean isOfUetr() {
        return kind == Kind.UETR || kind == Kind.RESPELT_UETR;
    }

    public Fingerprint respelt() {
        return isOfUetr()
                ? new Fingerprint(Kind.RESPELT_UETR, key, message, numbering, offsetMicros, txId, origin)
                : this;
    }

    public boolean hasKey() {
        return key != 0;
    }

    /** For two transfers that agree in their fields. One that is sent with no key claims to be no more than those. */
    Match match(Fingerprint first) {
        if (!hasKey()) {
            return Match.SAME;
        } else if (!first.hasKey()) {
            return isOfUetr() ? Match.PRESUMED : Match.UNSURE;
        } else if (key != first.key) {
            return Match.OTHER;
        }
        return message == 0 || message == first.message ? Match.SAME : Match.UNSURE;
    }
}
