package ringwatch.serve.api;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.ImportChunk;

/** The kinds of request body, and how large each may be. */
enum BodyType {
    JSON(JsonRow.MAX_BYTES),
    NDJSON(32 << 20),
    XML(32 << 20),
    BINARY(ImportChunk.MAX_BYTES);

    private final int maxBytes;

    BodyType(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Any type that is not named here is JSON, since curl and others call a body a form unless told better. */
    static BodyType of(@Nullable String contentType) {
        if (contentType == null || contentType.equals(Reply.JSON)) {
            return JSON;
        }
        return switch (contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT)) {
            case Reply.NDJSON, "application/ndjson", "application/jsonl" -> NDJSON;
            case Reply.XML, "text/xml" -> XML;
            case "application/octet-stream" -> BINARY;
            default -> JSON;
        };
    }

    void checkSize(long bytes) {
        if (bytes > maxBytes) {
            throw new Problem(413, "body: too large, expected at most " + (maxBytes >> 20) + " MiB of " + this);
        }
    }
}
