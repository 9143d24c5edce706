package ringwatch.serve.api;

import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import ringwatch.pipeline.ingest.Intake;

/** A request's body in the pieces that it came in. They are joined by the thread that parses them. */
final class Body {
    /** Up to here, parsing a body and writing its reply take well under a millisecond. */
    static final int SMALL_BYTES = 32 << 10;

    private final BodyType type;
    private final List<Buffer> pieces = new ArrayList<>(1);
    private int size;

    Body(BodyType type) {
        this.type = type;
    }

    BodyType type() {
        return type;
    }

    boolean isEmpty() {
        return size == 0;
    }

    boolean isSmall() {
        return size <= SMALL_BYTES;
    }

    /** Whether a connection's own thread may read it. A small body can have thousands of lines, if they are bad ones. */
    boolean isLight() {
        return isSmall() && (type != BodyType.NDJSON || lineEnds() <= Intake.MAX_UNPACED);
    }

    void add(Buffer piece) {
        type.checkSize((long) size + piece.length());
        pieces.add(piece);
        size += piece.length();
    }

    /** The same for a request that is sent again, in whatever pieces. */
    int fingerprint() {
        var checksum = new CRC32C();
        pieces.forEach(piece -> checksum.update(piece.getBytes()));
        return (int) checksum.getValue();
    }

    /** Hands the bytes over and forgets them. */
    byte[] take() {
        var whole = new byte[size];
        int at = 0;
        for (var piece : pieces) {
            piece.getBytes(whole, at);
            at += piece.length();
        }
        discard();
        return whole;
    }

    void discard() {
        pieces.clear();
        size = 0;
    }

    private int lineEnds() {
        int ends = 0;
        for (var piece : pieces) {
            for (byte next : piece.getBytes()) {
                ends += next == '\n' ? 1 : 0;
            }
        }
        return ends;
    }
}
