package ringwatch.serve.api;

import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;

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

    boolean isSmall() {
        return size <= SMALL_BYTES;
    }

    void add(Buffer piece) {
        type.checkSize((long) size + piece.length());
        pieces.add(piece);
        size += piece.length();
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
}
